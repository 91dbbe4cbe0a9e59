package node

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

// maxTransferExtension bounds how much longer a transfer waits for a tail that crosses a slow link.
const maxTransferExtension = 10 * time.Second

// probeHost is the node as the host of its leadership.LinkProber.
type probeHost Node

func (h *probeHost) SendProbeMessage(to ids.Node, lane transport.Lane, message []byte) {
	if n := (*Node)(h); n.GetClusterVersion() >= version.Cluster3 {
		n.sendFrame(to, lane, []byte{messageLinkProbe}, message)
	}
}

func (h *probeHost) GetHealth(id ids.Node) leadership.Health { return (*Node)(h).getPeerHealth(id) }

func (h *probeHost) IsAlive(id ids.Node) bool { return h.peers[id] != nil && h.peers[id].link.IsAlive }

func (g *group) isCommitStalled() bool {
	return g.commitProgress.GetStallTime() > leadership.StallTimeout+g.node.leading.monitor.GetTimeoutExtension()
}

// findFasterLeaders returns the voters that would commit much sooner than this leader. It probes only for a slow one.
func (g *group) findFasterLeaders() []ids.Node {
	n := g.node
	isNeeded := g.commitProgress.GetStallTime() > leadership.StallTimeout/4 ||
		g.mayMove() && g.commitProgress.IsBecomingSlow() && !n.config.Experiments.DisableOverloadTransfer
	if !isNeeded {
		return nil
	}
	faster := n.leading.links.FindFasterLeaders(n.loop.Now(), g.describeSlowGroup())
	if !g.commitProgress.IsSlow() {
		return nil
	}
	return faster
}

func (g *group) describeSlowGroup() leadership.SlowGroup {
	l, membership := &g.node.leading, g.GetMembership()
	slow := leadership.SlowGroup{
		Delay: g.commitProgress.GetDelay(), QueuedBytes: float64(l.uncommittedBytes),
		HasQuorum: func(condition func(ids.Node) bool) bool {
			return membership.HasQuorum(func(member raft.Member) bool { return condition(member.Node) })
		},
	}
	if !g.isCommitStalled() {
		// The mean queue, by Little's law: the present one may just have drained.
		slow.QueuedBytes = max(slow.QueuedBytes, float64(l.health.BytesPerSecond)*slow.Delay.Seconds())
	}
	for _, member := range membership.Members {
		if member.CanVote() && g.GetLink(member.Node).CanReach(member) {
			slow.Peers = append(slow.Peers, member.Node)
		}
	}
	return slow
}
