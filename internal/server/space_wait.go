package server

import (
	"context"
	"time"
)

const (
	spacePollInterval = 500 * time.Millisecond
	// maxSpaceWait covers a lack of inodes or a quota, which the free space does not show.
	maxSpaceWait = 30 * time.Second
	// minFreedBytes is the growth of the free space that is worth another start.
	minFreedBytes = 1 << 20
)

// waitForSpace returns once a data directory has gained space, after maxSpaceWait, or when ctx is done. No listener is bound
// meanwhile, so clients and peers treat the node as stopped.
func (s *server) waitForSpace(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxSpaceWait)
	defer cancel()
	for minFreeBytes := s.sumFreeBytes() + minFreedBytes; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(spacePollInterval):
		}
		if s.sumFreeBytes() >= minFreeBytes {
			return
		}
	}
}

func (s *server) sumFreeBytes() (sum int64) {
	for _, directory := range append([]string{s.config.DataDirectory}, s.config.OtherDataDirectories...) {
		freeBytes, _, _ := s.dependencies.FS.GetSpace(directory) // the next start reports an error
		sum += freeBytes
	}
	return sum
}
