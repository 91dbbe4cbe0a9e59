package segment

import (
	"errors"
	"io/fs"
	"path"

	"pacelog/internal/storage/vfs"
)

// logEndAgesName is a small file whose content belongs to the store's user. Its loss only delays deletions, so errors of reads and writes are ignored.
const logEndAgesName = "log-end-ages"

// SaveLogEndAges stores content for TakeLogEndAges of the next Open.
func (s *Store) SaveLogEndAges(content []byte) vfs.Usage {
	_ = vfs.WriteSmallFile(s.fs, path.Join(s.directory, logEndAgesName), content)
	return vfs.Usage{WrittenBytes: vfs.AlignUp(int64(len(content))), SyncCount: 2}
}

// RemoveLogEndAges durably removes what SaveLogEndAges has stored, also if Open could not read it.
func (s *Store) RemoveLogEndAges() error {
	err := s.fs.Remove(path.Join(s.directory, logEndAgesName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return s.fs.SyncDirectory(s.directory)
}

// TakeLogEndAges returns what Open has found, once, or nil. It does no I/O.
func (s *Store) TakeLogEndAges() (content []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content, s.logEndAges = s.logEndAges, nil
	return content
}

func (l *storeLoader) loadLogEndAges() {
	l.logEndAges, _ = vfs.ReadSmallFile(l.fs, path.Join(l.directory, logEndAgesName))
	l.usage.ReadBytes += vfs.Alignment
}
