package memory

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	require.EqualValues(t, baseBytes+32<<20, debug.SetMemoryLimit(-1))
}

func TestOnlyLastingMemoryRaisesTheLimitOfLargeAllocations(t *testing.T) {
	limit, now := softLimit{baseBytes: 384 << 20, memoryLimitBytes: 512 << 20}, time.Now()
	recordEachSecond := func(duration time.Duration, liveSizes ...int) {
		for index := range int(duration / time.Second) {
			now = now.Add(time.Second)
			limit.recordLiveBytes(liveSizes[index%len(liveSizes)], now)
		}
	}
	recordEachSecond(time.Minute, 200<<20, 400<<20, 400<<20, 400<<20)
	require.Equal(t, 384<<20, limit.computeLargeLimit())
	recordEachSecond(3*peakHoldTime, 400<<20)
	require.Equal(t, 416<<20, limit.computeLargeLimit())
	recordEachSecond(time.Second, 200<<20)
	require.Equal(t, 384<<20, limit.computeLargeLimit())
}
