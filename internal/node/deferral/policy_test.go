package deferral

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const sampleInterval = 100 * time.Millisecond

// diskModel drives a policy with a disk of 100 MB/s, which has a backlog while the load exceeds what syncs leave of that.
type diskModel struct {
	policy
	sample
	now time.Duration

	syncShare        float64
	areAppendsQueued bool
	isCompressible   bool
}

// runLoad returns the time during which the disk was congested.
func (m *diskModel) runLoad(megabytesPerSecond int64, duration time.Duration) (congestedTime time.Duration) {
	m.diskBytesPerSecond = 100e6
	for end := m.now + duration; m.now < end; {
		copyCount := int64(2)
		if m.isDeferring {
			copyCount = 1
		}
		offeredBytes := megabytesPerSecond * 1e5
		walBytes := min(offeredBytes, int64(10e6*(1-m.syncShare))/copyCount)
		m.walBytes, m.walBusyShare = m.walBytes+walBytes, float64(walBytes)/10e6+m.syncShare
		if m.flush.TotalBytes += walBytes; !m.isCompressible {
			m.flush.IncompressibleBytes += walBytes
		}
		if m.now += sampleInterval; walBytes < offeredBytes {
			congestedTime += sampleInterval
		}
		m.hasBacklog = m.areAppendsQueued || walBytes < offeredBytes
		m.addSample(m.now, m.sample)
	}
	return congestedTime
}

func TestDeferralEndsSoonAfterABurst(t *testing.T) {
	var m diskModel
	m.runLoad(150, 300*time.Millisecond)
	require.True(t, m.isDeferring)
	m.runLoad(150, time.Minute)
	m.areAppendsQueued = true
	m.runLoad(25, 2*time.Second)
	require.True(t, m.isDeferring, "admission limits the rate")
	m.areAppendsQueued = false
	m.runLoad(25, 2*time.Second)
	require.False(t, m.isDeferring)
}

func TestNoTrialWhileTheLoadNeedsTheDeferral(t *testing.T) {
	var m diskModel
	require.Less(t, m.runLoad(70, time.Hour), time.Second)
	m.runLoad(45, firstHold+time.Second)
	require.False(t, m.isDeferring, "a trial finds that the load fits twice")
}

func TestFailedTrialsBecomeRare(t *testing.T) {
	m := diskModel{syncShare: 0.3}
	require.Less(t, m.runLoad(38, time.Hour), 3*time.Second)
}

func TestLoadThatFitsTwiceIsNeverDeferred(t *testing.T) {
	var m diskModel
	for range 600 {
		m.runLoad(45, sampleInterval)
		require.False(t, m.isDeferring)
	}
}

func TestBacklogOfAnotherCauseStartsNoDeferral(t *testing.T) {
	m := diskModel{areAppendsQueued: true}
	m.runLoad(15, time.Minute)
	require.False(t, m.isDeferring)

	m = diskModel{isCompressible: true}
	m.runLoad(150, time.Minute)
	require.False(t, m.isDeferring)
}

func TestDeferralForABackfillEndsWithIt(t *testing.T) {
	var m diskModel
	m.isBackfillWaiting = true
	m.runLoad(10, time.Second)
	require.False(t, m.isServingBackfill, "the flush takes little of the disk")
	m.runLoad(45, time.Second)
	require.True(t, m.isServingBackfill)
	m.isBackfillWaiting = false
	m.runLoad(45, sampleInterval)
	require.False(t, m.isServingBackfill || m.isDeferring)
}

func TestOneLongWriteStartsNoDeferral(t *testing.T) {
	var m diskModel
	m.runLoad(30, time.Second)
	m.now += 2 * time.Second
	m.walBytes += 60e6
	m.addSample(m.now, m.sample)
	require.False(t, m.isDeferring)
}

func TestUnderestimatedBandwidthStartsNoDeferralWhileTheWALIsMostlyIdle(t *testing.T) {
	for _, isThrottled := range []bool{false, true} {
		var p policy
		current := sample{diskBytesPerSecond: 100e6, walBusyShare: 0.1, isThrottled: isThrottled, hasBacklog: true}
		for now := sampleInterval; now < 5*time.Second; now += sampleInterval {
			current.walBytes += 12e6
			current.flush.TotalBytes, current.flush.IncompressibleBytes = current.walBytes, current.walBytes
			p.addSample(now, current)
		}
		require.Equal(t, isThrottled, p.isDeferring, "writes below a throttle are fast")
	}
}

func TestBriefPeakOfTheMeasuredBandwidthEndsNoDeferral(t *testing.T) {
	var m diskModel
	m.runLoad(53, 5*time.Second)
	peak := m.sample
	peak.diskBytesPerSecond *= 3
	m.addSample(m.now, peak)
	require.Zero(t, m.runLoad(53, time.Minute))
}

func TestBackfillDefersAFlushThatSavesLessThanHalf(t *testing.T) {
	for flushBytes, isExpected := range map[int64]bool{2.1e6: true, 1e6: false} {
		var p policy
		current := sample{diskBytesPerSecond: 100e6, walBusyShare: 0.5, isBackfillWaiting: true}
		for now := sampleInterval; now < 5*time.Second; now += sampleInterval {
			current.walBytes, current.flush.TotalBytes = current.walBytes+3e6, current.flush.TotalBytes+flushBytes
			p.addSample(now, current)
		}
		require.Equal(t, isExpected, p.isServingBackfill, "%d of 3,000,000 bytes", flushBytes)
		require.False(t, p.isDeferring)
	}
}
