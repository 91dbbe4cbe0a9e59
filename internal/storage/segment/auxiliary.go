package segment

import (
	"path"

	"pacelog/internal/storage/vfs"
)

// GetFS returns the file system of the paths below, whose files belong to package compaction.
func (s *Store) GetFS() vfs.FS { return s.fs }

// GetSamplePath returns the path of a file that lasts as long as the store's directory.
func (s *Store) GetSamplePath() string { return path.Join(s.directory, "sample") }

// AllocateTemporaryPath returns an unused path whose file Open removes.
func (s *Store) AllocateTemporaryPath() string { return s.getPath(s.allocateID(), temporarySuffix) }

// GetBlockBytes returns the uncompressed size that a new block aims for.
func (s *Store) GetBlockBytes() int { return s.options.BlockBytes }

// GetDirectory returns the directory that Open was given.
func (s *Store) GetDirectory() string { return s.directory }
