package server

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	require.LessOrEqual(t, totalBytes, memoryLimitBytes/100*runtimeLimitPercent)
}
