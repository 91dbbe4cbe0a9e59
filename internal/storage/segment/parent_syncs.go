package segment

import (
	"fmt"
	"path"
	"sync/atomic"

	"pacelog/internal/storage/vfs"
)

// ParentSyncs lets one sync of a directory make the names of all stores in it durable. Its zero value is ready for use
// with one file system.
type ParentSyncs struct {
	startCount atomic.Uint64
	latest     atomic.Pointer[parentSync] // that has succeeded
}

type parentSync struct {
	directory string
	number    uint64
}

// syncParent requires syncMutex.
func (s *Store) syncParent(usage *vfs.Usage) error {
	syncs, parent := s.options.ParentSyncs, path.Dir(s.directory)
	if latest := syncs.latest.Load(); latest != nil && latest.directory == parent && latest.number >= s.minParentSync {
		return nil
	}
	started := &parentSync{parent, syncs.startCount.Add(1)}
	usage.SyncCount++
	if err := s.fs.SyncDirectory(parent); err != nil {
		return fmt.Errorf("sync parent of segment directory: %w", err)
	}
	syncs.latest.Store(started)
	return nil
}
