package admission

import "time"

// sampleInterval is the time slice of the kernel's disk and processor throttles, so that each sample sees one stall.
const sampleInterval = 100 * time.Millisecond

// drainSample describes the commits of at least one sampleInterval.
type drainSample struct {
	bytes, largestBytes int
	// promptBytes is the part of admittedBytes whose senders had no backlog.
	admittedBytes, promptBytes int
	bytesPerSecond             float64
	// longestStall is the longest delay of the event loop, or time without a commit while appends were in flight.
	longestStall time.Duration
}

// drainMeter measures how fast the admitted appends commit.
type drainMeter struct {
	recent    [4]drainSample // newest first; they span both phases of the latency search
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
	m.recent = [...]drainSample{m.current, m.recent[0], m.recent[1], m.recent[2]}
	m.current, m.startTime = drainSample{}, now
	return true
}

func (m *drainMeter) recordCommit(size int) {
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
func (m *drainMeter) getRate() float64 {
	var sum, squareSum float64
	for index := range m.recent {
		rate := m.recent[index].bytesPerSecond
		sum += rate
		squareSum += float64(rate * rate) // the conversion forbids a fused operation
	}
	return squareSum / max(sum, 1)
}

// getStartupBytes lets the window of a load that outgrows the recent samples grow by half with each round trip.
func (m *drainMeter) getStartupBytes() int {
	return max(0, m.current.bytes/2-int(m.getPeakRate()*sampleInterval.Seconds()))
}

func (m *drainMeter) getPeakRate() float64 {
	return max(m.recent[0].bytesPerSecond, m.recent[1].bytesPerSecond, m.recent[2].bytesPerSecond)
}

// getRecurringStall returns the stall that each of the last sampleCount samples had. A throttle misses no time slice.
func (m *drainMeter) getRecurringStall(sampleCount int) time.Duration {
	stall := m.recent[0].longestStall
	for index := range sampleCount {
		stall = min(stall, m.recent[index].longestStall)
	}
	return stall
}

func (m *drainMeter) forgetStalls() {
	for index := range m.recent {
		m.recent[index].longestStall = 0
	}
}
