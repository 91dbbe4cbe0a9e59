package node

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

// Add increases t by other.
func (t *Traffic) Add(other Traffic) {
	t.RecordCount += other.RecordCount
	t.Bytes += other.Bytes
}

func (c *Counters) observeAppend(appended Traffic, latency time.Duration) {
	c.AppendCount++
	c.RecordCount += appended.RecordCount
	c.AppendBytes += appended.Bytes
	c.AppendLatencySum += latency
	c.AppendLatency[sort.Search(len(LatencyBounds), func(i int) bool { return latency <= LatencyBounds[i] })]++
}

// GetReport describes this node, and the replicas for which includeReplica, if not nil, returns true.
func (n *Node) GetReport(includeReplica func(ids.Group) bool, done func(*Report)) {
	n.loop.Post(func() { done(n.buildReport(includeReplica)) })
}

func (n *Node) buildReport(includeReplica func(ids.Group) bool) *Report {
	health := n.leading.health
	report := &Report{
		ID: n.config.ID, Rack: n.config.Rack, Version: n.config.Version, ClusterVersion: n.GetClusterVersion(),
		Cluster: n.identity.Cluster, Incarnation: n.identity.Incarnation,
		Uptime: n.now() - n.startTime, ReplicaCount: len(n.groupList), IsOverloaded: health.IsOverloaded || health.IsShedding,
		IsQuarantined: health.IsQuarantined, Health: health.String(), ShareBytesPerSecond: n.leading.admission.GetShare(),
		DiskFreeBytes: n.disk.freeBytes, DiskTotalBytes: n.disk.totalBytes, DiskGrowthRate: n.disk.growth.getRate(n.disk.freeBytes),
		WALBytes: n.wal.getLiveBytes(), Counters: n.counters, CatchUp: n.backfill.GetStatus(), Disk: n.scheduler.GetStatus(),
		IsProducerMemoryFull: n.isProducerMemoryFull(),
	}
	report.Counters.LeaderChanges, report.Counters.HeldTransfers = maps.Clone(n.counters.LeaderChanges), maps.Clone(n.counters.HeldTransfers)
	unconfirmedCount := 0
	for _, g := range n.groupList {
		if g.ledTerm != 0 {
			report.LeaderCount++
		}
		report.MaxUncompactedBytes = max(report.MaxUncompactedBytes, g.GetCoverage().UncompactedBytes)
		// Most nodes are learners of the metadata group for good, which no quorum waits for.
		isMetadataLearner := g.id == ids.MetadataGroup && g.placement != nil && !slices.Contains(g.placement.Voters, n.config.ID)
		if g.IsInQuorum() || isMetadataLearner {
			report.QuorumCount++
		}
		if (!g.isConfirmed || g.isUnconfirmedCopy()) && !g.isDiverged {
			unconfirmedCount++
		} else if g.isConfirmed && g.IsInStep() {
			report.InStepCount++
		}
		if includeReplica != nil && includeReplica(g.id) {
			report.Replicas = append(report.Replicas, g.buildReport())
		}
	}
	report.NotReadyReason = n.findReadinessObstacle()
	report.IsReady = report.NotReadyReason == ""
	if n.leading.diskProblem != "" {
		report.Problems = append(report.Problems, n.leading.diskProblem)
	}
	if report.IsOverloaded {
		report.Problems = append(report.Problems, "overloaded: "+health.String())
	}
	report.AppendFailures = n.appendMonitor.ListFailures(n.now(), n.describeAppendFailure)
	report.Problems = append(report.Problems, n.indirect.describeBrokenLinks(n.now())...)
	report.Problems = append(report.Problems, n.describeDivergence()...)
	report.Problems = append(report.Problems, n.describeUnfillableGaps()...)
	report.Problems = append(report.Problems, n.describeLostProducers()...)
	for _, p := range n.peerList {
		if p.link.IsAlive {
			continue
		}
		if mismatch := n.network.GetMismatch(p.id); mismatch != nil {
			report.Problems = append(report.Problems, fmt.Sprintf("at the address of node %d: %v", p.id, mismatch))
		}
	}
	if unconfirmedCount > 0 && report.Uptime > time.Second {
		report.Problems = append(report.Problems, n.describeUnconfirmed(unconfirmedCount))
	}
	return report
}

func (g *group) buildReport() ReplicaReport {
	state, coverage := g.GetState(), g.GetCoverage()
	report := ReplicaReport{
		Group: g.id, Role: "follower", Leader: g.GetLeader(), Position: g.getPosition(g.ledTerm != 0),
		LastIndex: g.GetLastIndex(), LastTerm: g.GetLastTerm(), CommitIndex: g.GetCommitIndex(), CommitOffset: state.NextOffset,
		Digest: state.Digest, CompactedThrough: coverage.CompactedThrough, PurgePoint: state.PurgePoint, PurgedThrough: coverage.PurgedThrough,
		IsInStep: g.IsInStep(), Gaps: g.GetGaps(), CatchUp: g.node.backfill.GetProgress(g.id),
		StoredBytes: coverage.StoredBytes, RawBytes: coverage.RawBytes + int64(g.GetUnflushedBytes()), UncompactedBytes: coverage.UncompactedBytes,
		ProducerCount: g.GetProducerCount(), BytesPerSecond: g.byteRate.perSecond, HeldTransfer: g.heldTransfer,
		RecordsPerSecond: g.recordRate.perSecond, Acknowledged: g.acknowledged,
		ProducerStoreBytes: g.GetProducerStore().GetStatus().StoredBytes, HasProducerGap: g.GetProducerStore().HasGaps(),
	}
	report.IsChanging = g.GetMembership().IsJoint() || g.GetCommittedMembership().IsJoint()
	wholeStart := max(state.LogStart, state.CompactionPoint)
	if g.store != nil {
		report.WholeHistoryTime = g.store.EstimateAppendTime(wholeStart)
	}
	if report.WholeHistoryTime == 0 {
		report.WholeHistoryTime = g.GetRecentAppendTime(wholeStart)
	}
	for _, member := range g.GetMembership().Members {
		report.Members = append(report.Members, MemberReport{Node: member.Node, Incarnation: member.Incarnation, IsVoter: member.CanVote()})
	}
	switch {
	case g.GetRole() == raft.Leader:
		report.Role = "leader"
		g.addProgress(&report)
	case g.GetRole() != raft.Follower:
		report.Role = "candidate"
	case !g.IsVoter():
		report.Role = "learner"
	}
	for _, change := range state.LeaderChanges {
		report.LeaderChanges = append(report.LeaderChanges, LeaderChange{
			Time: time.UnixMilli(change.Time), Term: change.Term, Leader: change.Node, Reason: change.Cause.Reason, Detail: change.Cause.Detail,
		})
	}
	return report
}

func (g *group) addProgress(report *ReplicaReport) {
	progress := map[raft.ReplicaID]raft.Progress{g.GetSelf().ID: g.GetOwnProgress()}
	g.VisitProgress(func(other raft.Progress) { progress[other.Member.ID] = other })
	for i, member := range g.GetMembership().Members {
		known := progress[member.ID]
		report.Members[i].MatchIndex, report.Members[i].HasGap, report.Members[i].IsInStep = known.MatchIndex, !known.Status.IsComplete, known.IsInStep
	}
}

// VisitReplicas shows every local replica to an invariant checker. Unlike the other methods, it must be
// called on the loop. visit does not modify the replica.
func (n *Node) VisitReplicas(visit func(ids.Group, *replica.Replica)) {
	for _, g := range n.groupList {
		visit(g.id, g.Replica)
	}
}
