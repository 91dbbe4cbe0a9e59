package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScanOfManyReplicasIsRareButMissesNoPeriodicTask(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		replicaCount  int
		isUrgent      bool
		expectedCount int // of runs in 120 ticks
	}{{0, false, 120}, {128, false, 120}, {129, false, 60}, {5000, false, 30}, {5000, true, 120}} {
		var c Context
		var scan Scan
		runCount, dueCount := 0, 0
		for range 120 {
			c.tickCount++
			c.RunScan(&scan, test.replicaCount, test.isUrgent, func() {
				if runCount++; c.IsDue(time.Second, 7) {
					dueCount++
				}
			})
			c.EndVisit()
		}
		require.Equal(t, test.expectedCount, runCount, "%+v", test)
		require.Equal(t, 3, dueCount, "%+v", test)
	}
}
