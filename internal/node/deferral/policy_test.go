package deferral

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// diskModel drives a policy with a disk of 100 MB/s, whose WAL writes are slow while the load exceeds that.
type diskModel struct {
	policy
	now     time.Duration
	written counters

	areAppendsQueued bool
}

// runLoad returns the time during which the disk was congested.
func (m *diskModel) runLoad(megabytesPerSecond int64, duration time.Duration) (congestedTime time.Duration) {
	const intervalBytes = 10e6
	for end := m.now + duration; m.now < end; {
		copyCount := int64(2)
		if m.endIfUnneeded(m.now, m.areAppendsQueued); m.isDeferring {
			copyCount = 1
		}
		offeredBytes := megabytesPerSecond * 1e5
		walBytes := min(offeredBytes, intervalBytes/copyCount)
		m.written.walBytes += walBytes
		m.written.backgroundBytes += walBytes * (copyCount - 1)
		if m.isProbing(m.now) {
			m.written.backgroundBytes += intervalBytes - walBytes
		}
		m.written.flush.TotalBytes += walBytes
		m.written.flush.IncompressibleBytes += walBytes
		if m.now += minInterval; walBytes < offeredBytes {
			congestedTime += minInterval
		}
		m.addWrite(m.now, minInterval, walBytes < offeredBytes)
		m.finishInterval(m.now, m.written, 1e6, false)
	}
	return congestedTime
}

func TestDeferralEndsSoonAfterABurst(t *testing.T) {
	var m diskModel
	m.runLoad(150, time.Minute)
	require.True(t, m.isDeferring)
	require.Less(t, m.written.backgroundBytes, m.written.walBytes/100)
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
	m.runLoad(45, maxHold+time.Second)
	require.False(t, m.isDeferring, "a trial finds that the load fits twice")
}

func TestOneLongWriteStartsNoDeferral(t *testing.T) {
	var m diskModel
	m.runLoad(30, time.Second)
	m.now += 2 * time.Second
	m.written.walBytes += 60e6
	require.True(t, m.addWrite(m.now, 2*time.Second, true))
	m.finishInterval(m.now, m.written, 1e6, false)
	require.False(t, m.isDeferring)
}
