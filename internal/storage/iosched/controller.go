package iosched

import (
	"time"

	"pacelog/internal/load"
)

// windowShare is the part of the delay budget that the jobs in progress may take.
const windowShare = 0.75

// controller is the node's disk controller. From one signal, the longest WAL write of each interval, it sets a rate for
// each direction and the period of WAL writes. journal/pacing-mechanisms.md says what each part is worth.
type controller struct {
	budget       load.Budget
	growthFactor float64 // multiplies all growth, because longer stalls are acceptable

	// What the WAL's delay would be without background work.
	detector stallDetector
	ambient  ambientProbe

	rates   [directionCount]rateLimit
	spacing walSpacing
	duty    dutyCycle

	stallCount int64
}

// interval is what the disk did since the controller's last adjustment.
type interval struct {
	longestWALWrite time.Duration // 0 if there was none
	samples         [directionCount]rateSample
}

func newController() controller {
	return controller{rates: [...]rateLimit{read: newRateLimit(minReadGrowth), write: newRateLimit(minWriteGrowth)}}
}

func (c *controller) observeLoad(current load.Load) {
	c.budget, c.growthFactor = current.GetDiskBudget(), current.GetDiskFactor()
	c.detector.budget = c.budget
	c.duty.addCommits(current.Commits)
}

func (c *controller) getWindowBytes(of direction) int64 {
	limit := &c.rates[of]
	return int64(limit.rate*windowShare*c.budget.Disk.Seconds() +
		(limit.rate-limit.floorRate)*c.ambient.getAddedBudget().Seconds())
}

// isWALLate reports that background work may have delayed a WAL write of this duration beyond the budget.
func (c *controller) isWALLate(duration time.Duration) bool {
	return !c.ambient.isDominant && duration > c.detector.getThreshold()
}

func (c *controller) adjustLimits(now time.Duration, measured interval) {
	elapsed, isLightLoad, isStarved := measured.samples[write].duration, true, false
	for index, sample := range measured.samples {
		limit := &c.rates[index]
		isLightLoad = isLightLoad && !limit.isLoaded(sample)
		isStarved = isStarved || sample.isAwaited && (c.ambient.isDominant || limit.isNearFloor())
	}
	result := c.detector.classifyInterval(now, measured.longestWALWrite, isLightLoad)
	if result.stall > 0 {
		c.stallCount++
	}
	c.spacing.adjustPeriod(elapsed, result, time.Duration(float64(c.budget.Disk/2)/c.growthFactor))
	c.ambient.recordStarvation(elapsed, isStarved)
	result.ambient = c.ambient.classifyInterval(now, measured.longestWALWrite, c.budget.Stall)
	for index, sample := range measured.samples {
		c.rates[index].adjustRate(sample, result, c.growthFactor)
	}
}
