package segment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The sync of a quiet replica needs five such buffers.
func TestSmallBufferIsReused(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(1000, func() { acquireBuffer(8 << 10).release() }))
}
