package iosched

import (
	"math"
	"time"
)

const (
	// guaranteedShare of the device's time is allowed however late the commits are.
	guaranteedShare = 0.15
	// allowanceGain is the relative growth of the allowance per second. It falls up to maxDecreaseFactor times as fast.
	allowanceGain = 0.3
	// maxAllowanceBurst is the idle time for which the allowance keeps credit. It covers a WAL write, which jobs wait for.
	maxAllowanceBurst = 20 * time.Millisecond
)

// allowance bounds the device time of the classes other than the flush while commits are late. A short queue does not suffice,
// because those jobs also load the processors, the link and the file system's journal.
type allowance struct {
	share     float64 // 1 is no bound
	readyTime time.Duration
	tickTime  time.Duration
}

// observeLateness takes the result of lateness.getExcess.
func (a *allowance) observeLateness(now time.Duration, excess float64) {
	exponent := allowanceGain * min(now-a.tickTime, maxObservedTime).Seconds() * (1 - min(excess, maxDecreaseFactor))
	a.share, a.tickTime = min(max(a.share*math.Exp(exponent), guaranteedShare), 1), now
}

// chargeTime delays later jobs. A negative deviceTime is a refund.
func (a *allowance) chargeTime(now, deviceTime time.Duration) {
	if a.share == 1 {
		a.readyTime = 0
	} else {
		a.readyTime = max(a.readyTime, now-maxAllowanceBurst) + scaleDuration(deviceTime, 1/a.share)
	}
}

// needsAllowance exempts the work without which appends would soon be refused.
func (s *Scheduler) needsAllowance(class Class) bool {
	return class != Flush && s.queues[class].pressure < maxYieldingPressure
}
