package admission

import (
	"math/rand/v2"
	"slices"
	"time"

	"pacelog/internal/load"
	"pacelog/internal/loop/looptest"
)

// hardware describes the path from admission to commit.
type hardware struct {
	bytesPerSecond float64
	// isThrottled serves the bytes of each 100 ms at once and then stalls, as a block I/O cgroup does.
	isThrottled bool
	// Otherwise an append needs turnCount turns of a loop, each of which takes turnOverhead beyond its bytes.
	turnCount    int
	turnOverhead time.Duration
	hasOneCore   bool
	// The round trip follows, with exponential jitter of the given mean.
	roundTrip, jitter time.Duration
	// meanStall is the mean length of pauses that begin ten times a second, whatever the load.
	meanStall time.Duration
	// periodicStall is the length of one in every 100 ms.
	periodicStall time.Duration
}

type modelLeader struct {
	window
	clockOffset time.Duration
	queuedBytes float64
}

type modelAppend struct {
	leader        *modelLeader
	admissionTime time.Duration
	turnCount     int
}

// model is leaders that share one pipeline, in virtual time.
type model struct {
	hardware
	looptest.Scheduler
	random     *rand.Rand
	leaders    []*modelLeader
	batchBytes int
	// offeredRate is the bytes per second of all clients.
	offeredRate float64

	pending                []modelAppend
	isBusy                 bool
	stallEnd, deliveryTime time.Duration
	sliceEnd               time.Duration
	sliceBytes             float64
	latencies              []time.Duration
}

const modelTick = time.Millisecond

// newModel offers five times the capacity.
func newModel(h hardware, leaderCount, batchBytes int) *model {
	m := &model{hardware: h, random: rand.New(rand.NewPCG(1, 2)), batchBytes: batchBytes, offeredRate: 5 * h.bytesPerSecond}
	m.sliceEnd = sampleInterval / 3
	for index := range leaderCount {
		leader := &modelLeader{window: newWindow(), clockOffset: time.Duration(index) * time.Millisecond}
		leader.budget = load.DivideTarget(50 * time.Millisecond)
		leader.device.BytesPerSecond = h.bytesPerSecond
		if h.hasOneCore {
			leader.usage.idleCores = 0
		}
		m.leaders = append(m.leaders, leader)
	}
	m.After(0, m.runTick)
	return m
}

func (m *model) drawDuration(mean time.Duration) time.Duration {
	return time.Duration(m.random.ExpFloat64() * float64(mean))
}

func (m *model) runTick() {
	m.After(modelTick, m.runTick)
	if m.random.Int64N(int64(sampleInterval/modelTick)) == 0 {
		m.stallEnd = max(m.stallEnd, m.Now()+m.drawDuration(m.meanStall))
	}
	if m.Now()%sampleInterval == 0 {
		m.stallEnd = max(m.stallEnd, m.Now()+m.periodicStall)
	}
	for _, leader := range m.leaders {
		leader.queuedBytes += m.offeredRate * modelTick.Seconds() / float64(len(m.leaders))
		m.admitAppends(leader)
	}
	m.startTurn()
}

// getQueueDelay returns the age of the leader's oldest waiting append.
func (m *model) getQueueDelay(leader *modelLeader) time.Duration {
	return time.Duration(leader.queuedBytes * float64(len(m.leaders)) / m.offeredRate * float64(time.Second))
}

func (m *model) admitAppends(leader *modelLeader) {
	for size := m.batchBytes; leader.queuedBytes >= float64(size); leader.queuedBytes -= float64(size) {
		delay := m.getQueueDelay(leader)
		leader.base.startProbeIfDue(m.Now(), looptest.WallOrigin.Add(m.Now()+leader.clockOffset), delay > 2*modelTick, leader.allowance)
		if hasRoom, _ := leader.requestRoom(m.Now(), size); !hasRoom {
			return
		}
		leader.pacer.spendTokens(size)
		leader.drain.recordAdmission(size, delay > leader.budget.Queue)
		leader.addBytes(m.Now(), size)
		m.pending = append(m.pending, modelAppend{leader: leader, admissionTime: m.Now()})
	}
}

// takeTurn removes the appends of the next turn, and returns its duration.
func (m *model) takeTurn() (appends []modelAppend, duration time.Duration) {
	if !m.isThrottled {
		appends, m.pending = m.pending, nil
		seconds := float64(len(appends)*m.batchBytes) / m.bytesPerSecond / float64(max(1, m.turnCount))
		return appends, m.turnOverhead + time.Duration(seconds*float64(time.Second))
	}
	for ; m.sliceEnd <= m.Now(); m.sliceEnd += sampleInterval {
		m.sliceBytes = max(0, m.sliceBytes-m.bytesPerSecond*sampleInterval.Seconds())
	}
	for len(m.pending) > 0 && m.sliceBytes < m.bytesPerSecond*sampleInterval.Seconds() {
		appends, m.pending = append(appends, m.pending[0]), m.pending[1:]
		m.sliceBytes += float64(m.batchBytes)
	}
	return appends, modelTick
}

func (m *model) startTurn() {
	if m.isBusy || len(m.pending) == 0 {
		return
	}
	appends, duration := m.takeTurn()
	for _, leader := range m.leaders {
		if m.turnCount > 0 {
			leader.drain.recordLoopDelay(duration / 2)
		}
	}
	m.isBusy = true
	m.After(duration, func() {
		var finished []modelAppend
		for _, a := range appends {
			if a.turnCount++; a.turnCount < m.turnCount {
				m.pending = append(m.pending, a)
			} else {
				finished = append(finished, a)
			}
		}
		m.deliveryTime = max(m.deliveryTime, m.stallEnd, m.Now()+m.roundTrip+m.drawDuration(m.jitter))
		m.After(m.deliveryTime-m.Now(), func() { m.commitAppends(finished) })
		m.isBusy = false
		m.startTurn()
	})
}

func (m *model) commitAppends(appends []modelAppend) {
	for _, a := range appends {
		latency := m.Now() - a.admissionTime
		m.latencies = append(m.latencies, latency)
		a.leader.recordCommit(m.Now(), m.batchBytes, latency)
		a.leader.addBytes(m.Now(), -m.batchBytes)
	}
	for _, leader := range m.leaders {
		m.admitAppends(leader)
	}
	m.startTurn()
}

// measure runs for duration, and returns the committed bytes per second and the p99 from admission to commit, which is
// the latency of a quiet group.
func (m *model) measure(duration time.Duration) (rate float64, p99 time.Duration) {
	m.latencies = m.latencies[:0]
	m.RunFor(duration)
	slices.Sort(m.latencies)
	return float64(len(m.latencies)*m.batchBytes) / duration.Seconds(), m.latencies[len(m.latencies)*99/100]
}
