package node

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// A write can count toward a commit although no witness has it: a leader counts its own sync before it tells any
// peer, and a witness can lose power. Each such entry is in the log of another voter. A starting replica therefore
// asks the voters for their log ends, and votes as if it held the longest. A copied directory waits for all of
// them. Any other waits only for those that are reachable, because it cannot be told from one that lost power.
const (
	methodGetVoterStates = "node.voter-states"
	voterPollInterval    = 100 * time.Millisecond
	voterPollTimeout     = 2 * time.Second
	// voteFloorTimeout ends the floor of a directory that is no copy, in case the longest log cannot win an election.
	voteFloorTimeout = 5 * time.Second
)

// voterState is what a replica tells a starting replica of its group.
type voterState struct {
	node       ids.Node
	replica    raft.ReplicaID
	term       uint64
	logEnd     raft.LogEnd
	membership *raft.Membership
}

// voterStates holds the replicas of each node that has answered one poll.
type voterStates map[ids.Node]map[ids.Group]voterState

type voterPolling struct {
	isActive bool
	nextTime time.Duration
}

// voteFloorState is the result of a replica's polls.
type voteFloorState struct {
	isKnown       bool // all awaited voters have answered one poll
	firstPollTime time.Duration
	membership    *raft.Membership // of the longest log in the last poll
	// awaitedNodes have not answered, or hold the log that the replica has yet to reach.
	awaitedNodes []ids.Node
}

func (g *group) getVoterState() voterState {
	return voterState{g.node.config.ID, g.GetSelf().ID, g.GetTerm(), g.GetLogEnd(), g.GetMembership()}
}

// serveVoterStates answers only an accepted boot, so no other process with the caller's ID can extend these logs.
func (n *Node) serveVoterStates(payload []byte, reply func([]byte)) {
	var w wire.Writer
	for r := (wire.Reader{Buffer: payload}); len(r.Buffer) > 0 && r.Err == nil; {
		if g := n.groups[ids.Group(r.GetUint())]; g != nil {
			state := g.getVoterState()
			for _, field := range [...]uint64{uint64(g.id), uint64(state.replica), state.term, state.logEnd.Term, state.logEnd.Index} {
				w.PutUint(field)
			}
			state.membership.Encode(&w)
		}
	}
	reply(w.Buffer)
}

// decodeVoterStates returns nil for a malformed payload.
func decodeVoterStates(from ids.Node, payload []byte) map[ids.Group]voterState {
	states := map[ids.Group]voterState{}
	for r := (wire.Reader{Buffer: payload}); len(r.Buffer) > 0; {
		id := ids.Group(r.GetUint())
		states[id] = voterState{from, raft.ReplicaID(r.GetUint()), r.GetUint(), raft.LogEnd{Term: r.GetUint(), Index: r.GetUint()}, raft.DecodeMembership(&r)}
		if r.Err != nil {
			return nil
		}
	}
	return states
}

// tickVoteFloors polls the voters of all replicas that have a vote floor, with one call per peer. Polls repeat,
// because the longest log may be truncated or become unreachable.
func (n *Node) tickVoteFloors() {
	if n.voterPolling.isActive || n.now() < n.voterPolling.nextTime {
		return
	}
	var groups []*group
	for _, g := range n.groupList {
		if g.HasVoteFloor() && !g.isDiverged && (g.isConfirmed || g.isBootConfirmed()) {
			groups = append(groups, g)
		}
	}
	if len(groups) == 0 {
		return
	}
	n.voterPolling = voterPolling{isActive: true, nextTime: n.now() + voterPollInterval}
	requests, answers, openCount := map[ids.Node][]byte{}, voterStates{}, 1
	for _, g := range groups {
		for _, id := range g.listPolledNodes() {
			w := wire.Writer{Buffer: requests[id]}
			w.PutUint(uint64(g.id))
			requests[id] = w.Buffer
		}
	}
	finishCall := func() {
		if openCount--; openCount == 0 {
			n.voterPolling.isActive = false
			for _, g := range groups {
				g.updateVoteFloor(answers)
			}
		}
	}
	for _, p := range n.peerList {
		if requests[p.id] != nil {
			openCount++
			n.call(p.id, transport.Control, methodGetVoterStates, requests[p.id], voterPollTimeout, func(result CallResult) {
				if result.Err == nil && (n.marker.isCopy || !p.link.IsFailed) {
					answers[p.id] = decodeVoterStates(p.id, result.Payload)
				}
				finishCall()
			})
		}
	}
	finishCall()
}

// listPolledNodes returns the voters of every membership that may be the current one, in ascending order.
func (g *group) listPolledNodes() (nodes []ids.Node) {
	members := g.GetMembership().Members
	if entry := g.node.directory.entries[g.id]; entry != nil {
		members = slices.Concat(members, entry.membership.Members)
	}
	if g.voteFloor.membership != nil {
		members = slices.Concat(members, g.voteFloor.membership.Members)
	}
	for _, member := range members {
		if member.CanVote() {
			nodes = append(nodes, member.Node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (g *group) updateVoteFloor(answers voterStates) {
	n, f := g.node, &g.voteFloor
	if g.isClosed {
		return
	}
	if f.firstPollTime == 0 {
		f.firstPollTime = n.now()
	}
	longest, highestTerm := g.findLongestLog(answers)
	f.membership, f.awaitedNodes = longest.membership, nil
	for _, member := range longest.membership.Members {
		if g.isAnswerMissing(member, answers) {
			f.awaitedNodes = append(f.awaitedNodes, member.Node)
		}
	}
	switch {
	case !n.marker.isCopy && n.now()-f.firstPollTime >= voteFloorTimeout:
		g.LowerVoteFloor(raft.LogEnd{})
	case len(f.awaitedNodes) == 0:
		if n.marker.isCopy && !f.isKnown {
			g.AbstainThrough(highestTerm)
		}
		g.LowerVoteFloor(longest.logEnd)
		f.isKnown, f.awaitedNodes = true, []ids.Node{longest.node}
	}
}

// findLongestLog skips the replicas that have removed this one or were removed by it. After a recovery, they have
// another history.
func (g *group) findLongestLog(answers voterStates) (longest voterState, highestTerm uint64) {
	longest, highestTerm = g.getVoterState(), g.GetTerm()
	for _, p := range g.node.peerList {
		state, hasReplica := answers[p.id][g.id]
		if !hasReplica || state.membership.HasRemoved(g.GetSelf().ID) || g.GetCommittedMembership().HasRemoved(state.replica) {
			continue
		}
		if highestTerm = max(highestTerm, state.term); state.logEnd.IsAfter(longest.logEnd) {
			longest = state
		}
	}
	return longest, highestTerm
}

func (g *group) isAnswerMissing(member raft.Member, answers voterStates) bool {
	n := g.node
	if !member.CanVote() || member.Node == n.config.ID {
		return false
	}
	if link := g.GetLink(member.Node); !n.marker.isCopy {
		return answers[member.Node] == nil && link.CanReach(member) && !link.IsFailed
	}
	state, hasReplica := answers[member.Node][g.id]
	return answers[member.Node] == nil || n.isAwaitedByCopy(member) || hasReplica && state.membership.HasRemoved(g.GetSelf().ID)
}

// isUnconfirmedCopy reports that the replica is in a copied directory, and may still lack what the original wrote.
func (g *group) isUnconfirmedCopy() bool {
	return g.node.marker.isCopy && (!g.isConfirmed || g.HasVoteFloor())
}
