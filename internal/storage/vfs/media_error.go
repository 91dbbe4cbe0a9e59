package vfs

import (
	"errors"
	"syscall"
)

// IsMediaError reports an error that a bad sector or a file system's own checksum causes, as opposed to a lack of
// permission, descriptors or memory. It may still be transient.
func IsMediaError(err error) bool {
	number, _ := errors.AsType[syscall.Errno](err)
	return number == syscall.EIO || number == syscall.ENODATA || number == syscall.EILSEQ || number == syscall.EBADMSG
}

// IsBadSector reports that read keeps failing with a media error while readOther, of another page, keeps succeeding.
// It serves the start of a node, which can neither wait nor ask a peer.
func IsBadSector(read, readOther func() error) bool {
	const attemptCount = 8
	for range attemptCount {
		if !IsMediaError(read()) || readOther() != nil {
			return false
		}
	}
	return true
}
