package memory

import (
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
