package rollback

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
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
	voterStatesPerTurn   = 2048
	// After voteFloorTimeout, a directory that is no copy keeps only the floor that an answering voter's log sets.
	// floor_holder.go bounds that.
	voteFloorTimeout = 5 * time.Second
	// membershipSearchInterval is how often an unconfirmed replica asks all peers for a newer membership.
	membershipSearchInterval = time.Second
)

// deletedReplica is in the voterState of a node that knows the group as deleted. Its log may have been the longest, so a
// copy keeps waiting until it learns of the deletion. Earlier releases take that state for an empty log.
const deletedReplica raft.ReplicaID = 0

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
	isActive       bool
	nextTime       time.Duration
	lastSearchTime time.Duration
}

// voteFloorState is the result of a replica's polls.
type voteFloorState struct {
	firstPollTime time.Duration
	membership    *raft.Membership // of the longest log in the last poll
	// awaitedNodes have not answered, or hold the log that the replica has yet to reach.
	awaitedNodes []ids.Node
	holder       holderState
	plan         electionPlan
}

func (d *Detector) getVoterState(g *group.Group) voterState {
	return voterState{d.Config.ID, g.GetSelf().ID, g.GetTerm(), g.GetLogEnd(), g.GetMembership()}
}

// serveVoterStates answers only an accepted boot, so no other process with the caller's ID can extend these logs.
func (d *Detector) serveVoterStates(payload []byte, reply func([]byte)) {
	d.encodeVoterStates(&wire.Reader{Buffer: payload}, &wire.Writer{}, reply)
}

// encodeVoterStates lets other work run after each voterStatesPerTurn.
func (d *Detector) encodeVoterStates(r *wire.Reader, w *wire.Writer, reply func([]byte)) {
	for count := 0; len(r.Buffer) > 0 && r.Err == nil && !d.IsStopped(); count++ {
		if count == voterStatesPerTurn {
			d.Loop.After(time.Millisecond, func() { d.encodeVoterStates(r, w, reply) })
			return
		}
		id, state := ids.Group(r.GetUint()), voterState{replica: deletedReplica, membership: &raft.Membership{}}
		if g := d.Groups.FindGroup(id); g != nil {
			state = d.getVoterState(g)
			state.logEnd = g.GetProtectedEnd()
		} else if !d.Metadata.GetCatalog().IsDeleted(id) {
			continue
		}
		for _, field := range [...]uint64{
			uint64(id), uint64(state.replica), state.term, state.logEnd.Term, state.logEnd.Index,
		} {
			w.PutUint(field)
		}
		state.membership.Encode(w)
	}
	if !d.IsStopped() { // a stopped node has no replicas, which the caller would take for empty logs
		reply(w.Buffer)
	}
}

// decodeVoterStates returns nil for a malformed payload.
func decodeVoterStates(from ids.Node, payload []byte) map[ids.Group]voterState {
	states := map[ids.Group]voterState{}
	for r := (wire.Reader{Buffer: payload}); len(r.Buffer) > 0; {
		id := ids.Group(r.GetUint())
		states[id] = voterState{from, raft.ReplicaID(r.GetUint()), r.GetUint(), raft.LogEnd{
			Term: r.GetUint(), Index: r.GetUint(),
		}, raft.DecodeMembership(&r)}
		if r.Err != nil {
			return nil
		}
	}
	return states
}

// tickVoteFloors polls the voters of all replicas that have a vote floor, with one call per peer. Polls repeat,
// because the longest log may be truncated or become unreachable.
func (d *Detector) tickVoteFloors() {
	if d.voterPolling.isActive || d.Now() < d.voterPolling.nextTime {
		return
	}
	var groups, unconfirmed []*group.Group
	isSearchDue := d.Now() >= max(d.voterPolling.lastSearchTime, d.Peers.GetNetworkStartTime())+membershipSearchInterval
	for _, g := range d.Groups.ListActiveGroups() {
		switch {
		case d.IsDiverged(g):
		case d.IsVerified(g) || d.isBootConfirmed(g):
			if g.HasVoteFloor() {
				groups = append(groups, g)
			}
		case isSearchDue:
			unconfirmed, d.voterPolling.lastSearchTime = append(unconfirmed, g), d.Now()
		}
	}
	if len(groups)+len(unconfirmed) == 0 {
		return
	}
	d.voterPolling.isActive, d.voterPolling.nextTime = true, d.Now()+voterPollInterval
	requests, answers, openCount := map[ids.Node][]byte{}, voterStates{}, 1
	for _, g := range groups {
		for _, id := range d.listPolledNodes(g) {
			w := wire.Writer{Buffer: requests[id]}
			w.PutUint(uint64(g.ID))
			requests[id] = w.Buffer
		}
	}
	var search wire.Writer
	for _, g := range unconfirmed {
		search.PutUint(uint64(g.ID))
	}
	finishCall := func() {
		openCount--
		if openCount == 0 {
			d.voterPolling.isActive = false
			for _, g := range groups {
				d.updateVoteFloor(g, answers)
			}
			for _, g := range unconfirmed {
				longest, _ := d.findLongestLog(g, answers, false)
				getState(g).voteFloor.membership = longest.membership
			}
		}
	}
	for _, p := range d.Peers.ListPeers() {
		if p.Link.IsAlive {
			requests[p.ID] = append(requests[p.ID], search.Buffer...)
		}
		if requests[p.ID] != nil {
			openCount += 2
			d.pollIsolation(p.ID, groups, finishCall)
			d.Calls.StartCall(p.ID, transport.Control, methodGetVoterStates, requests[p.ID], voterPollTimeout,
				func(result rpc.Result) {
					if result.Err == nil && (d.marker.isCopy || !p.Link.IsFailed) {
						answers[p.ID] = decodeVoterStates(p.ID, result.Payload)
					}
					finishCall()
				})
		}
	}
	finishCall()
}

// listPolledNodes returns the voters of every membership that may be the current one, in ascending order.
func (d *Detector) listPolledNodes(g *group.Group) (nodes []ids.Node) {
	state := getState(g)
	members := g.GetMembership().Members
	if entry := d.Routes.FindRoute(g.ID); entry != nil {
		members = slices.Concat(members, entry.Membership.Members)
	}
	if state.voteFloor.membership != nil {
		members = slices.Concat(members, state.voteFloor.membership.Members)
	}
	for _, member := range members {
		if member.CanVote() {
			nodes = append(nodes, member.Node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (d *Detector) updateVoteFloor(g *group.Group, answers voterStates) {
	state := getState(g)
	f := &state.voteFloor
	if g.IsClosed {
		return
	}
	if f.firstPollTime == 0 {
		f.firstPollTime = d.Now()
	}
	longest, highestTerm := d.findLongestLog(g, answers, false)
	f.membership, f.awaitedNodes = longest.membership, nil
	for _, member := range longest.membership.Members {
		if d.isAnswerMissing(g, member, answers) {
			f.awaitedNodes = append(f.awaitedNodes, member.Node)
		}
	}
	if !d.marker.isCopy {
		d.updateHolder(g, answers)
	}
	switch {
	case !d.marker.isCopy && d.Now()-f.firstPollTime >= voteFloorTimeout:
		// A learner's log cannot win an election, and has counted toward no commit.
		longestOfVoter, _ := d.findLongestLog(g, answers, true)
		g.LowerVoteFloor(longestOfVoter.logEnd)
	case len(f.awaitedNodes) == 0:
		if d.marker.isCopy && state.verification == stateUnverified {
			g.AbstainThrough(highestTerm)
		}
		g.LowerVoteFloor(longest.logEnd)
		d.applyEvent(g, votersAnswered)
		f.awaitedNodes = []ids.Node{longest.node}
		d.planElection(g, answers, longest.logEnd)
	}
}

// findLongestLog skips the replicas that have removed this one or were removed by it. After a recovery, they have
// another history. skipsLearners also skips the holders that have failed to deliver.
func (d *Detector) findLongestLog(g *group.Group, answers voterStates, skipsLearners bool) (longest voterState, highestTerm uint64) {
	longest, highestTerm = d.getVoterState(g), g.GetTerm()
	for _, p := range d.Peers.ListPeers() {
		state, hasReplica := answers[p.ID][g.ID]
		if !hasReplica || state.membership.HasRemoved(g.GetSelf().ID) ||
			g.GetCommittedMembership().HasRemoved(state.replica) {
			continue
		}
		if member, _ := state.membership.FindMember(state.replica); skipsLearners &&
			(!member.CanVote() || getState(g).voteFloor.holder.hasFailed(p.ID)) {
			continue
		}
		highestTerm = max(highestTerm, state.term)
		if state.logEnd.IsAfter(longest.logEnd) {
			longest = state
		}
	}
	return longest, highestTerm
}

func (d *Detector) isAnswerMissing(g *group.Group, member raft.Member, answers voterStates) bool {
	if !member.CanVote() || member.Node == d.Config.ID {
		return false
	}
	if link := g.GetLink(member.Node); !d.marker.isCopy {
		isConnecting := d.isConnecting(d.Peers.EnsurePeer(member.Node))
		return answers[member.Node] == nil && (link.CanReach(member) || isConnecting) && !link.IsFailed
	}
	state, hasReplica := answers[member.Node][g.ID]
	return answers[member.Node] == nil || d.isAwaitedByCopy(member) ||
		(hasReplica && (state.replica == deletedReplica || state.membership.HasRemoved(g.GetSelf().ID)))
}
