package catchup

import (
	"slices"
	"time"

	"pacelog/internal/ids"
)

const (
	// A source's disk limits a backfill once reads have been pending, and a request has waited for minRequestWait, in
	// minReadingShare of about readingTickCount ticks. A receiver that is itself the limit lets no such queue form.
	minRequestWait   = 200 * time.Millisecond
	minReadingShare  = 0.8
	readingTickCount = 12
	// diskLimitHold is the time without a read after which the backfill counts as finished. It outlasts the periods in
	// which the receiver uses other sources, because the end of a deferral slows this one for seconds.
	diskLimitHold = 2 * time.Second
)

// diskLimit detects that receivers wait for this node's disk. The result lasts for the whole backfill, because the remedy
// removes the symptom.
type diskLimit struct {
	readingShare float64
	readTime     time.Duration // of the last tick with a pending read
	// receiverCount is the most peers that were served at once while the disk was the limit, or 0 if it is not.
	receiverCount int
}

func (d *diskLimit) recordTick(now time.Duration, isReading bool, requestWait time.Duration, receiverCount int) {
	d.readingShare -= d.readingShare / readingTickCount
	if isReading {
		d.readTime = now
	}
	if isReading && requestWait >= minRequestWait {
		d.readingShare += 1.0 / readingTickCount
	}
	if d.readingShare >= minReadingShare || d.receiverCount > 0 && now-d.readTime < diskLimitHold {
		d.receiverCount = max(d.receiverCount, receiverCount)
	} else {
		d.receiverCount = 0
	}
}

func (s *sender) countReceivers() int {
	var peers []ids.Node
	for _, stream := range s.streams {
		if !slices.Contains(peers, stream.peer) {
			peers = append(peers, stream.peer)
		}
	}
	return len(peers)
}

// getLongestWait returns the age of the oldest unanswered request.
func (s *sender) getLongestWait(now time.Duration) (longest time.Duration) {
	for _, stream := range s.streams {
		if len(stream.requests) > 0 {
			longest = max(longest, now-stream.requests[0].time)
		}
	}
	return longest
}

// CountWaitingReceivers returns how many peers this node serves in a backfill that has waited for its disk.
func (e *Engine) CountWaitingReceivers() int { return e.sender.diskLimit.receiverCount }

// getDiskWait returns the result of getLongestWait while a read is pending, and otherwise 0.
func (s *sender) getDiskWait(now time.Duration) time.Duration {
	if len(s.pendingReads) == 0 {
		return 0
	}
	return s.getLongestWait(now)
}
