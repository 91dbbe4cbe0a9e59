package admission

import "time"

// sampleInterval is the time slice of the kernel's disk and processor throttles, so that each sample sees one stall.
const sampleInterval = 100 * time.Millisecond

// drainSample describes the commits of at least one sampleInterval.
type drainSample struct {
	bytes          int
	duration       time.Duration
	bytesPerSecond float64
	// promptBytes is the part of admittedBytes whose senders had no backlog.
	admittedBytes, promptBytes, largestBytes int
	// longestStall is the longest time without a commit while appends were in flight.
	longestStall, longestLoopDelay time.Duration
	commitCount                    int
	lowestLatency, latencySum      time.Duration
}

// drainMeter measures how fast the admitted appends commit.
type drainMeter struct {
	recent    [4]drainSample // newest first
	current   drainSample
	startTime time.Duration
	rate      float64
}

// finishSampleIfDue precedes recordCommit, and reports whether there is a new sample. Since only a commit ends one, a
// stall of any length is in one sample.
func (m *drainMeter) finishSampleIfDue(now time.Duration) bool {
	if now-m.startTime < sampleInterval {
		return false
	}
	m.current.duration = now - m.startTime
	m.current.bytesPerSecond = float64(m.current.bytes) / m.current.duration.Seconds()
	m.recent = [...]drainSample{m.current, m.recent[0], m.recent[1], m.recent[2]}
	m.current, m.startTime, m.rate = drainSample{}, now, m.computeRate()
	return true
}

func (m *drainMeter) recordCommit(size int, latency time.Duration) {
	if m.current.commitCount == 0 || latency < m.current.lowestLatency {
		m.current.lowestLatency = latency
	}
	m.current.commitCount++
	m.current.latencySum += latency
	m.current.bytes += size
}

// getJitter returns how much longer the recent commits took, on average, than the fastest of their sample.
func (m *drainMeter) getJitter() time.Duration {
	var excess time.Duration
	for index := range m.recent {
		sample := &m.recent[index]
		excess += sample.latencySum - time.Duration(sample.commitCount)*sample.lowestLatency
	}
	return excess / time.Duration(len(m.recent)*max(1, m.getCommitCount()))
}

// getCommitCount returns the mean of the recent samples.
func (m *drainMeter) getCommitCount() (count int) {
	for index := range m.recent {
		count += m.recent[index].commitCount
	}
	return count / len(m.recent)
}

// getLargestBytes returns the size of the largest recently admitted append.
func (m *drainMeter) getLargestBytes() int {
	return max(m.current.largestBytes, m.recent[0].largestBytes, m.recent[1].largestBytes)
}

func (m *drainMeter) recordLoopDelay(delay time.Duration) {
	m.current.longestLoopDelay = max(m.current.longestLoopDelay, delay)
}

func (m *drainMeter) recordAdmission(size int, isBacklog bool) {
	m.current.admittedBytes += size
	m.current.largestBytes = max(m.current.largestBytes, size)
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
func (m *drainMeter) getRate() float64 { return m.rate }

// computeRate implements getRate. Commits that take about as long as a sample come in bursts, whose rate is no capacity.
// Their samples are therefore weighted by duration, or the window and its bursts would enlarge each other.
func (m *drainMeter) computeRate() float64 {
	var sum, squareSum, bytes float64
	var duration time.Duration
	isBursty := true
	for index := range m.recent {
		sample := &m.recent[index]
		sum += sample.bytesPerSecond
		squareSum += float64(sample.bytesPerSecond * sample.bytesPerSecond) // the conversion forbids a fused operation
		bytes, duration = bytes+float64(sample.bytes), duration+sample.duration
		isBursty = isBursty && sample.latencySum > time.Duration(sample.commitCount)*sampleInterval/2
	}
	if isBursty {
		return bytes / duration.Seconds()
	}
	return squareSum / max(sum, 1)
}

// getStartupBytes lets the window of a load that outgrows the recent samples grow by half with each round trip.
func (m *drainMeter) getStartupBytes() int {
	return max(0, m.current.bytes/2-int(m.getPeakRate()*max(sampleInterval, m.current.lowestLatency).Seconds()))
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
	var loopDelay time.Duration
	for index := range m.recent {
		loopDelay = max(loopDelay, m.recent[index].longestLoopDelay)
	}
	// A process that waits for a processor stalls at any rate. A tick sees half of such a wait, on average.
	return max(0, stall-2*loopDelay)
}

// getLoopDelay returns the mean of the recent samples' longest loop delays.
func (m *drainMeter) getLoopDelay() (delay time.Duration) {
	for index := range m.recent {
		delay += m.recent[index].longestLoopDelay / time.Duration(len(m.recent))
	}
	return delay
}

// isLoadSteady reports that the rate has not risen by half since the oldest sample.
func (m *drainMeter) isLoadSteady(now time.Duration) bool {
	admissionRate := float64(m.current.admittedBytes) / max(now-m.startTime, sampleInterval).Seconds()
	return max(admissionRate, m.getPeakRate()) < 1.5*m.recent[len(m.recent)-1].bytesPerSecond
}
