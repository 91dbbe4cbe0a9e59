package leadership

import "time"

const (
	shareInterval = 100 * time.Millisecond
	// minShare, in bytes per second, keeps every group moving under any overload.
	minShare = 16 << 10
	// restingShare is the share of a node that throttles nothing, unless a group uses over half of it. It
	// is 70 times the fleet's mean rate, and a flood that begins at this rate delays no other group.
	restingShare      = 10 << 20
	restingLightShare = 2 << 20
	// The share grows by minGrowth per interval after a cut, and faster the longer no cut follows.
	minGrowth          = 0.01
	maxGrowth          = 0.25
	growthAcceleration = 1.15
	// cautiousGrowth applies from half the pressure limit on.
	cautiousGrowth = 0.03
	// unsharedGrowth applies to a group whose queue delays nobody else.
	unsharedGrowth = 1
	// Below recoveryRatio of the usual rate, the load has dropped or a cut went too far.
	recoveryRatio = 0.6
	// A backlog follows a cut more slowly than latency does, so it is cut more gently.
	queueCutFactor    = 0.85
	pressureCutFactor = 0.93
	// peakDecay smooths the busiest group's rate, which large batches make uneven.
	peakDecay = 0.8

	// The window bounds the node's uncommitted bytes when many groups flood at once. It holds
	// windowDuration of the usual rate, so a stall does not fill it.
	minWindowBytes      = 3 << 20
	windowDuration      = 250 * time.Millisecond
	minFloodWindowBytes = 64 << 10
	// usualRateIntervals is the time constant of the usual rate.
	usualRateIntervals = 50

	// baseLatencyIntervals is how long the lowest commit latency is taken for the latency without a queue.
	baseLatencyIntervals = 20
	// The pressure from which the share is cut: where one throttled group or large batches crowd out other
	// appends, where several groups are throttled, and elsewhere. The leader of a flood so yields before the
	// leaders that share its followers.
	dominantPressure    = 0.3
	throttledPressure   = 0.5
	unthrottledPressure = 0.7
	// sheddingIntervals is how long after a cut throttling counts as overload rather than as a ramp.
	sheddingIntervals = 30
)

// intervalSample is what happened in one shareInterval.
type intervalSample struct {
	totalBytes         int
	bulkBytes          int // in batches above maxQuietBatchBytes
	lightBytes         int // admitted on the light share
	peakBytes          int // of one group
	protectedPeakBytes int // of one unthrottled group with small batches
	isThrottled        bool
	isWindowFull       bool
	commitCount        int // of quiet appends, as are the latencies
	latencySum         time.Duration
	maxLatency         time.Duration
}

// Backlog is the node's unfinished work at the time of an update.
type Backlog struct {
	UncommittedBytes int
	// Pressure is the unflushed backlog of the replicas that commits depend on, as a share of its bound.
	Pressure float64
	// OtherLeaderPressure is the highest pressure of a peer that has groups of its own to serve.
	OtherLeaderPressure float64
	HasOtherLeader      bool
}

// shareController finds the highest share at which the backlogs stay bounded and quiet appends keep their
// latency. Latency alone never starts throttling: a stall, a slow link or a starved processor raises it at
// any load. All rates are bytes per second.
type shareController struct {
	// lightShare is cut only while the appends that use it are most of the traffic.
	share, lightShare, growth              float64
	usualRate, peakRate, protectedPeakRate float64

	// floodWindowBytes, unless 0, bounds the uncommitted bytes of a group that is throttled or above
	// restingShare, while the node has quiet appends too. It keeps the queue short until a cut of the share takes effect.
	floodWindowBytes int
	usualLatency     usualLatency

	current, previous  intervalSample
	intervalCount      uint64
	intervalStart      time.Duration
	sheddingUntil      uint64                              // an intervalCount
	minLatencies       [baseLatencyIntervals]time.Duration // by intervalCount; 0 without a commit
	previousBacklog    Backlog
	throttledUntilTime time.Duration
}

func newShareController() shareController {
	return shareController{share: restingShare, lightShare: restingLightShare, growth: maxGrowth}
}

// GetShare returns the bytes per second that each group may append.
func (c *shareController) GetShare() int64 { return int64(c.share) }

// IsShedding reports whether groups are throttled because the node is at its capacity.
func (c *shareController) IsShedding(now time.Duration) bool {
	return now < c.throttledUntilTime && c.intervalCount < c.sheddingUntil
}

func (c *shareController) getWindowBytes() int {
	return minWindowBytes + int(c.usualRate*windowDuration.Seconds())
}

// ObserveCommit records the time from the admission of a quiet append to its commit.
func (c *shareController) ObserveCommit(latency time.Duration) {
	c.current.commitCount++
	c.current.latencySum += latency
	c.current.maxLatency = max(c.current.maxLatency, latency)
	if lowest := &c.minLatencies[c.intervalCount%baseLatencyIntervals]; *lowest == 0 || latency < *lowest {
		*lowest = latency
	}
}

func (c *shareController) getBaseLatency() (base time.Duration) {
	for _, lowest := range c.minLatencies {
		if lowest != 0 && (base == 0 || lowest < base) {
			base = lowest
		}
	}
	return base
}

// isLatencyHigh reports whether quiet appends have queued in this interval. The maximum catches a kernel
// throttle, which passes most writes at once and stalls the last of each slice.
func (s *intervalSample) isLatencyHigh(base, latencyTarget time.Duration) bool {
	return s.commitCount > 0 && (s.latencySum/time.Duration(s.commitCount)-base > max(latencyTarget/5, base) ||
		s.maxLatency-base > max(latencyTarget*2/5, 2*base))
}

// Update adjusts the share. It is called several times per shareInterval.
func (c *shareController) Update(now, latencyTarget time.Duration, backlog Backlog) {
	elapsed := now - c.intervalStart
	if elapsed < shareInterval {
		return
	}
	sample, previous := &c.current, c.previousBacklog
	c.usualRate += (float64(sample.totalBytes)/elapsed.Seconds() - c.usualRate) / usualRateIntervals
	c.peakRate = max(c.peakRate*peakDecay, float64(sample.peakBytes)/elapsed.Seconds())
	c.protectedPeakRate = max(c.protectedPeakRate*peakDecay, float64(sample.protectedPeakBytes)/elapsed.Seconds())
	// The burst that follows a stall passes within one interval.
	isFlooded, isWindowFull := sample.isPressing(c.share) && c.previous.isPressing(c.share), sample.isWindowFull && c.previous.isWindowFull
	if isFlooded && c.share > restingShare {
		backlog.Pressure = max(backlog.Pressure, backlog.OtherLeaderPressure)
	}
	if sample.isThrottled {
		c.throttledUntilTime = now + recentDuration
	}
	if !sample.isPressing(c.share) && c.share <= restingShare*2 {
		c.usualLatency.observe(sample)
	}
	base := c.getBaseLatency()
	isAlone := sample.totalBytes == sample.peakBytes+sample.lightBytes && !backlog.HasOtherLeader
	pressureLimit := sample.getPressureLimit(sample.isPressing(c.share), isAlone)
	switch {
	case base > 0 && c.share >= restingShare && 2*sample.peakBytes < sample.bulkBytes &&
		float64(sample.bulkBytes) > max(restingShare, 3*c.usualRate)*elapsed.Seconds():
		// A flood that is spread over many groups starts from a low total too.
		c.share = max(minShare, 2*c.protectedPeakRate, restingShare/2*float64(sample.peakBytes)/float64(sample.bulkBytes))
		c.growth = cautiousGrowth
	case isWindowFull && backlog.UncommittedBytes >= previous.UncommittedBytes*9/10:
		c.cutShare(queueCutFactor, minShare)
	case isFlooded && sample.isLatencyHigh(base, latencyTarget) && c.usualLatency.isExceededBy(sample) && c.share > 2*c.protectedPeakRate:
		// Latency is no reason to throttle a further group.
		c.cutShare(queueCutFactor, 2*c.protectedPeakRate)
	case backlog.Pressure > pressureLimit && backlog.Pressure >= previous.Pressure && sample.totalBytes > 0:
		c.cutShare(pressureCutFactor, minShare)
	case isWindowFull, backlog.Pressure > pressureLimit:
	default:
		switch {
		case backlog.Pressure > pressureLimit/2:
			c.growth = min(c.growth, cautiousGrowth)
		case isAlone && sample.commitCount == 0:
			c.growth = unsharedGrowth
		case float64(sample.totalBytes) < elapsed.Seconds()*c.usualRate*recoveryRatio && backlog.UncommittedBytes < minWindowBytes/4:
			c.growth = maxGrowth
		}
		c.share = min(c.share*(1+c.growth), max(restingShare, 2*c.peakRate))
		c.lightShare = min(c.lightShare*(1+c.growth), restingLightShare)
		c.growth = min(c.growth*growthAcceleration, maxGrowth)
	}
	if c.floodWindowBytes = 0; (isFlooded || c.share > restingShare) && base > 0 {
		c.floodWindowBytes = max(minFloodWindowBytes, int(c.share*(base+latencyTarget/4).Seconds()))
	}
	c.intervalCount++
	c.minLatencies[c.intervalCount%baseLatencyIntervals] = 0
	c.previous, c.current, c.intervalStart, c.previousBacklog = c.current, intervalSample{}, now, backlog
}

// isPressing reports whether a group was throttled, or large batches keep arriving after a cut.
func (s *intervalSample) isPressing(share float64) bool {
	return s.isThrottled || share < restingShare && 2*s.bulkBytes > s.totalBytes
}

func (s *intervalSample) getPressureLimit(isPressing, isAlone bool) float64 {
	switch {
	case !isPressing, isAlone:
		return unthrottledPressure
	case 2*s.peakBytes > s.totalBytes, 2*s.bulkBytes > s.totalBytes && s.commitCount > 0:
		return dominantPressure
	}
	return throttledPressure
}

// cutShare cuts from the busiest group's rate, because a share above that has no effect.
func (c *shareController) cutShare(factor, floor float64) {
	c.share = max(minShare, floor, min(c.share, max(c.peakRate, c.share/2))*factor)
	if 2*c.current.lightBytes > c.current.totalBytes {
		c.lightShare = max(minShare, c.lightShare*queueCutFactor)
	}
	c.growth, c.sheddingUntil = minGrowth, c.intervalCount+sheddingIntervals
}
