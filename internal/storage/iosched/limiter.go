package iosched

import (
	"time"

	"pacelog/internal/load"
)

// maxBurst is the idle time for which a limiter keeps credit. It covers late timers.
const maxBurst = 5 * time.Millisecond

// A token is a nanosecond of device time, so a change of the rate does not reprice earlier charges.
const tokensPerSecond = float64(time.Second)

// limiter spaces the I/O of one direction evenly, which protects the WAL from a token bucket, and
// bounds the bytes in progress, which protects it from a queue.
type limiter struct {
	rateController
	bucket       load.TokenBucket
	runningBytes int64
	startTime    time.Duration // of the latest job

	// The allowance of the ambientController.
	extraRate        float64
	extraWindowBytes int64

	// The current control interval.
	completedBytes int64
	walBytes       int64
	savedBytes     int64 // by compression of the WAL
}

func (l *limiter) getTotalRate() float64 { return l.rate + l.extraRate }

// chargeBytes delays later jobs by the time that bytes take. A negative value is a refund.
func (l *limiter) chargeBytes(now time.Duration, bytes int64) {
	l.bucket.RefillTokens(now, tokensPerSecond, float64(maxBurst))
	l.bucket.SpendTokens(float64(getTransferTime(bytes, l.getTotalRate())))
	l.bucket.LimitDebt(float64(controlInterval))
}

// getReadyTime returns when everything charged so far has been paid for.
func (l *limiter) getReadyTime() time.Duration { return l.bucket.GetReadyTime(tokensPerSecond) }

// isOwedWALShare reports that the uncompressed WAL exceeds the whole rate for elapsed, the age of the interval, and that
// background work has not had its minimum share. That happens to a new load until the rate follows it.
func (l *limiter) isOwedWALShare(elapsed time.Duration) bool {
	walBytes := float64(l.walBytes + l.savedBytes)
	return walBytes > l.rate*max(elapsed, minInterval).Seconds() && float64(l.completedBytes+l.runningBytes) < minBackgroundShare*walBytes
}

func (l *limiter) updateRate(now time.Duration, sample rateSample) {
	// Without a stall, the device has shown that the WAL's debt at the old rate was never owed.
	if sample.stall == 0 && !sample.isSuspect && sample.walThroughput > l.rate {
		l.bucket.RefillTokens(now, tokensPerSecond, float64(maxBurst))
		l.bucket.LimitDebt(0)
	}
	l.adjustRate(sample)
}

func (l *limiter) getWindowBytes(delayBudget time.Duration) int64 {
	return int64(l.rate*delayBudget.Seconds()*0.75) + l.extraWindowBytes
}

// getWindowShare returns the part of the window that the running jobs and addedBytes take.
func (l *limiter) getWindowShare(addedBytes int64, delayBudget time.Duration) float64 {
	return float64(l.runningBytes+addedBytes) / float64(max(l.getWindowBytes(delayBudget), 1))
}

// finishInterval returns the interval's sample, without stall and hasBacklog, and starts the next.
func (l *limiter) finishInterval(elapsed time.Duration) rateSample {
	sample := rateSample{
		duration:      elapsed,
		throughput:    float64(l.completedBytes+l.walBytes) / elapsed.Seconds(),
		walThroughput: float64(l.walBytes) / elapsed.Seconds(),
	}
	l.completedBytes, l.walBytes, l.savedBytes = 0, 0, 0
	return sample
}
