package leaders

import (
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// SendProbeMessage serves the leadership.LinkProber.
func (s *Supervisor) SendProbeMessage(to ids.Node, lane transport.Lane, message []byte) {
	s.Peers.SendFrame(to, lane, []byte{peers.MessageLinkProbe}, message)
}

// GetHealth serves the leadership.LinkProber.
func (s *Supervisor) GetHealth(id ids.Node) leadership.Health { return s.Peers.GetPeerHealth(id) }

// IsAlive serves the leadership.LinkProber.
func (s *Supervisor) IsAlive(id ids.Node) bool {
	p := s.Peers.FindPeer(id)
	return p != nil && p.Link.IsAlive
}

func (s *Supervisor) HandleLinkProbe(from ids.Node, r *wire.Reader) {
	s.links.HandleMessage(s.Loop.Now(), from, r)
}

func (s *Supervisor) isCommitStalled(g *group.Group) bool {
	return getState(g).commitProgress.GetStallTime() > leadership.StallTimeout+s.Health.GetTimeoutExtension() ||
		s.areLinksBroken()
}

// areLinksBroken waits longer on a starved node, whose own delays explain unanswered probes.
func (s *Supervisor) areLinksBroken() bool {
	return s.links.AreLinksBroken(s.Loop.Now() - s.Health.GetTimeoutExtension())
}

// findFasterLeaders returns the voters that would commit much sooner than this leader. It probes only for a slow one.
func (s *Supervisor) findFasterLeaders(g *group.Group) []ids.Node {
	state := getState(g)
	// Once one group has shown that the links are slow, the others need only one slow commit.
	isSlow := state.commitProgress.IsSlow() || s.links.IsDegraded() && state.commitProgress.WasLastCommitSlow()
	isNeeded := state.commitProgress.GetStallTime() > leadership.StallTimeout/4 || s.areLinksBroken() ||
		(s.mayMove(g) && (isSlow || state.commitProgress.IsBecomingSlow()))
	if !isNeeded {
		return nil
	}
	faster := s.links.FindFasterLeaders(s.Loop.Now(), s.describeSlowGroup(g))
	if !isSlow && !s.isCommitStalled(g) {
		return nil
	}
	return faster
}

func (s *Supervisor) describeSlowGroup(g *group.Group) leadership.SlowGroup {
	membership := g.GetMembership()
	slow := leadership.SlowGroup{
		Delay: getState(g).commitProgress.GetDelay(), QueuedBytes: float64(s.Admission.GetUncommittedBytes()),
		HasQuorum: func(condition func(ids.Node) bool) bool {
			return membership.HasQuorum(func(member raft.Member) bool { return condition(member.Node) })
		},
	}
	if s.areLinksBroken() {
		slow.Delay = max(slow.Delay, leadership.StallTimeout)
	}
	if !s.isCommitStalled(g) {
		// The mean queue, by Little's law: the present one may just have drained.
		slow.QueuedBytes = max(slow.QueuedBytes, float64(s.Health.GetHealth().BytesPerSecond)*slow.Delay.Seconds())
	}
	for _, member := range membership.Members {
		if member.CanVote() && g.GetLink(member.Node).CanReach(member) {
			slow.Peers = append(slow.Peers, member.Node)
		}
	}
	return slow
}
