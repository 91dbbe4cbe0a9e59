package memory

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCeilingHoldsAPeak(t *testing.T) {
	c, start := &ceiling{budgets: NewClientBudgets(512 << 20)}, time.Now()
	for _, step := range []struct{ second, headroomMiB, appendMiB, responseMiB int }{
		{0, 200, 72, 64}, {1, 60, 60, 30}, {2, -50, 36, 16}, {3, 200, 36, 16}, {8, 200, 72, 64},
	} {
		c.applyHeadroom(step.headroomMiB<<20, start.Add(time.Duration(step.second)*time.Second))
		require.Equal(t, step.appendMiB<<20, c.budgets.Appends.GetUsage().FreeLargeBytes, "%+v", step)
		require.Equal(t, step.responseMiB<<20, c.budgets.Responses.GetUsage().FreeLargeBytes, "%+v", step)
	}
}

func TestCeilingCountsMemoryOutsideTheBudgets(t *testing.T) {
	runtime.GC()
	liveBytes, _ := measureLiveBytes()
	limitBytes := 2*liveBytes + 64<<20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(limitBytes)))
	budgets := NewClientBudgets(64 << 20)
	budgets.EnforceCeiling(t.Context())
	require.False(t, IsExhausted())
	require.Equal(t, 8<<20, budgets.Responses.GetUsage().FreeLargeBytes)

	cache := make([]byte, limitBytes)
	require.Eventually(t, func() bool {
		runtime.GC()
		return budgets.Responses.GetUsage().FreeLargeBytes == 2<<20
	}, time.Minute, time.Millisecond)
	require.True(t, IsExhausted())
	runtime.KeepAlive(cache)
}

func TestFewerSmallAppendsWaitWhileLiveMemoryLeavesNoRoomForGarbage(t *testing.T) {
	runtime.GC()
	liveBytes, _ := measureLiveBytes()
	limitBytes := 2*liveBytes + 64<<20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(limitBytes)))
	budgets := NewClientBudgets(64 << 20)
	budgets.EnforceCeiling(t.Context())
	waitForCapacity := func(expectedBytes int) {
		require.Eventually(t, func() bool {
			runtime.GC()
			budgets.Appends.mutex.Lock()
			defer budgets.Appends.mutex.Unlock()
			return budgets.Appends.small.capacityBytes == expectedBytes
		}, time.Minute, time.Millisecond)
	}
	cache := make([]byte, limitBytes)
	waitForCapacity(6 << 20 / 8)
	runtime.KeepAlive(cache)
	waitForCapacity(6 << 20)
}

func TestClaimsSurviveAShrinkingPool(t *testing.T) {
	budget := NewBudget(Limits{LargePoolBytes: 32 << 20})
	holders := []Reservation{budget.NewReservation(nil), budget.NewReservation(nil)}
	for index := range holders {
		require.NoError(t, holders[index].resizeWithClaim(1<<20, 12<<20))
	}
	budget.resizeLargePool(-32<<20, 4)
	for index := range holders {
		added := budget.NewReservation(nil)
		require.False(t, added.TryGrow(12<<20))
		require.True(t, holders[index].TryGrow(12<<20))
		holders[index].Release()
	}
}
