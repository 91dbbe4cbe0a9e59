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
	// maxAmbientRate is the most that is added to the floor while ambient delay hides the limit of the device.
	maxAmbientRate = 20 << 20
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
	isAwaited     bool    // a replica or a client was waiting for a job at the end
	flushPressure float64 // 0 for reads
}

// getMovingAverage adds value to an average over about one second.
func (s rateSample) getMovingAverage(average, value float64) float64 {
	return average + (value-average)*min(s.duration.Seconds(), 1)
}

// rateLimit is the total byte rate of one direction, just below the one that stalls the WAL.
type rateLimit struct {
	rate              float64
	floorRate         float64
	meanThroughput    float64 // over about one second
	meanWALThroughput float64 // over about one second; one interval can be too short to tell
	peakThroughput    float64 // slowly decaying maximum of meanThroughput
	growth, minGrowth float64
	wasTooLow         bool // in the last interval, the WAL alone exceeded the rate without a delay
}

func newRateLimit(minGrowth float64) rateLimit {
	return rateLimit{rate: initialRate, growth: rampGrowth, minGrowth: minGrowth}
}

// isLoaded reports whether this direction may have caused the WAL delays of the interval.
func (l *rateLimit) isLoaded(sample rateSample) bool {
	return sample.throughput > sample.walThroughput && (sample.hasBacklog || sample.throughput > growthUtilization*l.rate)
}

func (l *rateLimit) isNearFloor() bool { return l.rate < l.floorRate+initialRate/4 }

func (l *rateLimit) recordThroughput(sample rateSample) {
	l.meanThroughput = sample.getMovingAverage(l.meanThroughput, sample.throughput)
	l.meanWALThroughput = sample.getMovingAverage(l.meanWALThroughput, sample.walThroughput)
	if l.isLoaded(sample) {
		l.peakThroughput = max(l.peakThroughput*peakDecay, l.meanThroughput)
	}
}

func (l *rateLimit) adjustRate(sample rateSample, result verdict, growthFactor float64) {
	l.recordThroughput(sample)
	l.wasTooLow = result.stall == 0 && !result.isSuspect && sample.walThroughput > l.rate
	switch {
	case result.ambient == withinAmbientDelay:
		l.rate = min(l.rate+minRate, l.floorRate+maxAmbientRate)
	case result.ambient == aboveAmbientDelay:
		l.rate = (l.rate + l.floorRate) / 2
	case result.ambient == nearAmbientDelay:
	case result.isUnrelated:
		// The cuts found no limit. The rate only settles at the throughput, and returns quickly afterwards.
		l.rate += min(l.meanThroughput-l.rate, 0) / 8
		l.growth = rampGrowth / 2
	case result.stall > 0:
		if l.isLoaded(sample) {
			l.rate *= result.getSustainableShare()
		}
		if l.isLoaded(sample) && !result.isIsolated {
			l.peakThroughput = min(l.peakThroughput, (l.peakThroughput+l.rate)/2)
			l.growth = max(l.growth/growthDecrease, l.minGrowth)
		}
	case !result.isSuspect && sample.throughput > growthUtilization*l.rate:
		l.growth = min(l.growth*growthIncrease, rampGrowth)
		l.rate = max(l.rate*(1+l.growth*growthFactor), min(l.rate*(1+rampGrowth), recoveryShare*l.peakThroughput))
	case sample.hasBacklog && !result.isSuspect:
		// The device is the limit. A higher rate would only move the queue there, where weights do not apply.
		l.rate += min(max(1.5*max(sample.throughput, l.meanThroughput), initialRate)-l.rate, 0) / 8
	case !sample.hasBacklog && sample.throughput < l.rate/2:
		intervalCount := float64(sample.duration) / float64(controlInterval)
		l.rate += (max(2*l.meanThroughput, initialRate) - l.rate) * min(idleDecay*intervalCount, 1)
		l.growth = max(l.growth, min(l.growth*(1+idleDecay*intervalCount), idleGrowth))
	}
	// A lagging flush gets all that it needs: it is live traffic too, and holding it back would end in refused appends.
	walThroughput := l.meanWALThroughput
	if result.stall == 0 && sample.flushPressure > 0 {
		walThroughput = max(walThroughput, sample.walThroughput) // a load that has just begun would take the whole rate
	}
	l.floorRate = (1+minBackgroundShare)*walThroughput + minRate + min(4*sample.flushPressure, 1)*max(l.meanWALThroughput, initialRate/4)
	l.rate = max(l.rate, l.floorRate)
}
