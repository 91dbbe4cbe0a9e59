package rollback

import (
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// After a restart, only the longest log can win an election. The nodes that stopped last would then lead most groups,
// and keep them for a minute. So if all voters of a group have restarted, they derive the same planned leader from the
// membership. It fetches the longest log and campaigns at once, and the others wait for it. Safety depends on none of this.

const (
	// maxPlannedLag is how many entries the planned leader may lack. It leads with a gap until it has backfilled them.
	maxPlannedLag = 4096
	// plannedLeaderTimeout is how long the other voters wait for it.
	plannedLeaderTimeout = time.Second
)

// electionPlan is made once per process, from the first poll that all awaited voters have answered.
type electionPlan struct {
	isDecided, isPlannedLeader bool
}

// getPlannedLeader returns the first initial voter, which placement has spread evenly. After a membership change, the
// first voter is merely the oldest, so the group's ID selects one. An operator's preference limits the choice, and
// excludedNodes are never chosen.
func getPlannedLeader(id ids.Group, membership *raft.Membership, isPreferred func(ids.Node) bool, excludedNodes []ids.Node) raft.Member {
	voters := slices.DeleteFunc(slices.Clone(membership.Members), func(member raft.Member) bool { return !member.IsVoter })
	isInitial := int(membership.NextID) == len(voters)+1
	voters = slices.DeleteFunc(voters, func(member raft.Member) bool { return slices.Contains(excludedNodes, member.Node) })
	if slices.ContainsFunc(voters, func(member raft.Member) bool { return isPreferred(member.Node) }) {
		voters = slices.DeleteFunc(voters, func(member raft.Member) bool { return !isPreferred(member.Node) })
	}
	switch {
	case len(voters) == 0:
		return raft.Member{}
	case isInitial && voters[0].ID == 1:
		return voters[0]
	}
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return voters[(uint64(id)*fibonacciMultiplier>>32)%uint64(len(voters))]
}

// listSlowVoters returns the nodes whose delay alone exceeds the latency target, while a majority that has answered is
// much faster. Such a leader would keep the group for a minute.
func (d *Detector) listSlowVoters(g *group.Group, answers voterStates) (nodes []ids.Node) {
	membership := getState(g).voteFloor.membership
	for _, voter := range membership.Members {
		health := d.getHealth(voter.Node)
		if health.Delay > d.Metadata.GetCatalog().Settings.LatencyTarget && membership.HasQuorum(func(member raft.Member) bool {
			_, hasAnswered := answers[member.Node][g.ID]
			return (hasAnswered || member.Node == d.Config.ID) && d.getHealth(member.Node).IsMuchFasterThan(health)
		}) {
			nodes = append(nodes, voter.Node)
		}
	}
	return nodes
}

func (d *Detector) getHealth(node ids.Node) leadership.Health {
	if node == d.Config.ID {
		return d.Health.GetHealth()
	}
	return d.Peers.EnsurePeer(node).Health
}

func (d *Detector) planElection(g *group.Group, answers voterStates, longestEnd raft.LogEnd) {
	f := &getState(g).voteFloor
	if !f.plan.isDecided && d.isRestartedGroup(g, answers) {
		catalog := d.Metadata.GetCatalog()
		isPreferred, slowNodes := catalog.GetLeaderPreference(g.ID), d.listSlowVoters(g, answers)
		planned := getPlannedLeader(g.ID, f.membership, isPreferred, nil)
		if slices.Contains(slowNodes, planned.Node) { // so that voters who disagree about slowNodes agree on the other groups
			planned = getPlannedLeader(g.ID, f.membership, isPreferred, slowNodes)
		}
		state, hasAnswered := answers[planned.Node][g.ID]
		if planned.Node == d.Config.ID {
			state, hasAnswered = d.getVoterState(g), true
		}
		registered := catalog.Nodes[planned.Node]
		switch {
		case slices.Contains(slowNodes, d.Config.ID):
			g.PostponeElection(plannedLeaderTimeout)
		case !hasAnswered || state.replica != planned.ID || state.logEnd.Index+maxPlannedLag < longestEnd.Index:
		case registered != nil && registered.State != controller.NodeActive:
		case planned.Node != d.Config.ID:
			g.PostponeElection(plannedLeaderTimeout)
		default:
			f.plan.isPlannedLeader = len(g.GetGaps()) == 0 // an older gap may be of any size
		}
	}
	f.plan.isDecided = true
	d.advancePlannedLeader(g)
}

// isRestartedGroup reports that g has had a leader only before this process, and that no answering voter has been
// running for long enough to be preferred.
func (d *Detector) isRestartedGroup(g *group.Group, answers voterStates) bool {
	if g.ID == ids.MetadataGroup || d.marker.isCopy || g.GetTerm() == 0 || g.HasHadLeader() {
		return false
	}
	answerCount := 0
	for _, member := range getState(g).voteFloor.membership.Members {
		if _, hasAnswered := answers[member.Node][g.ID]; hasAnswered && member.CanVote() {
			if !d.Peers.EnsurePeer(member.Node).Health.IsInElectionBackoff {
				return false
			}
			answerCount++
		}
	}
	return answerCount > 0 && !d.Routes.HasLiveRemoteLeader(g.ID)
}

// advancePlannedLeader follows each poll and each extension of the log.
func (d *Detector) advancePlannedLeader(g *group.Group) {
	if !getState(g).voteFloor.plan.isPlannedLeader || g.HasHadLeader() || g.GetElectionPriority() >= raft.FailedDiskPriority {
		return
	}
	g.CampaignFirst()
	if g.HasVoteFloor() {
		d.fetchHolderLog(g)
	}
}
