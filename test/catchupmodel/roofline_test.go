package catchupmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/iosched"
)

// getRoofline returns the time in which a disk with one queue could write the backlog, beside the live records and 40 syncs a second.
func (s scenario) getRoofline(bytesPerSecond float64, syncTime time.Duration) time.Duration {
	spareRate := bytesPerSecond*(1-40*syncTime.Seconds()) - s.liveBytesPerSecond
	return getTransferTime(int64(s.backlogBytes)+int64(s.liveBytesPerSecond*s.absence.Seconds()), spareRate)
}

func TestCatchUpBesideCompactionIsNearItsRoofline(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, syncTime = 28 * mebibyte, 2 * time.Millisecond
	quarterLoad := newScenario(setQueueDisk(bytesPerSecond, syncTime), setQuarterLoad)
	measured, roofline := startCluster(t, quarterLoad, 1).measureCatchUp(), quarterLoad.getRoofline(bytesPerSecond, syncTime)
	t.Logf("in step after %v of a roofline of %v, at a p99 of %v", measured.inStepTime, roofline, measured.worstP99)
	require.Less(t, measured.inStepTime, roofline*13/10, "in virtual time")
	require.Less(t, measured.worstP99, 50*time.Millisecond)
	usages := measured.disk.UsageByClass
	require.Less(t, usages[iosched.Compaction].ReadBytes, usages[iosched.BackfillWrite].WrittenBytes/20)
}
