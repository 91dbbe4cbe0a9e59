package leadership

import "time"

const (
	// MissInterval is the length of a MissMeter's buckets, and the time between two evaluations.
	MissInterval = time.Second
	// The short window finds frequent stalls within seconds, and the long one finds rare stalls.
	shortBucketCount = 10
	longBucketCount  = 30
	// recentBucketCount is how long a successor must have served well after an episode of misses, and that episode's longest duration.
	recentBucketCount = 6
	// Misses belong to one episode until there has been none for episodeGap.
	episodeGap = 300 * time.Millisecond
	// baseRoundTripPeriod is half of the longest time for which a LinkMeter remembers its shortest round trip.
	baseRoundTripPeriod = 4 * time.Second
)

// MissShare is the share of time in which an arriving append would have missed the latency target. Arrivals do not
// depend on the node's state, so it is also the share of appends, and it is defined for a node that leads nothing.
type MissShare struct {
	// Total counts every miss. A successor is judged by it.
	Total float64
	// Recurring omits the two worst seconds, or one longer episode after its end, because a transfer cannot undo a stall
	// that has ended. A leader is judged by it. It is 0 if the short window has no miss.
	Recurring float64
	// Ongoing is Total without the worst episode before the last recentBucketCount seconds, and Recent is the part of Recurring
	// in those seconds. This second pair keeps a successor's one past episode from counting for the whole long window.
	Ongoing, Recent float64
}

// getMax returns the larger value of each field.
func (s MissShare) getMax(other MissShare) MissShare {
	return MissShare{max(s.Total, other.Total), max(s.Recurring, other.Recurring), max(s.Ongoing, other.Ongoing), max(s.Recent, other.Recent)}
}

// getStageLimit returns the delay of one stage at which an append misses latencyTarget. The other stages need the rest.
func getStageLimit(latencyTarget time.Duration) time.Duration { return latencyTarget * 2 / 3 }

// MissMeter measures the MissShare of one stage of an append. The zero value is ready.
type MissMeter struct {
	buckets     [longBucketCount + 1]time.Duration // the missed time, by the interval in which the wait ended
	newestIndex int64
	countedEnd  time.Duration // keeps overlapping waits from counting twice
	// episodeStartIndex is the first bucket of the latest episode.
	episodeStartIndex int64
	// longEpisode is the latest one with more than two buckets. It may be in progress.
	longEpisode missEpisode
}

type missEpisode struct {
	firstIndex, lastIndex int64
	endTime               time.Duration
}

// isOmitted reports whether the bucket index belongs to the episode, and that has ended by now.
func (e missEpisode) isOmitted(now time.Duration, index int64) bool {
	return e.endTime != 0 && now-e.endTime > episodeGap && e.firstIndex <= index && index <= e.lastIndex
}

// ObserveWait records that the stage served nothing for the duration wait, which ends at now.
func (m *MissMeter) ObserveWait(now, wait, latencyTarget time.Duration) {
	start, end := max(now-wait, m.countedEnd), now-getStageLimit(latencyTarget)
	if end <= start {
		return
	}
	index, bucketCount := int64(now/MissInterval), int64(len(m.buckets))
	for expired := max(m.newestIndex, index-bucketCount) + 1; expired <= index; expired++ {
		m.buckets[expired%bucketCount] = 0
	}
	if m.countedEnd == 0 || start-m.countedEnd > episodeGap {
		m.episodeStartIndex = index
	}
	if index-m.episodeStartIndex >= 2 {
		m.longEpisode = missEpisode{m.episodeStartIndex, index, end}
	}
	m.newestIndex, m.countedEnd = index, end
	m.buckets[index%bucketCount] = min(m.buckets[index%bucketCount]+end-start, MissInterval)
}

// GetShare returns the larger share of the two windows, which end with the last complete bucket.
func (m *MissMeter) GetShare(now time.Duration) (share MissShare) {
	currentIndex := int64(now / MissInterval)
	if m.countedEnd == 0 || currentIndex-m.newestIndex > longBucketCount {
		return share
	}
	var sums [longBucketCount + 1]time.Duration // by age
	var sum, worst, secondWorst, worstEpisode, endedSum time.Duration
	hasRecentMiss := false
	for age := int64(1); age <= longBucketCount; age++ {
		if index := currentIndex - age; index >= 0 && index <= m.newestIndex {
			missed := m.buckets[index%int64(len(m.buckets))]
			sum, worst, secondWorst = sum+missed, max(worst, missed), max(secondWorst, min(worst, missed))
			if m.longEpisode.isOmitted(now, index) {
				endedSum += missed
			}
		}
		recurringSum := sum - max(worst+secondWorst, endedSum)
		if sums[age] = sum; age >= 2*recentBucketCount {
			worstEpisode = max(worstEpisode, sum-sums[age-recentBucketCount])
		}
		if age == recentBucketCount {
			share.Recent = getTimeShare(recurringSum, shortBucketCount-2)
		}
		if age == shortBucketCount {
			hasRecentMiss = sum > 0
		}
		if age == shortBucketCount || age == longBucketCount {
			share.Total = max(share.Total, getTimeShare(sum, age))
			if hasRecentMiss {
				share.Recurring = max(share.Recurring, getTimeShare(recurringSum, age-2))
			}
		}
	}
	share.Ongoing = max(getTimeShare(sums[recentBucketCount], recentBucketCount), getTimeShare(sum-worstEpisode, longBucketCount-recentBucketCount))
	return share
}

func getTimeShare(missed time.Duration, bucketCount int64) float64 {
	return float64(missed) / float64(bucketCount*int64(MissInterval))
}

// HasRecentMiss reports whether the current or the previous bucket has a miss.
func (m *MissMeter) HasRecentMiss(now time.Duration) bool {
	return m.countedEnd != 0 && int64(now/MissInterval)-m.newestIndex <= 1
}

// LinkMeter measures the round trips to one peer, which include retransmissions and the stalls of both processes. It
// subtracts the shortest recent one, so distance is no miss. A standing queue is left to LinkProber.
type LinkMeter struct {
	MissMeter

	minRoundTrips [2]time.Duration // of the current and the previous baseRoundTripPeriod
	periodEnd     time.Duration
}

// ObserveRoundTrip records a round trip that ends at now.
func (m *LinkMeter) ObserveRoundTrip(now, roundTrip, latencyTarget time.Duration) {
	if !m.IsMeasured(now) {
		m.minRoundTrips[0] = roundTrip
	}
	if now >= m.periodEnd {
		m.minRoundTrips, m.periodEnd = [2]time.Duration{roundTrip, m.minRoundTrips[0]}, now+baseRoundTripPeriod
	}
	m.minRoundTrips[0] = min(m.minRoundTrips[0], roundTrip)
	m.ObserveWait(now, roundTrip-min(m.minRoundTrips[0], m.minRoundTrips[1]), latencyTarget)
}

// IsMeasured reports whether the link has had a recent round trip. An idle link has none.
func (m *LinkMeter) IsMeasured(now time.Duration) bool {
	return m.periodEnd != 0 && now < m.periodEnd+baseRoundTripPeriod
}
