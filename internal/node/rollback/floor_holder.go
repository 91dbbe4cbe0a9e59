package rollback

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// The holder of a vote floor is the voter whose log sets it. It can answer polls and yet never deliver that log: it may
// lose its large packets, or be unable to campaign. It then counts as failed, so that the other voters elect a leader.
// Time in which it reaches no majority is not held against it, because no election could have let it deliver.
const (
	methodListIsolatedGroups = "node.isolated-groups"
	// deliveryTimeout exceeds the longest election on slow disks.
	deliveryTimeout = 10 * time.Second
)

// holderState tracks the holder that keeps a majority of answering voters from electing one of themselves.
type holderState struct {
	node             ids.Node
	isBlocking       bool
	isIsolated       bool // node has reported in the current poll that it reaches no majority
	isTransferring   bool
	updateTime       time.Duration
	blockedDurations map[ids.Node]time.Duration
}

func (h *holderState) hasFailed(node ids.Node) bool {
	return h.blockedDurations[node] >= deliveryTimeout
}

// serveIsolatedGroups replies with the requested groups in which this node reaches no majority.
func (d *Detector) serveIsolatedGroups(payload []byte, reply func([]byte)) {
	var w wire.Writer
	for r := (wire.Reader{Buffer: payload}); len(r.Buffer) > 0 && r.Err == nil; {
		g := d.Groups.FindGroup(ids.Group(r.GetUint()))
		if g != nil && g.IsIsolated() {
			w.PutUint(uint64(g.ID))
		}
	}
	reply(w.Buffer)
}

// pollIsolation asks node about those of groups that it blocks.
func (d *Detector) pollIsolation(node ids.Node, groups []*group.Group, done func()) {
	var request wire.Writer
	for _, g := range groups {
		if holder := &getState(g).voteFloor.holder; holder.isBlocking && holder.node == node {
			request.PutUint(uint64(g.ID))
		}
	}
	if len(request.Buffer) == 0 {
		done()
		return
	}
	d.Calls.StartCall(node, transport.Control, methodListIsolatedGroups, request.Buffer, voterPollTimeout, func(result rpc.Result) {
		for r := (wire.Reader{Buffer: result.Payload}); len(r.Buffer) > 0 && r.Err == nil; {
			if g := d.Groups.FindGroup(ids.Group(r.GetUint())); g != nil {
				holder := &getState(g).voteFloor.holder
				holder.isIsolated = holder.isIsolated || holder.node == node
			}
		}
		done()
	})
}

// updateHolder applies one poll. Holders fail one at a time, because a longer log can keep a shorter one from winning.
func (d *Detector) updateHolder(g *group.Group, answers voterStates) {
	holder := &getState(g).voteFloor.holder
	longest, _ := d.findLongestLog(g, answers, true)
	hasShorterLog := func(member raft.Member) bool {
		state, hasReplica := answers[member.Node][g.ID]
		return member.Node == d.Config.ID || hasReplica && longest.logEnd.IsAfter(state.logEnd)
	}
	// Each candidate counts votes by the membership in its own log.
	isBlocking := longest.node != d.Config.ID && (g.GetMembership().HasQuorum(hasShorterLog) ||
		slices.ContainsFunc(d.Peers.ListPeers(), func(p *peers.Peer) bool {
			state, hasReplica := answers[p.ID][g.ID]
			return hasReplica && state.membership.HasQuorum(hasShorterLog)
		}))
	if isBlocking && holder.isBlocking && holder.node == longest.node && !holder.isIsolated {
		if holder.blockedDurations == nil {
			holder.blockedDurations = map[ids.Node]time.Duration{}
		}
		// A pause of this process is no fault of the holder.
		holder.blockedDurations[holder.node] += min(d.Now()-holder.updateTime, voterPollTimeout)
		if holder.hasFailed(holder.node) {
			d.Logger.Warn("a voter has not delivered its longer log, which no longer restricts this replica's votes",
				"group", g.ID, "peer", holder.node, "timeout", deliveryTimeout)
		}
	}
	if isBlocking && holder.node == longest.node && holder.isIsolated {
		d.fetchHolderLog(g)
	}
	holder.node = longest.node
	holder.isBlocking, holder.isIsolated, holder.updateTime = isBlocking, false, d.Now()
}
