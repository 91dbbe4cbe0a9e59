package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
)

const lostVoterCheckInterval = 250 * time.Millisecond

// lostVoterCheck verifies, once per boot and group, that no earlier incarnation of this node is still a voter. The
// placement cannot tell: a group that is moving away from the node counts on its lost replica until the move ends.
// A voter leaves only once a majority holds everything without it, and never returns.
type lostVoterCheck struct {
	hasStarted bool
	unverified []ids.Group
}

func (r *Reporter) TickReadiness() {
	if r.IsDue(lostVoterCheckInterval, 0) {
		r.checkLostVoters()
	}
	if r.IsDue(storeCheckInterval, 0) {
		r.checkStores()
	}
}

func (r *Reporter) checkLostVoters() {
	check, catalog := &r.lostVoters, r.Metadata.GetCatalog()
	if !check.hasStarted {
		// A group that is created after this registration never has an earlier incarnation as a voter.
		if self := catalog.Nodes[r.Config.ID]; self == nil || self.Incarnation != r.Directory.GetIncarnation() {
			return
		}
		check.hasStarted, check.unverified = true, catalog.GetGroupIDs()
	}
	check.unverified = slices.DeleteFunc(check.unverified, func(id ids.Group) bool {
		entry := r.Routes.FindRoute(id)
		return catalog.Groups[id] == nil || (entry != nil && entry.View.Leader != ids.NoNode && !r.hasLostVoter(id))
	})
}

// hasLostVoter reports whether the announced membership has an earlier incarnation of this node as a voter.
func (r *Reporter) hasLostVoter(id ids.Group) bool {
	entry := r.Routes.FindRoute(id)
	return entry != nil && slices.ContainsFunc(entry.Membership.Members, func(member raft.Member) bool {
		return member.CanVote() && member.Node == r.Config.ID && member.Incarnation != r.Directory.GetIncarnation()
	})
}

// isGroupOffline reports that all nodes of a group are down, as with the only replica of an unreplicated topic.
func (r *Reporter) isGroupOffline(placement *controller.Group) bool {
	return !slices.ContainsFunc(placement.Voters, func(id ids.Node) bool {
		p := r.Peers.EnsurePeer(id)
		return id == r.Config.ID || p.Link.IsAlive || r.Now()-p.DownSince < peers.PeerConnectTimeout
	})
}

// findReadinessObstacle returns why the node is not ready, or "".
func (r *Reporter) findReadinessObstacle(survey *replicaSurvey) string {
	switch {
	case r.Directory.GetCluster() == 0:
		return "the node has not joined a cluster"
	case r.IsStopped() || r.Health.GetHealth().IsFailed:
		return stoppingOrFailedReason
	case r.describeSecondCluster() != "":
		return r.describeSecondCluster()
	case r.Routes.IsIsolated():
		return "the node reaches no other node"
	case !r.Metadata.IsCatalogCurrent() || !r.lostVoters.hasStarted:
		return "the node is catching up: it has not loaded the current catalog"
	case r.Config.HasAuthentication && !r.Metadata.AreUsersCurrent():
		return "the node is catching up: it admits no login until a metadata leader has confirmed its catalog"
	case r.Rollback.MayRestartAsCopy():
		return "the node is catching up: its data directory is not confirmed yet"
	case r.isMetadataLearnerBehind():
		return "the node is catching up: its replica of the metadata group is not in step"
	}
	if readyCount, requiredCount := survey.readyCount, r.Replicas.GetPlacedCount()+survey.leavingCount; readyCount != requiredCount {
		return fmt.Sprintf("the node is catching up: %d of %d %s", readyCount, requiredCount, replicaCountSuffix)
	}
	return ""
}

// findUnverifiedGroup is findReadinessObstacle for the groups that may need a replica which this node has lost.
func (r *Reporter) findUnverifiedGroup() (reason, groupName string) {
	for _, id := range r.lostVoters.unverified {
		switch placement := r.Metadata.GetCatalog().Groups[id]; {
		case r.hasLostVoter(id):
			return fmt.Sprintf("group %s still counts on the replica that this node has lost", placement.GetName()), placement.GetName()
		case !r.isGroupOffline(placement) && !r.Metadata.GetCatalog().IsGroupOfRestoringTopic(id):
			return fmt.Sprintf("no leader of group %s has confirmed that it needs no data from this node", placement.GetName()), placement.GetName()
		}
	}
	return "", ""
}

// stoppingOrFailedReason is a NotReadyReason that peers compare, so its text is part of the peer protocol.
const stoppingOrFailedReason = "the node is stopping, or its disk has failed"

// IsStoppingOrFailed reports whether the node is shutting down or has a failed disk, so that no quorum can rely on it.
func (r *Report) IsStoppingOrFailed() bool { return r.NotReadyReason == stoppingOrFailedReason }

// replicaCountSuffix ends the NotReadyReason of a node that only waits for replicas. Peers compare it too.
const replicaCountSuffix = "replicas are in step"

// HasObstacleBesidesReplicas reports whether the node is unready for a reason that no move to it explains.
func (r *Report) HasObstacleBesidesReplicas() bool {
	return r.NotReadyReason != "" && !strings.HasSuffix(r.NotReadyReason, replicaCountSuffix)
}

// awaitsOnlyMoves computes Report.AwaitsOnlyMoves. The node decides that itself, because another node's view of a
// move is of another moment than the report.
func (r *Reporter) awaitsOnlyMoves(notReadyReason string, survey *replicaSurvey) bool {
	return strings.HasSuffix(notReadyReason, replicaCountSuffix) && len(r.lostVoters.unverified) == 0 && !survey.awaitsMoreThanMoves
}

// hasFullVote reports whether member was a voter before any joint change that membership is in.
func hasFullVote(membership *raft.Membership, member raft.Member) bool {
	return member.WasVoter || member.IsVoter && !membership.IsJoint()
}

// lacksSpareVoter reports that a group needs all of its voters until it has gained more, as after a recovery. A joint
// membership still needs a majority of the earlier ones.
func lacksSpareVoter(membership *raft.Membership, placement *controller.Group) bool {
	voterCount := 0
	for _, member := range membership.Members {
		if hasFullVote(membership, member) {
			voterCount++
		}
	}
	return voterCount < len(placement.Voters) && voterCount == voterCount/2+1
}

func (r *Reporter) isVerifiedInStep(g *group.Group) bool {
	return r.Rollback.IsVerified(g) && !r.Rollback.IsUnconfirmedCopy(g) && r.isCaughtUp(g)
}

// isCaughtUp accepts a slow link to the leader only for the metadata group, for whose commits no append waits.
func (r *Reporter) isCaughtUp(g *group.Group) bool {
	return g.IsInStep() || g.ID == ids.MetadataGroup && r.Metadata.IsReplicaCaughtUp()
}

// isMetadataLearnerBehind needs a leader: an outage of the metadata group must not make every node unready.
func (r *Reporter) isMetadataLearnerBehind() bool {
	g := r.Groups.FindGroup(ids.MetadataGroup)
	return g != nil && g.Placement != nil && !slices.Contains(g.Placement.Voters, r.Config.ID) && g.GetLeader() != ids.NoNode && !r.isCaughtUp(g)
}

// addReadiness requires the replicas that are placed on this node, and those that vote until they have moved.
func (r *Reporter) addReadiness(g *group.Group, survey *replicaSurvey) {
	if g.Placement == nil || g.Placement.IsRestored && r.Metadata.GetCatalog().IsGroupOfRestoringTopic(g.ID) {
		return
	}
	isPlaced, isInStep := slices.Contains(g.Placement.Voters, r.Config.ID), r.isVerifiedInStep(g)
	isLeaving := !isPlaced && g.IsVoter()
	if isLeaving {
		survey.leavingCount++
	}
	if isInStep && (isLeaving || (isPlaced && r.isFullVoter(g))) {
		survey.readyCount++
	}
	membership := g.GetCommittedMembership()
	if self, _ := membership.FindMember(g.GetSelf().ID); lacksSpareVoter(membership, g.Placement) || hasFullVote(membership, self) && !isInStep {
		survey.awaitsMoreThanMoves = true
	}
}

// isFullVoter reports whether the replica votes on every side of the committed membership. Until a joint
// membership ends, the group still needs a majority of the old voters, to which a new one adds nothing.
func (r *Reporter) isFullVoter(g *group.Group) bool {
	membership := g.GetCommittedMembership()
	self, _ := membership.FindMember(g.GetSelf().ID)
	return self.IsVoter && (self.WasVoter || !membership.IsJoint())
}
