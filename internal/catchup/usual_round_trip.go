package catchup

import (
	"slices"
	"time"
)

// The usual round trip is the median of usualPeriodCount periods, so that one outage does not raise it.
const (
	usualPeriodTickCount = 40
	usualPeriodCount     = 5
)

// usualRoundTrip is the typical round trip, with its queueing delay, of the latest seconds without a transfer.
type usualRoundTrip struct {
	periodMeans [usualPeriodCount]time.Duration // oldest first
	sum         time.Duration
	tickCount   int
}

func (u *usualRoundTrip) recordTick(roundTrip time.Duration) {
	u.sum += roundTrip
	if u.tickCount++; u.tickCount == usualPeriodTickCount {
		copy(u.periodMeans[:], u.periodMeans[1:])
		u.periodMeans[usualPeriodCount-1], u.sum, u.tickCount = u.sum/usualPeriodTickCount, 0, 0
	}
}

// getMedian returns 0 until most periods are complete.
func (u *usualRoundTrip) getMedian() time.Duration {
	sorted := u.periodMeans
	slices.Sort(sorted[:])
	return sorted[usualPeriodCount/2]
}
