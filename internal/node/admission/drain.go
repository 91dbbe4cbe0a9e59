package admission

import "time"

// sampleInterval is the time slice of the kernel's disk and processor throttles, so that each sample sees one stall.
const sampleInterval = 100 * time.Millisecond

// startupGain takes the bytes of a new load for a quarter of a sample.
const startupGain = 4

// drainSample describes the commits of at least one sampleInterval.
type drainSample struct {
	bytes, largestBytes int
	// promptBytes is the part of admittedBytes whose senders had no backlog.
	admittedBytes, promptBytes int
	bytesPerSecond             float64
	// longestStall is the longest delay of the event loop, or time without a commit while appends were in flight.
	longestStall                  time.Duration
	lowestLatency, highestLatency time.Duration
}

// drainMeter measures how fast the admitted appends commit.
type drainMeter struct {
	recent    [3]drainSample // newest first
	current   drainSample
	startTime time.Duration
}

// finishSampleIfDue precedes recordCommit, and reports whether there is a new sample. Since only a commit ends one, a
// stall of any length is in one sample.
func (m *drainMeter) finishSampleIfDue(now time.Duration) bool {
	if now-m.startTime < sampleInterval {
		return false
	}
	m.current.bytesPerSecond = float64(m.current.bytes) / (now - m.startTime).Seconds()
	m.recent = [...]drainSample{m.current, m.recent[0], m.recent[1]}
	m.current, m.startTime = drainSample{}, now
	return true
}

func (m *drainMeter) recordCommit(size int, latency time.Duration) {
	if m.current.bytes == 0 || latency < m.current.lowestLatency {
		m.current.lowestLatency = latency
	}
	m.current.highestLatency = max(m.current.highestLatency, latency)
	m.current.bytes += size
	m.current.largestBytes = max(m.current.largestBytes, size)
}

func (m *drainMeter) recordAdmission(size int, isBacklog bool) {
	m.current.admittedBytes += size
	if !isBacklog {
		m.current.promptBytes += size
	}
}

// getPromptShare returns the share of the recently admitted bytes whose senders had no backlog.
func (m *drainMeter) getPromptShare() float64 {
	admittedBytes, promptBytes := m.current.admittedBytes, m.current.promptBytes
	for index := range m.recent {
		admittedBytes += m.recent[index].admittedBytes
		promptBytes += m.recent[index].promptBytes
	}
	return float64(promptBytes+1) / float64(admittedBytes+1)
}

func (m *drainMeter) recordStall(duration time.Duration) {
	m.current.longestStall = max(m.current.longestStall, duration)
}

// getRate returns the mean of the recent bytes per second, weighted by themselves so that idle samples do not count.
// A load that outgrows them raises it within its first sample.
func (m *drainMeter) getRate() float64 {
	var sum, squareSum float64
	for index := range m.recent {
		rate := m.recent[index].bytesPerSecond
		sum += rate
		squareSum += float64(rate * rate) // the conversion forbids a fused operation
	}
	excess := max(0, float64(m.current.bytes)/sampleInterval.Seconds()-2*m.getPeakRate())
	return squareSum/max(sum, 1) + float64(startupGain*excess)
}

func (m *drainMeter) getPeakRate() float64 {
	return max(m.recent[0].bytesPerSecond, m.recent[1].bytesPerSecond, m.recent[2].bytesPerSecond)
}

// getStall returns the last sample's stall. Traffic without a backlog is blamed only for one that the sample before had too.
func (m *drainMeter) getStall() time.Duration {
	rise := max(0, m.recent[0].longestStall-m.recent[1].longestStall)
	return m.recent[0].longestStall - time.Duration(m.getPromptShare()*float64(rise))
}

// getSteadyLatency returns the lowest latency of the recent samples if the highest is at most a quarter more, or else 0.
func (m *drainMeter) getSteadyLatency() time.Duration {
	lowest := min(m.recent[0].lowestLatency, m.recent[1].lowestLatency)
	if max(m.recent[0].highestLatency, m.recent[1].highestLatency) > lowest+lowest/4 {
		return 0
	}
	return lowest
}
