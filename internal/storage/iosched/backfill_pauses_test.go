package iosched

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
)

// checkCompactionBesideRemoteBackfill requires more than the guaranteed rate while a backfill leaves the disk idle.
func checkCompactionBesideRemoteBackfill(syncLatency time.Duration) error {
	const seconds = 20
	node := newTestNode(newQueueDevice(100*mebibyte, syncLatency), getConstant(mebibyte))
	node.saturateClass(Compaction)
	for range 2 * seconds {
		node.scheduler.NoteBackfill()
		node.clock.RunFor(time.Second / 2)
	}
	if rate := node.getBytes(Compaction) / seconds; rate < 10*guaranteedRate {
		return fmt.Errorf("compaction gets only %.0f bytes/s", rate)
	}
	return nil
}

func TestCompactionUsesASlowDiskThatABackfillLeavesIdle(t *testing.T) {
	require.NoError(t, checkCompactionBesideRemoteBackfill(time.Millisecond))
	expectedtest.RequireFailure(t, checkCompactionBesideRemoteBackfill(3*time.Millisecond), "compaction gets only")
}
