package walwriter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/process"
)

type pendingCatchUp struct{}

func (pendingCatchUp) IsReceiving() bool { return true }

// A full WAL refuses the checkpoint that would free the disk, and only a pin beyond the target is ever released.
func TestWALWithinItsTargetTakesEntriesOnAFullDisk(t *testing.T) {
	const initialFileCount = 10
	var w Writer
	w.Init(&process.Context{Limits: process.NewLimits(512 << 20)}, Dependencies{CatchUp: pendingCatchUp{}})
	w.UpdateLimits(Pin{}, 0, true)
	w.position = w.GetTargetBytes()
	w.freeBytes = (initialFileCount-1)*w.Limits.WALGeometry.FileBytes - w.position // the oldest file is partly released
	w.UpdateLimits(Pin{}, 0, true)
	require.True(t, w.CanSaveEntries())
}

func TestUnsyncedMemoryFillsEvenAnEmptyWAL(t *testing.T) {
	var w Writer
	w.Init(&process.Context{Limits: process.NewLimits(512 << 20)}, Dependencies{CatchUp: pendingCatchUp{}})
	w.UpdateLimits(Pin{}, w.Limits.UnsyncedBytes, false)
	require.Zero(t, w.GetPressure())
	w.UpdateLimits(Pin{}, 2*w.Limits.UnsyncedBytes, false)
	require.False(t, w.CanSaveEntries())
}

func TestTargetOnAFullDiskFitsTheInitialFilesUnderALargeMemoryLimit(t *testing.T) {
	const initialFileCount = 10
	var w Writer
	w.Init(&process.Context{Limits: process.NewLimits(4 << 30)}, Dependencies{CatchUp: pendingCatchUp{}})
	w.UpdateLimits(Pin{}, 0, true)
	w.position = w.GetTargetBytes()
	w.freeBytes = (initialFileCount-1)*w.Limits.WALGeometry.FileBytes - w.position
	w.UpdateLimits(Pin{}, 0, true)
	require.True(t, w.CanSaveEntries())
}

func TestWALIsFullAtItsLimitDuringADeferredFlush(t *testing.T) {
	var w Writer
	w.Init(&process.Context{Limits: process.NewLimits(512 << 20)}, Dependencies{CatchUp: pendingCatchUp{}})
	w.SetRetaining(true, 1)
	w.UpdateLimits(Pin{}, 0, false)
	w.position = w.Limits.WALLimitBytes
	w.UpdateLimits(Pin{}, 0, false)
	require.False(t, w.CanSaveEntries())
}

func TestTargetHoldsASecondOfWritesAsFarAsMemoryAllows(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ memoryBytes, rate, expectedBytes int64 }{
		{512 << 20, 300 << 20, 512 << 20 / 10 * 3 / 2},
		{4 << 30, 20 << 20, 512 << 20 / 10 * 3 / 2},
		{4 << 30, 300 << 20, 300 << 20},
		{4 << 30, 2 << 30, 4 << 30 / 10},
	} {
		var w Writer
		w.Init(&process.Context{Limits: process.NewLimits(test.memoryBytes)}, Dependencies{CatchUp: pendingCatchUp{}})
		w.byteRate.PerSecond = float64(test.rate)
		require.InDelta(t, test.expectedBytes, w.GetTargetBytes(), 1, "%+v", test)
	}
}

func TestLagOfAFastFlushIsNoBacklogEvenAfterItsRateFalls(t *testing.T) {
	t.Parallel()
	const rate = 200 << 20
	var w Writer
	w.Init(&process.Context{Limits: process.NewLimits(4 << 30)}, Dependencies{CatchUp: pendingCatchUp{}})
	w.byteRate.PerSecond = rate
	w.UpdateLimits(Pin{}, 0, false)
	w.position = rate * 13 / 10
	for _, w.byteRate.PerSecond = range []float64{rate, 0} {
		w.UpdateLimits(Pin{}, 0, false)
		require.InDelta(t, 0.2, w.GetPressure(), 0.01)
	}
}
