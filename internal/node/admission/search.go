package admission

import "time"

const (
	// phaseDuration is a multiple of sampleInterval, and at least twice the highest latency of the search.
	phaseDuration = 2 * sampleInterval
	// windowAmplitude is the share by which the window is larger in a wide phase, and smaller in a narrow one.
	windowAmplitude = 0.2
	// minGain is the share of throughput that a wide phase must add for the latency to rise. Below it, the latency falls.
	minGain = 0.05
	// searchStep is the relative change of the latency per phase and unit of gain.
	searchStep = 0.5
	// noiseBatchCount times the largest batch is added to a gain's divisor, so that a few large batches decide nothing.
	noiseBatchCount = 16
	// trackingPhaseCount is the time constant with which the latency follows that of unlimited traffic.
	trackingPhaseCount = 8
)

// phaseSample describes the commits of one phase.
type phaseSample struct {
	bytes, largestBytes int
	commitCount         int
	latencySum          time.Duration
	isLimited           bool // an append had to wait
	hasProbe            bool // of the base latency, which lowers the throughput
}

// latencySearch finds the lowest allowed latency that costs no throughput. A measured delay cannot tell: it may be
// the window's own queue, or jitter, batching and other work, which only a larger window hides. So the limits alternate
// between a wide and a narrow phase, and the latency rises while the wide one commits more. Phases follow the wall
// clock, because a leader that widened alone would gain at the cost of those that share its disks.
type latencySearch struct {
	extraLatency      time.Duration // beyond the window's minimum
	phaseNumber       int64
	current, previous phaseSample
}

// getSign returns 1 in a wide phase and -1 in a narrow one.
func (s *latencySearch) getSign() float64 { return float64(s.phaseNumber&1*2 - 1) }

// finishPhaseIfDue keeps the latency between minLatency and maxLatency.
func (s *latencySearch) finishPhaseIfDue(wallTime time.Time, minLatency, maxLatency time.Duration) {
	phaseNumber := wallTime.UnixNano() / int64(phaseDuration)
	if phaseNumber == s.phaseNumber {
		return
	}
	latency := minLatency + s.extraLatency
	switch {
	case s.current.hasProbe || s.previous.hasProbe:
	case s.current.isLimited || s.previous.isLimited:
		latency += time.Duration(searchStep * (s.getGain() - minGain) * float64(latency))
	default:
		// A backlog then starts with the window that the load before it needed.
		meanLatency := s.current.latencySum / time.Duration(max(1, s.current.commitCount))
		latency += (min(meanLatency, maxLatency) - latency) / trackingPhaseCount
	}
	s.extraLatency = max(0, min(latency, maxLatency)-minLatency)
	s.phaseNumber, s.previous, s.current = phaseNumber, s.current, phaseSample{}
}

// getGain returns how much more the wide one of the last two phases committed, as a share of their mean.
func (s *latencySearch) getGain() float64 {
	noiseBytes := noiseBatchCount * max(1, s.current.largestBytes, s.previous.largestBytes)
	change := float64(s.current.bytes-s.previous.bytes) / float64((s.current.bytes+s.previous.bytes)/2+noiseBytes)
	return max(-2*windowAmplitude, min(s.getSign()*change, 2*windowAmplitude))
}

func (s *latencySearch) recordCommit(size int, latency time.Duration) {
	s.current.bytes += size
	s.current.largestBytes = max(s.current.largestBytes, size)
	s.current.commitCount++
	s.current.latencySum += latency
}
