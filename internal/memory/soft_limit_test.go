package memory

import (
	"errors"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
)

func TestSoftLimitStaysWithinTheMemoryLimit(t *testing.T) {
	limit := softLimit{baseBytes: 384 << 20, memoryLimitBytes: 512 << 20}
	require.Equal(t, 384<<20, limit.computeLimit(200<<20))
	require.Equal(t, 448<<20, limit.computeLimit(500<<20))
	small := softLimit{baseBytes: 48 << 20, memoryLimitBytes: 64 << 20}
	require.Equal(t, 48<<20, small.computeLimit(47<<20))
}

func TestLiveMemoryAtTheSoftLimitLeavesRoomForGarbage(t *testing.T) {
	previousLimit := debug.SetMemoryLimit(-1)
	t.Cleanup(func() {
		processSoftLimit.Store(nil)
		debug.SetMemoryLimit(previousLimit)
	})
	const baseBytes = 384 << 20
	SetSoftLimit(baseBytes, 512<<20)
	NewClientBudgets(512 << 20).EnforceCeiling(t.Context())
	waitForLimit := func(isExpected func(int64) bool) {
		require.Eventually(t, func() bool { runtime.GC(); return isExpected(debug.SetMemoryLimit(-1)) }, time.Minute, time.Millisecond)
	}
	live := make([]byte, baseBytes)
	waitForLimit(func(limit int64) bool { return limit >= baseBytes+64<<20 })
	require.True(t, IsExhausted(), "the added space is not for lasting state")
	runtime.KeepAlive(live)
	waitForLimit(func(limit int64) bool { return limit == baseBytes })
}

func TestLargeAllocationLeavesRoomForGarbage(t *testing.T) {
	previousLimit := debug.SetMemoryLimit(-1)
	t.Cleanup(func() {
		processSoftLimit.Store(nil)
		largeAllocationTime.Store(nil)
		debug.SetMemoryLimit(previousLimit)
	})
	const baseBytes = 384 << 20
	SetSoftLimit(baseBytes, 512<<20)
	largeAllocationTime.Store(new(time.Now().Add(time.Hour))) // a client keeps sending large batches
	adjustSoftLimit(baseBytes)
	var err error
	if debug.SetMemoryLimit(-1) <= baseBytes {
		err = errors.New("the soft limit equals the live memory")
	}
	expectedtest.RequireFailure(t, err, "equals the live memory")
}
