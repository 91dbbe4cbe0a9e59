package catchupmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node"
)

func setFastHardware(s *scenario) {
	setQueueDisk(2000*mebibyte, 200*time.Microsecond)(s)
	s.groupCount, s.liveBytesPerSecond, s.linkBytesPerSecond = 60, 2e6, 10e9/8
}

func TestCatchUpDoesNotYieldToTheNoiseOfItsHosts(t *testing.T) {
	t.Parallel()
	measured := startCluster(t, newScenario(setFastHardware, func(s *scenario) {
		s.schedulingDelay, s.jitter, s.backlogBytes, s.absence = 6*time.Millisecond, 8*time.Millisecond, 120e6, 7*time.Second
	}), 1).measureCatchUp()
	t.Logf("in step after %v at a p99 of %v, and %v before", measured.inStepTime, measured.worstP99, measured.controlP99)
	require.Greater(t, measured.controlP99, 50*time.Millisecond, "the load must miss the target by itself")
	require.Less(t, measured.inStepTime, 6*time.Second, "in virtual time")
	require.Less(t, measured.worstP99, measured.controlP99*13/10)
}

func TestFilledReplicasGetInStepEarlyOnADiskWithTimeToSpare(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newScenario(setFastHardware, func(s *scenario) { s.linkBytesPerSecond, s.backlogBytes = 15e6, 70e6 }), 1)
	var inStepCount, gapCount int
	c.afterRestart = func() {
		c.clock.After(3500*time.Millisecond, func() {
			c.machines[2].node.GetReport(nil, func(report *node.Report) { inStepCount, gapCount = report.InStepCount, report.CatchUp.GroupCount })
		})
	}
	c.measureCatchUp()
	require.Positive(t, gapCount)
	require.Greater(t, inStepCount, c.groupCount/4)
}
