package catchupmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/iosched"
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

// The newest records of a gap are still unflushed when a source starts to defer, and so become references.
func TestSourceSendsDeferredRecordsFromMemory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newScenario(setQueueDisk(13*mebibyte, 3500*time.Microsecond), func(s *scenario) {
		s.groupCount, s.skew, s.backlogBytes, s.liveBytesPerSecond, s.batchRecordCount = 30, 0, 40e6, 3.2e6, 1
	}), 1)
	c.measureCatchUp()
	var readBytes, sentBytes int64
	for _, source := range c.machines[:2] {
		report := c.getReport(source)
		readBytes, sentBytes = readBytes+report.Disk.UsageByClass[iosched.BackfillRead].ReadBytes, sentBytes+report.CatchUp.SentBytes
	}
	t.Logf("read %d bytes, sent %d", readBytes, sentBytes)
	require.Less(t, readBytes, sentBytes*12/10)
}
