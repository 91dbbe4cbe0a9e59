package iosched

import "time"

const (
	// controlInterval is also the longest slice of a kernel throttle: offering 1/(1-x) times its limit
	// stalls every write for the last x of each slice, so a stall's length tells the excess.
	controlInterval = 100 * time.Millisecond
	// minInterval is the earliest that a stall can end an interval.
	minInterval = controlInterval / 4
	initialRate = 24 << 20
	minRate     = 1 << 20
	// minBackgroundShare of the WAL's throughput is added for background work, however slow the WAL is.
	minBackgroundShare = 0.25
	// rampGrowth is the growth per interval far from a known limit. A throttle hides an excess for up
	// to two slices of its budget, so this growth ends in one stall of at most about 40 ms.
	rampGrowth = 0.15
	// Each stall divides the growth by growthDecrease and each interval without one multiplies it by
	// growthIncrease. Probing so slows down at a limit and speeds up when the limit has gone.
	growthDecrease = 5
	growthIncrease = 1.06
	// The least growth of each direction. Reads stall the WAL only by queueing, which the window bounds.
	minWriteGrowth = 0.001
	minReadGrowth  = 0.04
	// An unused rate returns to twice the throughput by idleDecay per interval, and its growth to
	// idleGrowth, because the device may have changed by the time that it is needed again.
	idleDecay   = 0.03
	idleGrowth  = 0.04
	maxDecrease = 0.5
	// growthUtilization is the share of the rate that must be used for it to grow, so that the rate
	// stays close to what the device is known to sustain.
	growthUtilization = 0.8
	// recoveryShare is the share of peakThroughput up to which the rate regrows by rampGrowth.
	recoveryShare = 0.9
	peakDecay     = 0.998
)

// rateSample is what one direction of the disk did during one control interval.
type rateSample struct {
	duration      time.Duration
	throughput    float64 // bytes per second, the WAL's included
	walThroughput float64
	hasBacklog    bool    // jobs were waiting at the end
	growthFactor  float64 // multiplies all growth, because longer stalls are acceptable
	flushPressure float64 // 0 for reads
	verdict
}

// getMovingAverage adds value to an average over about one second.
func (s rateSample) getMovingAverage(average, value float64) float64 {
	return average + (value-average)*min(s.duration.Seconds(), 1)
}

// rateController finds the total byte rate of one direction just below the one that stalls the WAL.
type rateController struct {
	rate              float64
	floorRate         float64
	meanThroughput    float64 // over about one second
	meanWALThroughput float64 // over about one second; one interval can be too short to tell
	peakThroughput    float64 // slowly decaying maximum of meanThroughput
	growth, minGrowth float64
}

func newRateController(minGrowth float64) rateController {
	return rateController{rate: initialRate, growth: rampGrowth, minGrowth: minGrowth}
}

// isLoaded reports whether this direction may have caused the WAL delays of the interval.
func (c *rateController) isLoaded(sample rateSample) bool {
	return sample.throughput > sample.walThroughput && (sample.hasBacklog || sample.throughput > growthUtilization*c.rate)
}

func (c *rateController) isNearFloor() bool { return c.rate < c.floorRate+initialRate/4 }

func (c *rateController) recordThroughput(sample rateSample) {
	c.meanThroughput = sample.getMovingAverage(c.meanThroughput, sample.throughput)
	c.meanWALThroughput = sample.getMovingAverage(c.meanWALThroughput, sample.walThroughput)
	if c.isLoaded(sample) {
		c.peakThroughput = max(c.peakThroughput*peakDecay, c.meanThroughput)
	}
}

func (c *rateController) adjustRate(sample rateSample) {
	c.recordThroughput(sample)
	switch {
	case sample.isUnrelated:
		// The cuts found no limit. The rate only settles at the throughput, and returns quickly afterwards.
		c.rate += min(c.meanThroughput-c.rate, 0) / 8
		c.growth = rampGrowth / 2
	case sample.stall > 0:
		if c.isLoaded(sample) {
			c.rate *= sample.getSustainableShare()
			c.peakThroughput = min(c.peakThroughput, (c.peakThroughput+c.rate)/2)
			c.growth = max(c.growth/growthDecrease, c.minGrowth)
		}
	case !sample.isSuspect && sample.throughput > growthUtilization*c.rate:
		c.growth = min(c.growth*growthIncrease, rampGrowth)
		c.rate = max(c.rate*(1+c.growth*sample.growthFactor), min(c.rate*(1+rampGrowth), recoveryShare*c.peakThroughput))
	case sample.hasBacklog && !sample.isSuspect:
		// The device is the limit. A higher rate would only move the queue there, where weights do not apply.
		c.rate += min(max(1.5*max(sample.throughput, c.meanThroughput), initialRate)-c.rate, 0) / 8
	case !sample.hasBacklog && sample.throughput < c.rate/2:
		intervalCount := float64(sample.duration) / float64(controlInterval)
		c.rate += (max(2*c.meanThroughput, initialRate) - c.rate) * min(idleDecay*intervalCount, 1)
		c.growth = max(c.growth, min(c.growth*(1+idleDecay*intervalCount), idleGrowth))
	}
	// A lagging flush gets all that it needs: it is live traffic too, and holding it back would end in refused appends.
	walThroughput := c.meanWALThroughput
	if sample.stall == 0 && sample.flushPressure > 0 {
		walThroughput = max(walThroughput, sample.walThroughput) // a load that has just begun would take the whole rate
	}
	c.floorRate = (1+minBackgroundShare)*walThroughput + minRate + min(4*sample.flushPressure, 1)*max(c.meanWALThroughput, initialRate/4)
	c.rate = max(c.rate, c.floorRate)
}
