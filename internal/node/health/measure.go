package health

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

const (
	// A WAL write counts as stalled after stallTimeout, plus the time that its size takes on a very slow disk.
	stallTimeout           = time.Second
	slowDiskBytesPerSecond = 4 << 20
	// hangTimeout is the age of a stalled write that no load explains.
	hangTimeout = 5 * time.Second
	// maxQueueingTime bounds the time that does not count because the disk completed other work.
	maxQueueingTime = 10 * time.Second
	// stuckFlushTimeout is how long the WAL may stay at its bound without a segment write before the disk
	// counts as failed. A disk that is only slow must not force a leader change.
	stuckFlushTimeout = 5 * time.Second
	// rateInterval is how often the groups' byte rates are sampled.
	rateInterval = 500 * time.Millisecond
	// recentBootAge is how long a start counts toward a crash loop.
	recentBootAge = 5 * time.Minute

	// ProblemDiskFull is the result of GetDiskProblem for a lack of space.
	ProblemDiskFull = "disk is full"
	// ProblemWriteStalled is its result for a WAL write that has exceeded stallTimeout.
	ProblemWriteStalled = "WAL write stalled for more than 1s"
)

// ProblemReadStalled is the result of GetDiskProblem for a job that has exceeded iosched.HungReadTimeout.
var ProblemReadStalled = "a segment write or a read has stalled for more than " + iosched.HungReadTimeout.String()

// StartElectionBackoff bars a node from leading until it has been in step for a while, unless it is bootstrapping
// its cluster.
func (m *Monitor) StartElectionBackoff() {
	isInitialNode := m.Directory.GetBoot().Number == 1 &&
		slices.Contains(m.Directory.GetIdentity().Seeds, m.Directory.DescribeSelf())
	if m.Directory.GetCluster() == 0 || isInitialNode {
		return
	}
	recentCount := 0
	for _, earlier := range m.Directory.GetBoots()[:len(m.Directory.GetBoots())-1] {
		if m.Directory.GetBoot().Time-earlier.Time < int64(recentBootAge.Seconds()) && earlier.Number > 1 {
			recentCount++
		}
	}
	m.monitor.RecordRestart(m.Now(), recentCount)
	m.electionPriority, m.health.IsInElectionBackoff = raft.LowPriority, true
}

// checkDisk records the progress of background I/O, and returns why the disk cannot take appends, and whether it can
// still take votes.
func (m *Monitor) checkDisk() (problem string, canVote bool) {
	usages := m.Scheduler.GetStatus().UsageByClass
	flushedBytes := m.Scheduler.GetTotalStatus().UsageByClass[iosched.Flush].WrittenBytes
	if !m.WAL.IsFull() || m.Disk.IsFull() || flushedBytes != m.flushedBytes {
		m.flushProgressTime, m.flushedBytes = m.Now(), flushedBytes
	}
	if usages != m.usages {
		m.diskProgressTime, m.usages = m.Now(), usages
	}
	switch {
	case vfs.IsOutOfSpace(m.WAL.GetWriteError()):
		return ProblemDiskFull, false
	case m.WAL.GetWriteError() != nil:
		return fmt.Sprintf("WAL write failed: %v", m.WAL.GetWriteError()), false
	case m.WAL.IsWriting() &&
		m.getWriteStallTime() > stallTimeout+m.monitor.GetTimeoutExtension()+time.Duration(m.WAL.GetWritingBytes())*time.Second/
			slowDiskBytesPerSecond:
		return ProblemWriteStalled, false
	case m.Disk.IsFull():
		return ProblemDiskFull, true
	case m.Disk.GetStoreError() != nil:
		return fmt.Sprintf("segment write failed: %v", m.Disk.GetStoreError()), true
	case m.Now()-m.flushProgressTime > stuckFlushTimeout:
		return "segment flush is stuck and the WAL is at its limit", true
	case m.Scheduler.HasHungRead(): // last, because the other problems move leaders sooner
		return ProblemReadStalled, true
	}
	return "", true
}

// getWriteStallTime omits the time for which a WAL write waits behind this node's own background work. Such a write is
// slow, not stalled.
func (m *Monitor) getWriteStallTime() time.Duration {
	return m.Now() - max(m.WAL.GetWriteStart(), min(m.diskProgressTime, m.WAL.GetWriteStart()+maxQueueingTime))
}

// IsDiskHung reports that a WAL write has stalled for hangTimeout.
func (m *Monitor) IsDiskHung() bool {
	return m.WAL.IsWriting() && m.getWriteStallTime() > hangTimeout
}

func (m *Monitor) UpdateHealth(latencyTarget time.Duration) {
	problem, canVote := m.checkDisk()
	if problem != m.diskProblem && problem == "" {
		m.Logger.Info("the disk works again")
	} else if problem != m.diskProblem {
		m.Logger.Error("this node cannot lead", "cause", problem)
	}
	m.diskProblem = problem
	conditions := leadership.Conditions{
		LatencyTarget: latencyTarget, Pressure: max(m.WAL.GetPressure(), m.Flusher.GetFlushPressure(), m.Deferral.GetBacklog()),
		IsFailed: problem != "" || m.isResigning, IsCutOffFromQuorum: m.isCutOffFromQuorum,
	}
	conditions.IsShedding, conditions.UncommittedBytes = m.Load.IsSaturated(), m.Admission.GetUncommittedBytes()
	if m.WAL.IsWriting() {
		conditions.PendingWriteAge = m.Now() - m.WAL.GetWriteStart()
	}
	if m.Now()-m.rateTime >= rateInterval {
		m.rateTime, m.isCutOffFromQuorum = m.Now(), m.checkCutOffFromQuorum()
		m.Groups.SampleRates()
	}
	idle := m.Groups.GetIdleTotals()
	conditions.LeaderCount, conditions.LeaderByteRate = idle.LeaderCount, idle.LeaderByteRate
	for _, g := range m.Groups.ListActiveGroups() {
		if g.LedTerm != 0 {
			conditions.LeaderCount++
			conditions.LeaderByteRate += int64(g.ByteRate.PerSecond)
		}
		conditions.IsCatchingUp = conditions.IsCatchingUp || (len(g.GetGaps()) > 0 && g.IsVoter())
	}
	m.judgeOutcome()
	old := m.health
	m.health = m.monitor.UpdateHealth(m.Now(), conditions)
	if m.health.IsOverloaded != old.IsOverloaded || m.health.IsShedding != old.IsShedding {
		m.Logger.Warn("overload state changed", "is_overloaded", m.health.IsOverloaded, "health", m.health.String(),
			"share_bytes_per_second", m.Admission.GetShare())
	}
	if m.health.IsUnfit() != old.IsUnfit() {
		m.Logger.Warn("fitness to lead changed", "is_unfit", m.health.IsUnfit(), "health", m.health.String())
	}
	switch {
	case !canVote || m.isResigning:
		m.electionPriority = raft.Ineligible
	case m.health.IsFailed:
		m.electionPriority = raft.FailedDiskPriority
	case m.health.IsOverloaded || m.health.IsUnfit():
		m.electionPriority = raft.UnfitPriority
	case m.health.IsInElectionBackoff || m.IsDrained(m.Config.ID):
		m.electionPriority = raft.LowPriority
	default:
		m.electionPriority = raft.NormalPriority
	}
}

// checkCutOffFromQuorum needs the idle replicas only while a peer is down.
func (m *Monitor) checkCutOffFromQuorum() bool {
	groups := m.Groups.ListActiveGroups()
	if slices.ContainsFunc(m.Peers.ListSharingPeers(), func(p *peers.Peer) bool { return !p.Link.IsAlive }) {
		groups = m.Groups.ListGroups()
	}
	return slices.ContainsFunc(groups, (*group.Group).IsCutOffFromQuorum)
}

// judgeOutcome compares this node's misses with those of its peers, once per leadership.MissInterval.
func (m *Monitor) judgeOutcome() {
	if m.Now()/leadership.MissInterval == m.outcomeTime/leadership.MissInterval {
		return
	}
	m.outcomeTime = m.Now()
	m.Peers.ExchangeMissShares(func(outcomes []leadership.PeerOutcome) (leadership.MissShare, bool) {
		return m.monitor.JudgeOutcome(m.Now(), outcomes)
	})
}

// ObserveLoopDelay takes the lateness of a tick. Ticks can be on time while the clients' sockets wait to be read.
func (m *Monitor) ObserveLoopDelay(lateness time.Duration) {
	m.monitor.ObserveLoopDelay(lateness)
	m.monitor.ObserveLoopWait(m.Now(), max(lateness, m.Loop.GetInputDelay()), m.Metadata.GetCatalog().Settings.LatencyTarget)
}

func (m *Monitor) ObserveDiskDelay(duration time.Duration) {
	m.monitor.ObserveDiskDelay(duration)
	m.health.Delay = m.monitor.GetDelay() // the first heartbeats follow the first write, before the next UpdateHealth
}

// GetTimeoutExtension returns how much longer timeouts are because the processors are starved.
func (m *Monitor) GetTimeoutExtension() time.Duration { return m.monitor.GetTimeoutExtension() }

// RecordLeaderFailure starts or extends the election backoff.
func (m *Monitor) RecordLeaderFailure() { m.monitor.RecordFailure(m.Now()) }

// MarkResigning makes the node ineligible for the rest of the process.
func (m *Monitor) MarkResigning() { m.isResigning = true }

func (m *Monitor) IsDrained(id ids.Node) bool {
	registered := m.Metadata.GetCatalog().Nodes[id]
	return registered != nil && registered.State != controller.NodeActive
}
