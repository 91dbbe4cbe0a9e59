package server

import (
	"fmt"
	"testing"

	"pacelog/internal/expectedtest"
	"pacelog/internal/memory"
	"pacelog/internal/node/process"
)

func TestBudgetsOfAnAppendBurstFitTheRuntimeLimit(t *testing.T) {
	const memoryLimitBytes = 512 << 20
	limits, appends := process.NewLimits(memoryLimitBytes), memory.NewClientBudgets(memoryLimitBytes).Appends
	totalBytes := int(limits.UnsyncedBytes) + limits.ProducerBytes + limits.WALQueueBytes + appends.GetUsage().FreeLargeBytes
	for {
		reservation := appends.NewReservation(nil)
		if !reservation.TryGrow(memory.SmallBytes) {
			break
		}
		totalBytes += memory.SmallBytes
	}
	var err error
	if limitBytes := memoryLimitBytes / 100 * runtimeLimitPercent; totalBytes > limitBytes {
		err = fmt.Errorf("budgets of %d MiB exceed the soft limit of %d MiB", totalBytes>>20, limitBytes>>20)
	}
	expectedtest.RequireFailure(t, err, "exceed the soft limit")
}
