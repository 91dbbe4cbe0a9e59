package catchup

import (
	"cmp"
	"time"
)

const (
	// A gap that has waited for n times sizeAgingPeriod counts as 1/(n+1) of its size.
	sizeAgingPeriod = 10 * time.Second
	// Each redundancyAgingPeriod of waiting counts as one complete replica fewer.
	redundancyAgingPeriod = 5 * time.Minute
)

// priority orders gaps: urgent ones, then the least remaining redundancy, then the fewest bytes.
type priority struct {
	tier         int // 0 is urgent
	agedBytes    float64
	streamWeight float64
}

func getPriority(isUrgent bool, redundancy int, remainingBytes, windowBytes int64, waited time.Duration) priority {
	p := priority{agedBytes: float64(remainingBytes) / (1 + float64(waited)/float64(sizeAgingPeriod))}
	p.streamWeight = min(max(float64(remainingBytes)/float64(max(minLargeGapBytes, 2*windowBytes/maxStreamCount)), minStreamWeight), 1)
	if !isUrgent {
		p.tier = 1 + max(redundancy-int(waited/redundancyAgingPeriod), 0)
	}
	return p
}

// isOnCriticalPath reports that a gap must start now. If it were left for last, it would run alone, at the
// speed of one source.
func isOnCriticalPath(remainingBytes, nodeRemainingBytes int64) bool {
	return remainingBytes > maxChunkBytes && remainingBytes > nodeRemainingBytes/8
}

func (p priority) compare(other priority) int {
	return cmp.Or(cmp.Compare(p.tier, other.tier), cmp.Compare(p.agedBytes, other.agedBytes))
}

func (p priority) isBefore(other priority) bool { return p.compare(other) < 0 }

const (
	// maxStreamCount large gaps transfer at once. Fewer leave slow or distant sources idle, and make the others send in bursts.
	maxStreamCount = 12
	// A gap is large from twice its part of the window. A smaller one counts in proportion, because its time is mostly round trips.
	minLargeGapBytes = 512 << 10
	minStreamWeight  = 1.0 / 8
)

// canStartStream reports whether a gap may start beside the running ones. It counts only those of its
// own or a more important tier, so it never waits for a less important transfer.
func canStartStream(waiting priority, running []priority) bool {
	var count float64
	for _, other := range running {
		if other.tier <= waiting.tier {
			count += other.streamWeight
		}
	}
	return count < maxStreamCount
}
