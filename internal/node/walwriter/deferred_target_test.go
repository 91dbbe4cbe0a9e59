package walwriter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/process"
)

func TestTargetOfADeferredFlushGrowsWithTheMemory(t *testing.T) {
	t.Parallel()
	for memoryMiB, expectedMiB := range map[int64]int64{512: 76, 1536: 230, 16384: 384} {
		var w Writer
		w.Init(&process.Context{Limits: process.NewLimits(memoryMiB << 20)}, Dependencies{CatchUp: pendingCatchUp{}})
		w.SetRetaining(true, 1)
		require.Equal(t, expectedMiB, w.GetTargetBytes()>>20)
	}
}
