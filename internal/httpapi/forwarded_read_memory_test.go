package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/memory"
)

// Reads that the leader has forwarded may hold all of its Responses while they wait for the follower.
func TestForwardedReadNeedsNoResponseMemoryOnTheLeader(t *testing.T) {
	const memoryLimitBytes = 8 << 20
	cluster := newFakeCluster(t)
	leader, follower := cluster.startServer(1, Config{Memory: memory.NewClientBudgets(memoryLimitBytes)}), cluster.startServer(2, Config{})
	leader.sendPost(appendPath, "forwarded").requireOK()
	for isGranted := true; isGranted; {
		holder := leader.config.Memory.Responses.NewReservation(nil)
		isGranted = holder.TryGrow(memory.SmallBytes)
		defer holder.Release()
	}
	require.Contains(t, follower.sendGet(readPath).requireOK(), "forwarded")
}
