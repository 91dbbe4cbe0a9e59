package vfs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBlocksAreCountedInFragments(t *testing.T) {
	require.Equal(t, uint64(4096), getBlockBytes(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}))
}
