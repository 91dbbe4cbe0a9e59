// Package leadership decides what a leader admits and when it hands over. Everything here is a function
// of measurements that the node passes in.
package leadership

import (
	"cmp"
	"fmt"
	"math/bits"
	"time"

	"pacelog/internal/wire"
)

const (
	// A node is overloaded once overloadEnterCount of the last 16 samples were slow, until at most
	// overloadExitCount are. A stall of a few hundred milliseconds is therefore never overload.
	sampleInterval     = 100 * time.Millisecond
	overloadEnterCount = 12
	overloadExitCount  = 4
	// A node is busy while busyCount of the last 16 samples were over a lower threshold. The distance
	// between the two thresholds keeps leadership from moving between nodes that are almost equally slow.
	busyCount = 6
	// That threshold is at least serviceTimeFactor times the fastest recent write, so a disk with slow syncs
	// is not busy for that alone. The fastest is forgotten by 1/serviceTimeDecay per sample.
	serviceTimeFactor = 3
	serviceTimeDecay  = 1000
	// slowPressure is the backlog, as a share of its bound, at which a sample is slow.
	slowPressure = 0.6
	// minQueueBytes of uncommitted appends are no queue at any rate.
	minQueueBytes = 128 << 10
	// overloadMemory keeps leadership from moving to the node that recovers first from a common overload.
	overloadMemory = 15 * time.Second
	// A node is much faster than another with 1/delayRatio of its delay or backlog.
	delayRatio = 5
	// maxHeadroomAge bounds Health.HeadroomAge.
	maxHeadroomAge = time.Minute

	// Timeouts grow by starvedDelayFactor times the part of the loop's delay that is over minStarvedDelay. Each
	// timer forgets 1/loopDelayDecay of that delay, so a single pause extends them for about two seconds.
	minStarvedDelay     = 25 * time.Millisecond
	starvedDelayFactor  = 12
	maxTimeoutExtension = 4 * time.Second
	loopDelayDecay      = 16
)

// Health is what a node tells its peers about its fitness to lead.
type Health struct {
	// IsFailed means that the node must not lead: its disk is failed, stalled or full, or it is stopping.
	IsFailed bool
	// IsOverloaded means that its disk or processor has been too slow for over a second.
	IsOverloaded bool
	// IsShedding means that admission control has throttled groups for over a second.
	IsShedding bool
	// IsQueueing means that commits have taken longer than the latency target for over a second. The cause
	// may be a saturated link, or only a long one.
	IsQueueing bool
	// WasQueueing means that they did for more than a moment of the last 16 samples.
	WasQueueing bool
	// WasOverloaded means that it was overloaded or shedding within overloadMemory.
	WasOverloaded bool
	// IsInElectionBackoff, which operators see as "quarantined", means that
	// the node is catching up, has not been well for long enough, or reaches too few voters of a group to lead it.
	IsInElectionBackoff bool
	// HeadroomAge is how long the node has been neither busy nor shedding.
	HeadroomAge time.Duration
	// Delay is the recent time that the node's disk and processor add to an append, and at least that of the fastest
	// write since the node started. A node that starts with a slow disk therefore shows it before it has any load.
	Delay time.Duration
	// Pressure is the unflushed backlog as a share of its bound.
	Pressure       float64
	LeaderCount    int
	BytesPerSecond int64 // appended as leader

	// MissShare is MissShare.Total, and OngoingMissShare is MissShare.Ongoing. They have their own message, and are not part of the encoding.
	MissShare, OngoingMissShare float64
	// ClientMissBound is the most appends that packet loss on the node's client links is likely to delay, as a share. It
	// is 0 for a node without producers, and travels with MissShare.
	ClientMissBound float64
	// UnfitShare and UnfitRecentShare are MissShare.Recurring and MissShare.Recent while the node is unfit, and otherwise 0; see
	// judgeOutcome. Only the node itself knows them. Its peers see the election backoff.
	UnfitShare, UnfitRecentShare float64
	// RecentMissTime is the latest evaluation that found a miss within its last two intervals. It is not sent either.
	RecentMissTime time.Duration
}

// IsServing reports whether the node leads groups that take appends.
func (h Health) IsServing() bool { return h.BytesPerSecond >= minGroupWeight }

// IsUnfit reports that the node misses the latency target far more often than its peers would.
func (h Health) IsUnfit() bool { return h.UnfitShare > 0 }

// IsMuchFasterThan reports whether the difference from a slow node is too large to be noise. Backlogs do not
// count: those of equally loaded disks rise and fall at different times, and a transfer removes no write.
func (h Health) IsMuchFasterThan(slow Health) bool {
	return delayRatio*h.Delay < slow.Delay
}

// GetTimeoutExtension returns how much longer than usual its peers should wait for an overloaded node. The load that
// pauses it would pause its successor too.
func (h Health) GetTimeoutExtension() time.Duration {
	if !h.IsOverloaded || !h.IsShedding && !h.WasQueueing {
		return 0
	}
	return min(h.Delay*starvedDelayFactor, maxTimeoutExtension)
}

// Encode appends the health to w.
func (h Health) Encode(w *wire.Writer) {
	w.PutBool(h.IsFailed)
	w.PutBool(h.IsOverloaded)
	w.PutBool(h.IsShedding)
	w.PutBool(h.IsQueueing)
	w.PutBool(h.WasQueueing)
	w.PutBool(h.WasOverloaded)
	w.PutBool(h.IsInElectionBackoff)
	w.PutInt(h.HeadroomAge.Milliseconds())
	w.PutInt(h.Delay.Microseconds())
	w.PutByte(byte(min(h.Pressure, 1) * 100))
	w.PutInt(int64(h.LeaderCount))
	w.PutInt(h.BytesPerSecond)
}

// DecodeHealth reads what Encode wrote.
func DecodeHealth(r *wire.Reader) Health {
	return Health{
		IsFailed: r.GetBool(), IsOverloaded: r.GetBool(), IsShedding: r.GetBool(), IsQueueing: r.GetBool(), WasQueueing: r.GetBool(),
		WasOverloaded: r.GetBool(), IsInElectionBackoff: r.GetBool(), HeadroomAge: time.Duration(r.GetInt()) * time.Millisecond, Delay: time.Duration(r.GetInt()) * time.Microsecond,
		Pressure: float64(r.GetByte()) / 100, LeaderCount: int(r.GetInt()), BytesPerSecond: r.GetInt(),
	}
}

// String gives the measurements behind a decision.
func (h Health) String() string {
	text := fmt.Sprintf("delay %v, backlog %.0f%%, leading %d groups at %d kB/s",
		h.Delay.Round(100*time.Microsecond), h.Pressure*100, h.LeaderCount, h.BytesPerSecond/1000)
	if h.MissShare > maxMissShare {
		text += fmt.Sprintf(", misses the latency target %.0f%% of the time", h.MissShare*100)
	}
	if h.IsQueueing {
		text += ", commits above the latency target"
	}
	if h.IsShedding {
		text += ", shedding load"
	}
	return text
}

// delayMean weights each delay by its length, which is how likely an append is to meet it. A kernel
// throttle stalls one operation in fifty, and a plain mean would hide that.
type delayMean struct{ sum, squareSum float64 }

func (m *delayMean) add(delay time.Duration) {
	m.sum += float64(delay)
	m.squareSum += float64(float64(delay) * float64(delay)) // the conversion forbids a fused operation
}

func (m *delayMean) takeMean() time.Duration {
	mean := m.squareSum / max(m.sum, 1)
	*m = delayMean{}
	return time.Duration(mean)
}

// history holds one bit for each of the last 16 samples, newest lowest.
type history uint16

func (h *history) add(isSet bool) {
	if *h <<= 1; isSet {
		*h |= 1
	}
}

func (h history) countSamples() int { return bits.OnesCount16(uint16(h)) }

// Monitor turns a node's measurements into its Health. The zero value is a node that has always been well.
type Monitor struct {
	ElectionBackoff

	diskDelay, loopDelay           delayMean
	longestLoopDelay               time.Duration // decays with each timer
	sampleTime                     time.Duration
	slow, busy, shedding, queueing history
	delay                          time.Duration
	serviceTime                    time.Duration // of the disk; 0 before the first write
	fastestWriteTime               time.Duration // like serviceTime, but never forgotten
	isOverloaded                   bool
	overloadMemoryEnd              time.Duration
	queueingMemoryEnd              time.Duration
	loopMisses                     MissMeter
	overloadMisses                 MissMeter     // loopMisses, and the slow samples of an overload
	overloadMissEnd                time.Duration // until when judgeOutcome reads overloadMisses
	clientLosses                   clientLossMeter
	outcome                        outcome
	recentMissTime                 time.Duration
	leaderByteRate                 int64
	fullHeadroomTime               time.Duration // when HeadroomAge reaches its bound
}

// ObserveDiskDelay records the duration of a WAL write.
func (m *Monitor) ObserveDiskDelay(delay time.Duration) {
	m.diskDelay.add(delay)
	if m.serviceTime == 0 || delay < m.serviceTime {
		m.serviceTime = delay
	}
	m.fastestWriteTime = min(cmp.Or(m.fastestWriteTime, delay), delay)
}

// GetDelay returns Health.Delay.
func (m *Monitor) GetDelay() time.Duration { return max(m.delay, m.fastestWriteTime) }

// ObserveLoopDelay records how late a timer ran.
func (m *Monitor) ObserveLoopDelay(delay time.Duration) {
	m.loopDelay.add(delay)
	m.longestLoopDelay = max(delay, m.longestLoopDelay-m.longestLoopDelay/loopDelayDecay)
}

// ObserveLoopWait records that a timer ran at now, later than it was due by wait. Requests have waited in the kernel
// meanwhile, which no time that starts at their admission shows.
func (m *Monitor) ObserveLoopWait(now, wait, latencyTarget time.Duration) {
	m.loopMisses.ObserveWait(now, wait, latencyTarget)
	m.overloadMisses.ObserveWait(now, wait, latencyTarget)
}

// GetTimeoutExtension returns how much longer than usual this node should wait for a peer or its own disk. A
// host that starves this process probably starves them too, and a new leader would be no faster.
func (m *Monitor) GetTimeoutExtension() time.Duration {
	return min(max(0, m.longestLoopDelay-minStarvedDelay)*starvedDelayFactor, maxTimeoutExtension)
}

// Conditions is what the node knows at the time of an update.
type Conditions struct {
	LatencyTarget      time.Duration
	PendingWriteAge    time.Duration // of the WAL write in progress
	Pressure           float64
	IsFailed           bool
	IsCatchingUp       bool
	IsShedding         bool
	IsCutOffFromQuorum bool
	LeaderCount        int
	UncommittedBytes   int
	LeaderByteRate     int64
}

// UpdateHealth returns the node's health. It is called several times per sampleInterval.
func (m *Monitor) UpdateHealth(now time.Duration, c Conditions) Health {
	busyDelay := max(c.LatencyTarget*3/10, min(serviceTimeFactor*m.serviceTime, c.LatencyTarget/2))
	if elapsed := now - m.sampleTime; elapsed >= sampleInterval {
		m.sampleTime, m.serviceTime = now, m.serviceTime+m.serviceTime/serviceTimeDecay
		// A pause of the process also lengthens the write that it interrupts, so the two are not added.
		delay := max(m.diskDelay.takeMean(), c.PendingWriteAge, m.loopDelay.takeMean())
		m.delay += (delay - m.delay) / 4
		// A starved process takes fewer samples, so a late one counts for up to three.
		for range min((elapsed+sampleInterval/2)/sampleInterval, 3) {
			m.slow.add(delay > c.LatencyTarget/2 || c.Pressure > slowPressure)
			m.busy.add(delay > busyDelay || c.Pressure > slowPressure/2)
			m.shedding.add(c.IsShedding)
			m.queueing.add(float64(c.UncommittedBytes) > minQueueBytes+float64(c.LeaderByteRate)*c.LatencyTarget.Seconds())
		}
		slowCount := m.slow.countSamples()
		m.isOverloaded = slowCount >= overloadEnterCount || m.isOverloaded && slowCount > overloadExitCount
		if m.isOverloaded && delay > c.LatencyTarget/2 {
			m.overloadMisses.ObserveWait(now, elapsed+getStageLimit(c.LatencyTarget), c.LatencyTarget) // the whole sample
			m.overloadMissEnd = now + 2*sampleInterval
		}
	}
	if m.busy.countSamples() >= busyCount || m.shedding.countSamples() >= overloadExitCount {
		m.fullHeadroomTime = now + maxHeadroomAge
	}
	isShedding := m.shedding.countSamples() >= overloadEnterCount
	if m.isOverloaded || isShedding {
		m.overloadMemoryEnd = now + overloadMemory
	}
	isQueueing := m.queueing.countSamples() >= overloadEnterCount
	if isQueueing {
		m.queueingMemoryEnd = now + overloadMemory
	}
	m.leaderByteRate = c.LeaderByteRate
	var unfitShare MissShare
	if m.outcome.isUnfit {
		unfitShare = m.outcome.share
	}
	if c.IsFailed {
		m.RecordFailure(now)
	}
	if c.IsCatchingUp {
		m.Extend(now)
	}
	headroomAge := maxHeadroomAge - max(0, m.fullHeadroomTime-now)
	if m.delay > busyDelay {
		headroomAge = 0 // for now: it may be a stall, or the start of an overload
	}
	return Health{
		IsFailed: c.IsFailed, IsOverloaded: m.isOverloaded, IsShedding: isShedding, WasOverloaded: now < m.overloadMemoryEnd,
		IsInElectionBackoff: m.IsActive(now) || c.IsCutOffFromQuorum, HeadroomAge: headroomAge,
		IsQueueing: isQueueing, WasQueueing: m.queueing.countSamples() >= overloadExitCount,
		Delay: m.GetDelay(), Pressure: c.Pressure, LeaderCount: c.LeaderCount, BytesPerSecond: c.LeaderByteRate,
		MissShare: m.outcome.share.Total, OngoingMissShare: m.outcome.share.Ongoing, ClientMissBound: m.clientLosses.missBound,
		UnfitShare: unfitShare.Recurring, UnfitRecentShare: unfitShare.Recent, RecentMissTime: m.recentMissTime,
	}
}
