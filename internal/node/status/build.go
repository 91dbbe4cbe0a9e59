package status

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// joinTimeout is the uptime after which a node without a cluster reports a problem.
const joinTimeout = 30 * time.Second

// GetReport describes this node, and the replicas for which includeReplica, if not nil, returns true. Many replicas take
// several turns of the loop.
func (r *Reporter) GetReport(includeReplica func(ids.Group) bool, done func(*Report)) {
	r.Loop.Post(func() { r.continueSurvey(r.Groups.ListGroups(), &replicaSurvey{includeReplica: includeReplica}, done) })
}

// BuildReport is GetReport in one turn.
func (r *Reporter) BuildReport(includeReplica func(ids.Group) bool) *Report {
	survey := &replicaSurvey{includeReplica: includeReplica}
	r.surveyReplicas(r.Groups.ListGroups(), survey)
	return r.finishReport(survey)
}

func (r *Reporter) finishReport(survey *replicaSurvey) *Report {
	health := r.Health.GetHealth()
	report := &Report{
		ID: r.Config.ID, Rack: r.Config.Rack, Version: r.Config.Version,
		ClusterVersion: r.Directory.GetClusterVersion(),
		Cluster:        r.Directory.GetCluster(), Incarnation: r.Directory.GetIncarnation(),
		Uptime: r.Now() - r.GetStartTime(), ReplicaCount: len(r.Groups.ListGroups()),
		IsOverloaded:  health.IsOverloaded || health.IsShedding,
		IsQuarantined: health.IsInElectionBackoff, Health: health.String(), ShareBytesPerSecond: r.Admission.GetShare(),
		Directories:    r.Disk.ListDirectories(),
		DiskGrowthRate: r.Disk.GetGrowthRate(),
		WALBytes:       r.WAL.GetLiveBytes(), Counters: r.Counters, CatchUp: r.CatchUp.GetStatus(),
		Disk:                 r.Scheduler.GetTotalStatus(),
		DeferredFlush:        r.Deferral.GetStatus(),
		IsProducerMemoryFull: r.Producers.IsProducerMemoryFull(),
	}
	report.Counters.LeaderChanges, report.Counters.HeldTransfers = maps.Clone(r.Counters.LeaderChanges), maps.Clone(r.Counters.HeldTransfers)
	report.DiskFreeBytes, report.DiskTotalBytes = r.Disk.GetCapacity()
	report.ActiveCount = len(r.Groups.ListActiveGroups())
	report.LeaderCount, report.QuorumCount, report.InStepCount = survey.leaderCount, survey.quorumCount, survey.inStepCount
	report.MaxUncompactedBytes, report.Replicas = survey.maxUncompactedBytes, survey.replicas
	r.checkLostVoters()
	if report.NotReadyReason = r.findReadinessObstacle(survey); report.NotReadyReason == "" {
		report.NotReadyReason, report.NotReadyGroup = r.findUnverifiedGroup()
	}
	report.IsReady, report.AwaitsOnlyMoves = report.NotReadyReason == "", r.awaitsOnlyMoves(report.NotReadyReason, survey)
	if r.Health.GetDiskProblem() != "" {
		report.HasDiskProblem = true
		report.Problems = append(report.Problems, r.Health.GetDiskProblem())
	}
	if r.Peers.IsVersionStoreOverdue() {
		report.Problems = append(report.Problems, "the disk has not stored the new cluster version, so the node is disconnected from the nodes that have")
	}
	if report.Cluster == 0 && report.Uptime > joinTimeout {
		report.Problems = append(report.Problems, "the node has not joined a cluster; check its seeds and its data directory")
	}
	if report.IsOverloaded {
		report.Problems = append(report.Problems, "overloaded: "+health.String())
	}
	report.AppendFailures = r.Appends.ListAppendFailures()
	report.Problems = append(report.Problems, r.Indirect.DescribeBrokenLinks(r.Now())...)
	report.Problems = append(report.Problems, r.Rollback.DescribeDivergence()...)
	report.Problems = append(report.Problems, r.Rollback.DescribeHiddenDisks()...)
	if problem := r.describeSecondCluster(); problem != "" {
		report.Problems = append(report.Problems, problem)
	}
	report.Problems = append(report.Problems, r.describeDuplicateNode()...)
	report.Problems = append(report.Problems, r.storeCheck.problems...)
	report.Problems = append(report.Problems, r.Backfill.DescribeUnfillableGaps()...)
	report.Problems = append(report.Problems, r.Producers.DescribeLostProducers()...)
	for _, p := range r.Peers.ListPeers() {
		if p.Link.IsAlive {
			continue
		}
		report.UnreachablePeers = append(report.UnreachablePeers, p.ID)
		if mismatch := cmp.Or(r.Network.GetMismatch(p.ID), p.Mismatch); mismatch != nil {
			report.Problems = append(report.Problems, fmt.Sprintf("at the address of node %d: %v", p.ID, mismatch))
		}
	}
	if survey.unconfirmedCount > 0 && report.Uptime > time.Second {
		report.Problems = append(report.Problems, r.Rollback.DescribeUnconfirmed(survey.unconfirmedCount))
	}
	return report
}

func (r *Reporter) BuildReplicaReport(g *group.Group) ReplicaReport {
	state, coverage := g.GetState(), g.GetCoverage()
	report := ReplicaReport{
		Group: g.ID, Role: "follower", Leader: g.GetLeader(), Position: g.GetPosition(g.LedTerm != 0),
		LastIndex: g.GetLastIndex(), LastTerm: g.GetLastTerm(), CommitIndex: g.GetCommitIndex(),
		CommitOffset: state.NextOffset,
		Digest:       state.Digest, CompactedThrough: coverage.CompactedThrough, PurgePoint: state.PurgePoint,
		PurgedThrough: coverage.PurgedThrough,
		IsInStep:      g.IsInStep(), Gaps: g.GetGaps(), CatchUp: r.CatchUp.GetProgress(g.ID),
		StoredBytes: coverage.StoredBytes, RawBytes: coverage.RawBytes + int64(g.GetUnflushedBytes()),
		UncompactedBytes: coverage.UncompactedBytes,
		ProducerCount:    g.GetProducerCount(), BytesPerSecond: g.ByteRate.PerSecond,
		HeldTransfer:     r.Leaders.GetHeldTransfer(g),
		RecordsPerSecond: g.RecordRate.PerSecond, Acknowledged: r.Appends.GetAcknowledged(g),
		ProducerStoreBytes: g.GetProducerStore().GetStatus().StoredBytes,
		HasProducerGap:     g.GetProducerStore().HasGaps(),
	}
	report.IsChanging = g.GetMembership().IsJoint() || g.GetCommittedMembership().IsJoint()
	if allowedPoint := g.GetAllowedCompactionPoint(); allowedPoint < state.CompactionPoint {
		report.AllowedCompactionPoint = &allowedPoint
	}
	wholeStart := max(state.LogStart, g.GetRemovalEnd())
	if r.Stores.HasOpenStore(g) {
		report.WholeHistoryTime = r.Stores.GetStore(g).EstimateAppendTime(wholeStart)
	}
	if report.WholeHistoryTime == 0 {
		report.WholeHistoryTime = g.GetRecentAppendTime(wholeStart)
	}
	for _, member := range g.GetMembership().Members {
		report.Members = append(report.Members, MemberReport{
			Node: member.Node, Incarnation: member.Incarnation, IsVoter: member.CanVote(),
		})
	}
	switch {
	case g.GetRole() == raft.Leader:
		report.Role = "leader"
		r.addProgress(g, &report)
	case g.GetRole() != raft.Follower:
		report.Role = "candidate"
	case !g.IsVoter():
		report.Role = "learner"
	}
	for _, change := range state.LeaderChanges {
		report.LeaderChanges = append(report.LeaderChanges, LeaderChange{
			Time: time.UnixMilli(change.Time), Term: change.Term, Leader: change.Node, Reason: change.Cause.Reason,
			Detail: change.Cause.Detail,
		})
	}
	return report
}

func (r *Reporter) addProgress(g *group.Group, report *ReplicaReport) {
	progress := map[raft.ReplicaID]raft.Progress{g.GetSelf().ID: g.GetOwnProgress()}
	g.VisitProgress(func(other raft.Progress) { progress[other.Member.ID] = other })
	for i, member := range g.GetMembership().Members {
		known := progress[member.ID]
		report.Members[i].MatchIndex, report.Members[i].HasGap, report.Members[i].IsInStep = known.MatchIndex, !known.Status.IsComplete, known.IsInStep
	}
}
