package vfs

import "errors"

// Errors of every versioned, checksummed format. Each is wrapped with the path and the values.
var (
	ErrDamaged     = errors.New("stored data is damaged")
	ErrNewerFormat = errors.New("stored data has a newer format than this build supports")
)

// NewOS returns the operating system's file system.
func NewOS() FS { panic("unimplemented") }

// WriteSmallFile replaces path atomically and durably with content, a format version and a checksum.
func WriteSmallFile(fs FS, path string, content []byte) error { panic("unimplemented") }

// ReadSmallFile returns what WriteSmallFile stored, or fs.ErrNotExist, ErrDamaged or ErrNewerFormat.
func ReadSmallFile(fs FS, path string) ([]byte, error) { panic("unimplemented") }

// RemoveOneFile deletes one file or empty directory of the tree at path, so that callers can pace a
// deletion. It reports whether the tree is gone.
func RemoveOneFile(fs FS, path string) (isGone bool, err error) { panic("unimplemented") }
