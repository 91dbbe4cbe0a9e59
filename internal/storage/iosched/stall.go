package iosched

import (
	"time"

	"pacelog/internal/load"
)

// confirmationPeriod covers the end of a throttle's next slice.
const confirmationPeriod = controlInterval * 5 / 4

// maxConsecutiveCuts satisfy any throttle. Stalls that continue after them have another cause.
const maxConsecutiveCuts = 3

// verdict is what the WAL writes of one interval say about the background load.
type verdict struct {
	stall       time.Duration  // the delay that the load caused, or 0 if it is within the budget
	isUnrelated bool           // the stalls have continued although the load was cut
	isIsolated  bool           // one pause, longer than any that the growth of a rate causes
	isSuspect   bool           // a delay awaits confirmation at an unchanged rate
	ambient     ambientVerdict // takes precedence for the rates
}

// getSustainableShare returns the share of the offered load that a throttle with this stall admits.
func (v verdict) getSustainableShare() float64 {
	return 1 - min(float64(v.stall)/float64(controlInterval), maxDecrease)
}

// stallDetector separates WAL delays that background work causes from those that occur without it.
// Too high a rate delays the WAL again within one slice; a delay that does not repeat is noise.
type stallDetector struct {
	budget load.Budget
	// serviceTime follows the shortest WAL write.
	serviceTime time.Duration
	// baseline follows the longest WAL write of an interval, without the delays of background work.
	baseline time.Duration
	// noise is what unconfirmed delays have added to the baseline. It decays whatever the samples are,
	// or stalls just below the threshold would keep the threshold up.
	noise time.Duration

	delayTime    time.Duration // when the threshold was last passed
	cutCount     int           // consecutive stalls
	suspectWrite time.Duration // the duration of that write while it is unconfirmed, or 0
}

func (d *stallDetector) recordWrite(duration time.Duration) {
	if d.serviceTime == 0 || duration < d.serviceTime {
		d.serviceTime = duration
	}
	d.baseline = max(d.baseline, min(d.serviceTime, d.budget.Stall))
}

// getDelayBudget returns the delay that background work may add to one WAL write. An append can wait
// for two writes, and the rest of the target is left to their own time, the network and bursts.
func (d *stallDetector) getDelayBudget() time.Duration { return d.budget.Disk }

func (d *stallDetector) getUsualDuration() time.Duration {
	return min(d.baseline+d.noise, d.budget.Stall)
}

// getThreshold returns the longest acceptable WAL write.
func (d *stallDetector) getThreshold() time.Duration {
	budget, usual := d.getDelayBudget(), d.getUsualDuration()
	return max(min(usual+budget, d.budget.Stall), usual+budget/2)
}

// classifyInterval takes the longest WAL write of an interval, or 0 if there was none.
func (d *stallDetector) classifyInterval(now, longestWrite time.Duration, isLightLoad bool) verdict {
	isRepeat := d.delayTime > 0 && now-longestWrite-d.delayTime < confirmationPeriod
	if d.suspectWrite > 0 && !isRepeat {
		d.learnNoise(d.suspectWrite)
		d.suspectWrite = 0
	}
	if !isRepeat {
		d.cutCount = 0
	}
	result := verdict{isSuspect: d.suspectWrite > 0}
	if longestWrite > d.getThreshold() {
		d.delayTime, d.suspectWrite = now, 0
		if isRepeat || longestWrite > d.getUsualDuration()+d.budget.Stall {
			// A third of the budget is ordinary queueing behind the window.
			result.stall = longestWrite - d.getUsualDuration() - d.getDelayBudget()/3
			d.cutCount++
			result.isUnrelated = d.cutCount > maxConsecutiveCuts
			result.isIsolated = d.cutCount == 1 && longestWrite > d.budget.Target
		} else {
			d.suspectWrite, result.isSuspect = longestWrite, true
		}
	}
	d.noise -= d.noise / 24
	switch {
	case longestWrite == 0:
	case longestWrite < d.baseline:
		d.learnBaseline(longestWrite, 32)
	case result.isUnrelated:
		d.learnNoise(longestWrite)
	case isLightLoad:
		d.learnBaseline(longestWrite, 8)
	}
	if floor := d.serviceTime + d.getDelayBudget()/2; !isLightLoad && d.baseline > floor {
		d.learnBaseline(floor, 80) // under load, nothing confirms a high baseline
	}
	if isLightLoad {
		d.serviceTime += d.serviceTime / 4 // recordWrite lowers it again unless the device has slowed
		d.serviceTime = min(d.serviceTime, d.budget.Target)
	}
	return result
}

func (d *stallDetector) learnNoise(sample time.Duration) {
	d.noise += max(min(sample, d.budget.Stall)-d.getUsualDuration(), 0) / 3
}

func (d *stallDetector) learnBaseline(sample, divisor time.Duration) {
	d.baseline += (min(sample, d.budget.Stall) - d.baseline) / divisor
}
