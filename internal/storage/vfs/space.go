package vfs

import (
	"errors"
	"syscall"
)

// IsOutOfSpace reports a full disk or an exceeded quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
