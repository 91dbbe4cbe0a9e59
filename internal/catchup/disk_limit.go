package catchup

import "time"

const (
	// A source's disk limits a backfill once reads have been pending, and a request has waited for minRequestWait, in
	// minReadingShare of about readingTickCount ticks. A receiver that is itself the limit lets no such queue form.
	minRequestWait   = 200 * time.Millisecond
	minReadingShare  = 0.8
	readingTickCount = 12
	// diskLimitHold is the time without a read after which the backfill counts as finished.
	diskLimitHold = 500 * time.Millisecond
)

// diskLimit detects that receivers wait for this node's disk. The result lasts for the whole backfill, because the remedy
// removes the symptom.
type diskLimit struct {
	readingShare float64
	readTime     time.Duration // of the last tick with a pending read
	isLimiting   bool
}

func (d *diskLimit) recordTick(now time.Duration, isReading bool, requestWait time.Duration) {
	d.readingShare -= d.readingShare / readingTickCount
	if isReading {
		d.readTime = now
	}
	if isReading && requestWait >= minRequestWait {
		d.readingShare += 1.0 / readingTickCount
	}
	d.isLimiting = d.readingShare >= minReadingShare || d.isLimiting && now-d.readTime < diskLimitHold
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

// IsLimitedByDisk reports that this node serves a backfill that has waited for its disk.
func (e *Engine) IsLimitedByDisk() bool { return e.sender.diskLimit.isLimiting }
