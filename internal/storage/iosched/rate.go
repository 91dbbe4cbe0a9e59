package iosched

import "time"

const (
	// controlInterval is also the longest slice of a kernel throttle: offering 1/(1-x) times its limit
	// stalls every write for the last x of each slice, so a stall's length tells the excess.
	controlInterval = 100 * time.Millisecond
	initialRate     = 24 << 20
	minRate         = 1 << 20
	// rampGrowth is the growth per interval far from a known limit. A throttle hides an excess for up
	// to one slice of its budget, so this growth ends in one stall of at most about 40 ms.
	rampGrowth = 0.15
	// probeGrowth is added to the growth for each interval since the last stall.
	probeGrowth = 0.001
	maxDecrease = 0.5
	// growthUtilization is the share of the rate that must be used for it to grow, so that the rate
	// stays close to what the device is known to sustain.
	growthUtilization = 0.7
	// recoveryShare is the share of peakThroughput up to which the rate regrows by rampGrowth.
	recoveryShare = 0.9
	peakDecay     = 0.998
)

// rateSample is what one direction of the disk did during one control interval.
type rateSample struct {
	throughput    float64 // bytes per second, the WAL's included
	walThroughput float64
	hasBacklog    bool          // jobs were waiting at the end
	stall         time.Duration // the longest WAL write minus the baseline if it passed the threshold, or 0
}

// rateController finds the total byte rate of one direction just below the one that stalls the WAL.
type rateController struct {
	rate           float64
	meanThroughput float64 // over about one second
	peakThroughput float64 // slowly decaying maximum of meanThroughput
	growth         float64
}

func newRateController() rateController {
	return rateController{rate: initialRate, growth: rampGrowth}
}

// isLoaded reports whether this direction may have caused the WAL delays of the interval.
func (c *rateController) isLoaded(sample rateSample) bool {
	return sample.throughput > sample.walThroughput && (sample.hasBacklog || sample.throughput > growthUtilization*c.rate)
}

// isNearPeak reports whether the rate is close to the most that the device has recently sustained.
func (c *rateController) isNearPeak() bool { return c.rate > 0.75*c.peakThroughput && c.rate > 2*minRate }

func (c *rateController) update(sample rateSample) {
	c.meanThroughput += (sample.throughput - c.meanThroughput) / 10
	if c.isLoaded(sample) {
		c.peakThroughput = max(c.peakThroughput*peakDecay, c.meanThroughput)
	}
	switch {
	case sample.stall > 0:
		if c.isLoaded(sample) {
			c.rate *= 1 - min(float64(sample.stall)/float64(controlInterval), maxDecrease)
			c.growth = 0
		}
	case sample.throughput > growthUtilization*c.rate:
		c.growth = min(c.growth+probeGrowth, rampGrowth)
		c.rate = max(c.rate*(1+c.growth), min(c.rate*(1+rampGrowth), recoveryShare*c.peakThroughput))
	}
	c.rate = max(c.rate, sample.walThroughput+minRate)
}

// stallDetector separates WAL delays that background work causes from those that occur without it.
type stallDetector struct {
	latencyTarget time.Duration
	// baseline follows an upper quantile of an interval's longest WAL write under light background load.
	baseline time.Duration
}

// getDelayBudget returns the delay that background work may add to one WAL write. An append can wait
// for two writes, and the rest of the target is left to the network and to bursts.
func (d *stallDetector) getDelayBudget() time.Duration { return d.latencyTarget / 6 }

// getThreshold returns the longest acceptable WAL write. jobTime is the device time of the largest
// job, which no rate can keep a WAL write from waiting for.
func (d *stallDetector) getThreshold(jobTime time.Duration) time.Duration {
	return max(min(d.baseline+max(d.getDelayBudget(), jobTime), d.latencyTarget/2), d.baseline+d.getDelayBudget()/2)
}

func (d *stallDetector) getStall(longestWrite, jobTime time.Duration) time.Duration {
	if longestWrite <= d.getThreshold(jobTime) {
		return 0
	}
	return longestWrite - d.baseline
}

func (d *stallDetector) learnBaseline(longestWrite time.Duration) {
	difference := min(longestWrite, d.latencyTarget/2) - d.baseline
	if difference > 0 {
		d.baseline += difference / 8
	} else {
		d.baseline += difference / 24
	}
}
