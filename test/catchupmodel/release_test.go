package catchupmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node"
)

// The backfill is too short for its rate to show that the disk has time to spare.
func TestFilledReplicasGetInStepBeforeAShortBackfillEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newScenario(setFastHardware, func(s *scenario) { s.linkBytesPerSecond, s.backlogBytes = 50e6, 60e6 }), 1)
	var inStepCount int // while there were gaps
	var sampleReport func()
	sampleReport = func() {
		c.machines[2].node.GetReport(nil, func(report *node.Report) {
			if report.CatchUp.RemainingBytes > 5e6 {
				inStepCount = report.InStepCount
			}
		})
		c.clock.After(100*time.Millisecond, sampleReport)
	}
	c.afterRestart = func() { c.clock.After(500*time.Millisecond, sampleReport) }
	measured := c.measureCatchUp()
	t.Logf("in step after %v, and %d replicas before the last 5 MB", measured.inStepTime, inStepCount)
	require.Greater(t, inStepCount, c.groupCount/4)
}
