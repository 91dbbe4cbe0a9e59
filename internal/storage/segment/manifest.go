package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"pacelog/internal/storage/vfs"
)

const (
	manifestName    = "manifest"
	manifestVersion = referencesVersion
	// maxUnlistedCount trades two syncs per manifest against one header read per unlisted file in Open.
	maxUnlistedCount = 8
)

// manifest caches the extents, so that Open need not read every header. It may be stale or missing: the
// segment files alone restore all data.
type manifest struct {
	nextID  int64
	entries []manifestEntry // sorted and disjoint
}

type manifestEntry struct {
	served Range
	marks
	id      int64
	isFinal int64 // 0 if the file may have grown since
	summary summary
}

// finalAndDamaged is the isFinal of a suspended range that has failed verification. Open reads its header and verifies it again.
const finalAndDamaged = 2

func (e *manifestEntry) listFields(version byte) []*int64 {
	return append(e.summary.listFields(version), &e.served.Start, &e.served.End, &e.cleanPoint, &e.purgedPoint, &e.id, &e.isFinal)
}

func (m *manifest) encode() []byte {
	version := byte(1)
	for index := range m.entries {
		version = max(version, m.entries[index].summary.getFormatVersion())
	}
	encoded := appendFields([]byte{version}, []*int64{&m.nextID})
	for index := range m.entries {
		encoded = appendFields(encoded, m.entries[index].listFields(version))
	}
	return encoded
}

func decodeManifest(content []byte) (manifest, error) {
	if len(content) == 0 {
		return manifest{}, fmt.Errorf("%w: manifest is empty", vfs.ErrDamaged)
	}
	if content[0] > manifestVersion {
		return manifest{}, fmt.Errorf("%w: manifest version is %d, expected %d", vfs.ErrNewerFormat, content[0], manifestVersion)
	}
	var decoded manifest
	var entry manifestEntry
	fields := entry.listFields(content[0])
	reader := fieldReader{remaining: content[1:]}
	isValid := reader.readFields([]*int64{&decoded.nextID})
	for isValid && len(reader.remaining) > 0 {
		previousEnd := entry.served.End
		isValid = reader.readFields(fields) && entry.summary.isValid() && entry.id < decoded.nextID &&
			entry.served.Start >= previousEnd && !entry.served.isEmpty() && entry.served.intersect(entry.summary.Range) == entry.served
		decoded.entries = append(decoded.entries, entry)
	}
	if !isValid {
		return manifest{}, fmt.Errorf("%w: manifest is inconsistent within its first %d entries", vfs.ErrDamaged, len(decoded.entries))
	}
	return decoded, nil
}

func (s *Store) readManifest(usage *vfs.Usage) (manifest, error) {
	content, err := vfs.ReadSmallFile(s.fs, path.Join(s.directory, manifestName))
	usage.ReadBytes += int64(vfs.AlignUp(len(content)))
	if err != nil {
		return manifest{}, err
	}
	return decodeManifest(content)
}

func (s *Store) repairManifest(usage *vfs.Usage) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	_, err := s.readManifest(usage)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if errors.Is(err, vfs.ErrDamaged) || vfs.IsMediaError(err) {
		return s.saveManifest(getCurrentMarks, usage)
	}
	return err
}

func getCurrentMarks(current extent) marks { return current.marks }

func (s *Store) isManifestDue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unlistedCount := 0
	for index := range s.extents {
		if file := s.extents[index].file; file.isFinal() && !file.isInManifest {
			unlistedCount++
		}
	}
	return s.isManifestStale || unlistedCount >= maxUnlistedCount
}

// saveManifest stores the durable extents, after applying mark to each. It requires syncMutex.
func (s *Store) saveManifest(mark func(extent) marks, usage *vfs.Usage) error {
	var finalFiles []*segmentFile
	s.mutex.Lock()
	saved := manifest{nextID: s.nextID}
	addEntry := func(current extent, isFinal int64) {
		durable := current.file.durable
		entry := manifestEntry{served: current.intersect(durable.Range), marks: mark(current), id: current.file.id, summary: durable.summary}
		if current.file.isFinal() {
			finalFiles = append(finalFiles, current.file)
			if !current.file.hasUnreadSlot || isFinal == finalAndDamaged {
				entry.isFinal = isFinal
			}
		}
		if !entry.served.isEmpty() {
			saved.entries = append(saved.entries, entry)
		}
	}
	for _, current := range s.extents {
		addEntry(current, 1)
	}
	for _, current := range s.suspended {
		if current.isDamaged {
			addEntry(current.extent, finalAndDamaged)
		} else {
			addEntry(current.extent, 1)
		}
	}
	wasStale := s.isManifestStale
	s.isManifestStale = false
	s.mutex.Unlock()

	slices.SortFunc(saved.entries, func(a, b manifestEntry) int { return cmp.Compare(a.served.Start, b.served.Start) })
	content := saved.encode()
	usage.Add(vfs.Usage{WrittenBytes: int64(vfs.AlignUp(len(content))), SyncCount: 2})
	err := vfs.WriteSmallFile(s.fs, path.Join(s.directory, manifestName), content)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.isManifestStale = s.isManifestStale || wasStale
		return fmt.Errorf("save segment manifest: %w", err)
	}
	for _, file := range finalFiles {
		file.isInManifest = true
	}
	return nil
}
