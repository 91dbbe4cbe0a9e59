package catchup

import "time"

const (
	// A source's disk limits a backfill once reads have been pending, with requests for minQueuedBytes, in minReadingShare
	// of about readingTickCount ticks. A receiver that is itself the limit requests less, however slowly it is served.
	minQueuedBytes   = 3 << 20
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

func (d *diskLimit) recordTick(now time.Duration, isReading bool, requestedBytes int64) {
	d.readingShare -= d.readingShare / readingTickCount
	if isReading {
		d.readTime = now
	}
	if isReading && requestedBytes >= minQueuedBytes {
		d.readingShare += 1.0 / readingTickCount
	}
	d.isLimiting = d.readingShare >= minReadingShare || d.isLimiting && now-d.readTime < diskLimitHold
}

func (s *sender) countRequestedBytes() (total int64) {
	for _, stream := range s.streams {
		for _, request := range stream.requests {
			total += request.bytes
		}
	}
	return total
}

// IsLimitedByDisk reports that this node serves a backfill that has waited for its disk.
func (e *Engine) IsLimitedByDisk() bool { return e.sender.diskLimit.isLimiting }
