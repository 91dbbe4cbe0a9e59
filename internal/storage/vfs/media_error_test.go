package vfs

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeriesOfRandomErrorsIsNoBadSector(t *testing.T) {
	for failureCount, isBad := range map[int]bool{16: false, 1000: true} {
		read := func() error {
			if failureCount--; failureCount < 0 {
				return nil
			}
			return syscall.EIO
		}
		require.Equal(t, isBad, IsBadSector(read, func() error { return nil }))
	}
}
