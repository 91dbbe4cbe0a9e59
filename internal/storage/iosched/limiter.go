package iosched

import (
	"time"

	"pacelog/internal/load"
)

// maxBurst is the idle time for which a limiter keeps credit. It covers late timers.
const maxBurst = 5 * time.Millisecond

// A token is a nanosecond of device time, so a change of the rate does not reprice earlier charges.
const tokensPerSecond = float64(time.Second)

// limiter enforces the controller's limits in one direction. It spaces the I/O evenly, which protects the WAL from a
// token bucket, and counts the bytes in progress, whose bound protects it from a queue.
type limiter struct {
	limit        *rateLimit
	bucket       load.TokenBucket
	runningBytes int64
	startTime    time.Duration // of the latest job

	// The current control interval.
	completedBytes int64
	walBytes       int64
	savedBytes     int64 // by compression of the WAL
}

// chargeBytes delays later jobs by the time that bytes take. A negative value is a refund.
func (l *limiter) chargeBytes(now time.Duration, bytes int64) {
	l.bucket.RefillTokens(now, tokensPerSecond, float64(maxBurst))
	l.bucket.SpendTokens(float64(getTransferTime(bytes, l.limit.rate)))
	l.bucket.LimitDebt(float64(controlInterval))
}

// getReadyTime returns when everything charged so far has been paid for.
func (l *limiter) getReadyTime() time.Duration { return l.bucket.GetReadyTime(tokensPerSecond) }

// isOwedWALShare reports that the uncompressed WAL exceeds the whole rate for elapsed, the age of the interval, and that
// background work has not had its minimum share. That happens to a new load until the rate follows it.
func (l *limiter) isOwedWALShare(elapsed time.Duration) bool {
	walBytes := float64(l.walBytes + l.savedBytes)
	return walBytes > l.limit.rate*max(elapsed, minInterval).Seconds() &&
		float64(l.completedBytes+l.runningBytes) < minBackgroundShare*walBytes
}

// forgiveDebt follows an adjustment. If the WAL alone exceeded the rate without a stall, its debt was never owed.
func (l *limiter) forgiveDebt(now time.Duration) {
	if l.limit.wasTooLow {
		l.bucket.RefillTokens(now, tokensPerSecond, float64(maxBurst))
		l.bucket.LimitDebt(0)
	}
}

// finishInterval returns the interval's duration and throughputs, and starts the next.
func (l *limiter) finishInterval(elapsed time.Duration) rateSample {
	sample := rateSample{
		duration:      elapsed,
		throughput:    float64(l.completedBytes+l.walBytes) / elapsed.Seconds(),
		walThroughput: float64(l.walBytes) / elapsed.Seconds(),
	}
	l.completedBytes, l.walBytes, l.savedBytes = 0, 0, 0
	return sample
}
