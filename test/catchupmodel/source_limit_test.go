package catchupmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two sources that wrote live records twice would send less than the receiver can take.
func TestCatchUpAtAThirdOfTheBandwidthIsNearItsRoofline(t *testing.T) {
	t.Parallel()
	const diskRate, liveRate = 10 * mebibyte, 3.2e6
	c := startCluster(t, newScenario(setQueueDisk(diskRate, time.Millisecond), func(s *scenario) {
		s.groupCount, s.backlogBytes, s.liveBytesPerSecond = 12, 70e6, liveRate
	}), 1)
	measured := c.measureCatchUp()
	rooflineSeconds := float64(c.getReport(c.machines[2]).CatchUp.ReceivedBytes) / (diskRate - liveRate)
	t.Logf("%+v, roofline %.1f s", measured, rooflineSeconds)
	require.Less(t, measured.inStepTime.Seconds(), 1.3*rooflineSeconds, "in virtual time")
	require.Less(t, measured.worstP99, 50*time.Millisecond)
}
