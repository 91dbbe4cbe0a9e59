// Package leadership decides what a leader admits and when it hands over. Everything here is a function
// of measurements that the node passes in.
package leadership

import (
	"fmt"
	"math/bits"
	"time"

	"pacelog/internal/wire"
)

const (
	// MinLeaderAge is how long after a group's previous leader change a voluntary transfer must wait.
	MinLeaderAge = time.Minute
	// minQuarantine is how long a node must be well after a failure or a restart before it is given
	// leadership. It doubles with each failure that follows within failureMemory, up to maxQuarantine.
	minQuarantine = time.Minute
	maxQuarantine = 16 * time.Minute
	failureMemory = 10 * time.Minute

	// A node is overloaded once overloadEnterCount of the last sampleCount samples were slow, until at
	// most overloadExitCount are. A stall of a few hundred milliseconds is therefore never overload.
	sampleInterval     = 100 * time.Millisecond
	sampleCount        = 16
	overloadEnterCount = 12
	overloadExitCount  = 4
	// slowPressure is the backlog, as a share of its bound, at which a sample is slow.
	slowPressure = 0.75
)

// Health is what a node tells its peers about its fitness to lead.
type Health struct {
	// IsFailed means that the node must not lead: its disk is failed, stalled or full, or it is stopping.
	IsFailed     bool
	IsOverloaded bool
	// IsQuarantined means that the node is catching up, or has not been well for long enough.
	IsQuarantined bool
	// Delay is the recent time that the node's disk and processor add to an append.
	Delay time.Duration
	// Pressure is the unflushed backlog as a share of its bound.
	Pressure       float64
	LeaderCount    int
	BytesPerSecond int64 // appended as leader
}

// Encode appends the health to w.
func (h Health) Encode(w *wire.Writer) {
	w.PutBool(h.IsFailed)
	w.PutBool(h.IsOverloaded)
	w.PutBool(h.IsQuarantined)
	w.PutInt(h.Delay.Microseconds())
	w.PutByte(byte(min(h.Pressure, 1) * 100))
	w.PutInt(int64(h.LeaderCount))
	w.PutInt(h.BytesPerSecond)
}

// DecodeHealth reads what Encode wrote.
func DecodeHealth(r *wire.Reader) Health {
	return Health{
		IsFailed: r.GetBool(), IsOverloaded: r.GetBool(), IsQuarantined: r.GetBool(), Delay: time.Duration(r.GetInt()) * time.Microsecond,
		Pressure: float64(r.GetByte()) / 100, LeaderCount: int(r.GetInt()), BytesPerSecond: r.GetInt(),
	}
}

// String gives the measurements behind a decision.
func (h Health) String() string {
	return fmt.Sprintf("delay %v, backlog %.0f%%, leading %d groups at %d kB/s",
		h.Delay.Round(100*time.Microsecond), h.Pressure*100, h.LeaderCount, h.BytesPerSecond/1000)
}

// Monitor turns a node's measurements into its Health.
type Monitor struct {
	diskDelay, loopDelay average
	sampleTime           time.Duration
	slowSamples          uint16 // one bit per sample, newest lowest
	delay                time.Duration
	isOverloaded         bool

	quarantine      time.Duration
	quarantineEnd   time.Duration
	lastFailureTime time.Duration
}

type average struct {
	sum   time.Duration
	count int
}

func (a *average) add(value time.Duration) { a.sum, a.count = a.sum+value, a.count+1 }

func (a *average) take() time.Duration {
	mean := a.sum / time.Duration(max(a.count, 1))
	*a = average{}
	return mean
}

// ObserveDiskDelay records the duration of a WAL write.
func (m *Monitor) ObserveDiskDelay(delay time.Duration) { m.diskDelay.add(delay) }

// ObserveLoopDelay records how late a timer ran.
func (m *Monitor) ObserveLoopDelay(delay time.Duration) { m.loopDelay.add(delay) }

// RecordFailure starts a quarantine. Failures during one outage count once.
func (m *Monitor) RecordFailure(now time.Duration) {
	switch sinceFailure := now - m.lastFailureTime; {
	case m.quarantine == 0 || sinceFailure > failureMemory+m.quarantine:
		m.quarantine = minQuarantine
	case sinceFailure > 5*time.Second:
		m.quarantine = min(2*m.quarantine, maxQuarantine)
	}
	m.lastFailureTime, m.quarantineEnd = now, now+m.quarantine
}

// RecordRestart starts the quarantine of a process that was started recentBootCount times shortly before.
func (m *Monitor) RecordRestart(now time.Duration, recentBootCount int) {
	m.quarantine = min(minQuarantine<<min(max(recentBootCount-1, 0), 8), maxQuarantine)
	m.lastFailureTime, m.quarantineEnd = now, now+m.quarantine
}

// Conditions is what the node knows at the time of an update.
type Conditions struct {
	LatencyTarget   time.Duration
	PendingWriteAge time.Duration // of the WAL write in progress
	Pressure        float64
	IsFailed        bool
	IsCatchingUp    bool
	LeaderCount     int
	LeaderByteRate  int64
}

// Update returns the node's health. It is called several times per sampleInterval.
func (m *Monitor) Update(now time.Duration, c Conditions) Health {
	if elapsed := now - m.sampleTime; elapsed >= sampleInterval {
		m.sampleTime = now
		delay := max(m.diskDelay.take(), c.PendingWriteAge) + m.loopDelay.take()
		m.delay += (delay - m.delay) / 4
		// A starved process takes fewer samples, so a late one counts for up to three.
		for range min(elapsed/sampleInterval, 3) {
			if m.slowSamples <<= 1; delay > c.LatencyTarget/2 || c.Pressure > slowPressure {
				m.slowSamples |= 1
			}
		}
		slowCount := bits.OnesCount16(m.slowSamples & (1<<sampleCount - 1))
		m.isOverloaded = slowCount >= overloadEnterCount || m.isOverloaded && slowCount > overloadExitCount
	}
	if c.IsFailed || m.isOverloaded {
		m.RecordFailure(now)
	}
	if c.IsCatchingUp && now < m.quarantineEnd {
		m.quarantineEnd = now + m.quarantine
	}
	return Health{
		IsFailed: c.IsFailed, IsOverloaded: m.isOverloaded, IsQuarantined: now < m.quarantineEnd,
		Delay: m.delay, Pressure: c.Pressure, LeaderCount: c.LeaderCount, BytesPerSecond: c.LeaderByteRate,
	}
}
