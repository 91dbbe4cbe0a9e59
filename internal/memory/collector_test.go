package memory

import (
	"context"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeAllocationsKeepTheBaseLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(64 << 30))
	defer processSoftLimit.Store(processSoftLimit.Swap(&softLimit{baseBytes: 1 << 30, memoryLimitBytes: 4 << 30}))
	require.NotNil(t, chooseCollection(2<<30))
	largeAllocationTime.Store(new(largeAllocationTime.Load().Add(time.Hour))) // outlasts any pause of the test
	defer largeAllocationTime.Store(nil)
	processSoftLimit.Load().recordLiveBytes(1, time.Now().Add(time.Hour)) // the live memory below is a brief peak
	adjustSoftLimit(2 << 30)
	require.EqualValues(t, 1<<30, debug.SetMemoryLimit(-1))
}

// releasedBuffer keeps the compiler from removing an allocation.
var releasedBuffer []byte

type countingClient struct{ waitCount int }

func (c *countingClient) PrepareToWait() (context.Context, func()) {
	return context.Background(), func() { c.waitCount++ }
}

func (*countingClient) AbortTransfer() {}

func TestSmallReservationsWaitForACollectionOnlyIfItReleasesMemory(t *testing.T) {
	const limitBytes = 128 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // like a collector that gets too little CPU
	defer processSoftLimit.Store(processSoftLimit.Swap(&softLimit{baseBytes: limitBytes / 4 * 3, memoryLimitBytes: limitBytes}))
	countWaits := func() int {
		client := &countingClient{}
		reservation := NewClientBudgets(limitBytes).Appends.NewReservation(client)
		for range 4 * minThrottledBytes / 1024 {
			require.NoError(t, reservation.Resize(1024))
			reservation.Release()
		}
		return client.waitCount
	}
	releasedBuffer = make([]byte, limitBytes)
	debug.FreeOSMemory()
	require.Zero(t, countWaits(), "the memory above the limit is live")

	releasedBuffer = make([]byte, limitBytes)
	releasedBuffer = nil
	require.Equal(t, 1, countWaits())
	require.Less(t, measureRuntimeUsage().residentBytes, limitBytes)
}
