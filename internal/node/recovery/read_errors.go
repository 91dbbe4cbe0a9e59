package recovery

import (
	"errors"
	"fmt"
	"io/fs"

	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/vfs"
)

// A read error means that data is unavailable. It is never evidence that the data is damaged or absent, so only the
// operator can give that data up.

// ReadErrorScope says what a GroupCopies.ReadError may hide.
type ReadErrorScope string

const (
	// ScopeNode means that the node could not read its disk at all, so it counts like one that has not answered.
	ScopeNode ReadErrorScope = ""
	// ScopeSectors means that some pages are unreadable while others are readable.
	ScopeSectors ReadErrorScope = "sectors"
	// ScopeGaps means that the copies list all unreadable offsets as gaps.
	ScopeGaps ReadErrorScope = "gaps"
)

// probeReadCount keeps a disk that fails at random from passing for a working one.
const probeReadCount = 12

// probeDisk returns an error unless the node's own volume is mounted and readable. An empty mount point hides copies
// without any other error. It blocks.
func (s *Service) probeDisk(current datadir.Identity) (err error) {
	// Either identity file may have a bad sector of its own.
	for _, directory := range []string{s.Config.DataDirectory, s.Directory.GetIncarnationDirectory(current.Incarnation)} {
		err = nil
		for count := 0; count < probeReadCount && err == nil; count++ {
			_, err = s.Directory.ReadIdentity(directory)
		}
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("the data directory is unavailable: %w", err)
}

// isSectorError reports whether err is from unreadable pages of a disk that is otherwise readable. It blocks.
func (s *Service) isSectorError(err error, current datadir.Identity) bool {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		for _, part := range joined.Unwrap() {
			if !s.isSectorError(part, current) {
				return false
			}
		}
		return true
	}
	if !vfs.IsMediaError(err) || s.probeDisk(current) != nil {
		return false
	}
	// The file may be on a secondary disk.
	pathErr, hasPath := errors.AsType[*fs.PathError](err)
	return !hasPath || vfs.ReadNearbyPage(s.FS, pathErr.Path) == nil
}

// classifyReadError returns the error of a finished read of copies, which err may lack if the volume is not mounted. It blocks.
func (s *Service) classifyReadError(err error, current datadir.Identity) (ReadErrorScope, error) {
	switch probeErr := s.probeDisk(current); {
	case probeErr == nil && err == nil:
		return ScopeGaps, nil
	case probeErr == nil && s.isSectorError(err, current):
		return ScopeSectors, err
	default:
		return ScopeNode, errors.Join(err, probeErr)
	}
}

// ignoreSectorErrors returns nil if err, which may be nil, hides nothing but unreadable pages. It blocks.
func (s *Service) ignoreSectorErrors(err error, current datadir.Identity) error {
	if scope, err := s.classifyReadError(err, current); scope == ScopeNode {
		return err
	}
	return nil
}

// checkNamedSnapshot refuses a snapshot of named producers that has become unreadable since the plan relied on it.
func checkNamedSnapshot(snapshot []byte, plannedEnd int64) error {
	if snapshot == nil && plannedEnd > 0 {
		return fmt.Errorf("the plan has read the named producers below offset %d, and their file is now unreadable; repeat the command", plannedEnd)
	}
	return nil
}
