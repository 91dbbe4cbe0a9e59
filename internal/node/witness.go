package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	maxRetiredCount = 16
	// divergedBootID makes a witness contradict every boot of its incarnation, because their IDs are odd.
	divergedBootID = 2
	// witnessTimeout is how long reachable peers have to contradict a starting node, beyond the majority
	// that must confirm it.
	witnessTimeout = 300 * time.Millisecond
	// witnessSaveDelay is how long positions wait for another WAL write, within walProbeInterval of a replica's write.
	witnessSaveDelay = 100 * time.Millisecond
	methodGetWitness = "node.witness"
)

// witness is the furthest that this node has seen a peer's disk get. It is durable, so that a disk which
// comes back without writes that it confirmed is noticed.
type witness struct {
	address     string
	incarnation ids.Incarnation
	bootNumber  uint64
	bootID      uint64
	sequence    uint64 // the peer's WAL was durable through here
	retired     []ids.Incarnation
}

// contradicts reports whether a disk with this incarnation and boot history has lost witnessed writes.
func (w *witness) contradicts(incarnation ids.Incarnation, boots []boot) bool {
	if incarnation != w.incarnation {
		return slices.Contains(w.retired, incarnation)
	}
	i := slices.IndexFunc(boots, func(b boot) bool { return b.number == w.bootNumber })
	if i < 0 {
		return w.bootNumber > boots[0].number // otherwise the history no longer reaches back that far
	}
	return boots[i].id != w.bootID || i+1 < len(boots) && w.sequence >= boots[i+1].startSequence
}

func (w *witness) advance(incarnation ids.Incarnation, current boot) {
	if w.incarnation != 0 && w.incarnation != incarnation {
		w.retired = append(w.retired[max(0, len(w.retired)+1-maxRetiredCount):], w.incarnation)
	}
	if w.bootID != current.id {
		w.incarnation, w.bootNumber, w.bootID, w.sequence = incarnation, current.number, current.id, current.startSequence
	}
}

func (w *witness) encode(writer *wire.Writer) {
	writer.PutString(w.address)
	writer.PutUint(uint64(w.incarnation))
	writer.PutUint(w.bootNumber)
	writer.PutUint(w.bootID)
	writer.PutUint(w.sequence)
	writer.PutCount(len(w.retired))
	for _, incarnation := range w.retired {
		writer.PutUint(uint64(incarnation))
	}
}

func decodeWitness(r *wire.Reader) witness {
	w := witness{address: r.GetString(), incarnation: ids.Incarnation(r.GetUint()), bootNumber: r.GetUint(), bootID: r.GetUint(), sequence: r.GetUint()}
	for count := r.GetCount(); count > 0; count-- {
		w.retired = append(w.retired, ids.Incarnation(r.GetUint()))
	}
	return w
}

func (n *Node) saveWitness(p *peer) {
	if p.witness.incarnation != 0 {
		p.witness.encode(n.wal.beginRecord(recordWitness, uint64(p.id)))
		n.wal.endRecord(false)
		p.savedSequence = p.witness.sequence
	}
}

func (p *peer) hasUnsavedPosition() bool { return p.witness.sequence != p.savedSequence }

// saveWitnessedPositions adds a few bytes per peer to the WAL write that is about to start.
func (n *Node) saveWitnessedPositions() {
	if len(n.wal.openWaiters.groups) > 0 {
		n.wal.groupWriteStart = n.now()
	}
	if !slices.ContainsFunc(n.peerList, (*peer).hasUnsavedPosition) {
		return
	}
	w := n.wal.beginRecord(recordPositions, 0)
	for _, p := range n.peerList {
		if p.hasUnsavedPosition() {
			w.PutUint(uint64(p.id))
			w.PutUint(p.witness.sequence)
			p.savedSequence = p.witness.sequence
		}
	}
	n.wal.endRecord(true)
}

// isWitnessWriteDue reports that the peers' positions after the last appends have found no write to carry them.
func (n *Node) isWitnessWriteDue() bool {
	return n.now()-n.wal.groupWriteStart < walProbeInterval && n.now()-n.wal.writeStart >= witnessSaveDelay &&
		slices.ContainsFunc(n.peerList, (*peer).hasUnsavedPosition)
}

// serveWitness replies with this node's witness of a third node. A request with that node's boots also makes this
// node a witness of the last one.
func (n *Node) serveWitness(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	id := ids.Node(r.GetUint())
	if r.Err != nil || id < 0 || id > ids.MaxNode || id == n.config.ID {
		reply(nil)
		return
	}
	p := n.getPeer(id)
	if len(r.Buffer) > 0 {
		incarnation, boots := ids.Incarnation(r.GetUint()), decodeBoots(&r)
		// A delayed request must not retire a newer incarnation.
		isKnown := p.witness.incarnation == incarnation || p.witness.incarnation == 0
		if r.Err == nil && isKnown && p.witness.bootID != boots[len(boots)-1].id && !p.witness.contradicts(incarnation, boots) {
			advanced := p.witness
			advanced.advance(incarnation, boots[len(boots)-1])
			n.replaceWitness(p, advanced)
		}
	}
	var w wire.Writer
	p.witness.encode(&w)
	reply(w.Buffer)
}

// replaceWitness drops the accepted boot, which another node's witness supersedes or contradicts.
func (n *Node) replaceWitness(p *peer, replacement witness) {
	p.witness, p.bootID, p.lastHeard, p.copyBoots = replacement, 0, 0, nil
	n.saveWitness(p)
	n.updateLiveness(p)
}

// verifyBoot withholds the confirmation of a peer's boot until its witness is durable, and the other live voters
// of their common groups have had witnessTimeout to show theirs. Two processes that were started from one disk
// may each reach only one of those voters. The boot of a copy goes to all nodes, because any of them can become
// such a voter later.
func (n *Node) verifyBoot(p *peer, boots []boot, isCopy bool) {
	session := p.link.Session
	finishCheck := func() {
		if p.link.Session == session {
			if p.openCheckCount--; p.openCheckCount == 0 {
				n.sendHeartbeat(p)
			}
		}
	}
	others := n.listCommonVoters(p.id)
	if p.copyBoots = nil; isCopy {
		p.copyBoots, others = boots, slices.DeleteFunc(slices.Clone(n.peerList), func(other *peer) bool { return !other.link.IsAlive })
	}
	p.openCheckCount = 1 + len(others)
	n.saveWitness(p)
	n.afterSync(finishCheck)
	for _, other := range others {
		n.compareWitness(p, boots, other, finishCheck)
	}
}

// relayCopyBoots tells a peer that has come up which copies this node has accepted.
func (n *Node) relayCopyBoots(other *peer) {
	for _, p := range n.peerList {
		if p.copyBoots != nil && p != other {
			n.compareWitness(p, p.copyBoots, other, func() {})
		}
	}
}

// compareWitness checks the accepted boots of p against the witness that other has. It calls done after the first
// attempt, and repeats one that was lost.
func (n *Node) compareWitness(p *peer, boots []boot, other *peer, done func()) {
	session := p.link.Session
	var request wire.Writer
	if request.PutUint(uint64(p.id)); p.copyBoots != nil {
		request.PutUint(uint64(p.link.Incarnation))
		encodeBoots(&request, boots)
	}
	n.call(other.id, transport.Control, methodGetWitness, request.Buffer, witnessTimeout, func(result CallResult) {
		r := wire.Reader{Buffer: result.Payload}
		switch shown := decodeWitness(&r); {
		case p.link.Session != session || p.bootID == 0 || n.isStopped:
		case errors.Is(result.Err, ErrOutcomeUnknown):
			n.compareWitness(p, boots, other, func() {})
		case r.Err == nil && shown.contradicts(p.link.Incarnation, boots):
			bootID := p.bootID
			n.replaceWitness(p, p.mergeContradiction(shown, boots))
			n.contradictBoot(p, bootID)
		}
		done()
	})
}

// mergeContradiction returns the witness to keep after shown has contradicted the accepted boots. It never admits a
// disk that lacks a boot which this node, in any of its processes, may have confirmed.
func (p *peer) mergeContradiction(shown witness, boots []boot) witness {
	confirmed := p.witness
	if p.openCheckCount > 0 {
		confirmed = p.previousWitness
	}
	switch {
	case shown.incarnation != p.witness.incarnation || shown.incarnation != confirmed.incarnation:
		return shown
	case shown.bootID == confirmed.bootID || shown.bootID == divergedBootID:
		return shown
	case shown.bootNumber <= confirmed.bootNumber:
		// Each twin may have acknowledged writes that the other lacks, so neither may continue.
		confirmed.bootID = divergedBootID
		return confirmed
	case slices.ContainsFunc(boots, func(b boot) bool { return b.id == shown.bootID }):
		return shown // a successor of the confirmed boot
	}
	return confirmed // only the history of the shown boot can tell a restart from a twin
}

// listCommonVoters returns the other live nodes that vote in a group together with this node and id.
func (n *Node) listCommonVoters(id ids.Node) (voters []*peer) {
	for _, g := range n.groupList {
		members := g.GetMembership().Members
		if !g.IsVoter() || !slices.ContainsFunc(members, func(member raft.Member) bool { return member.Node == id && member.CanVote() }) {
			continue
		}
		for _, member := range members {
			if other := n.getPeer(member.Node); member.CanVote() && other.id != id && other.link.IsAlive && !slices.Contains(voters, other) {
				voters = append(voters, other)
			}
		}
	}
	return voters
}

func (n *Node) contradictBoot(p *peer, bootID uint64) {
	if p.contradictedBootID != bootID {
		n.logger.Warn("peer's disk has lost confirmed writes; telling it to rebuild", "peer", p.id)
		p.contradictedBootID = bootID
		n.sendHeartbeat(p)
	}
}

func newPlacedMembership(placement *controller.Group) *raft.Membership {
	membership := &raft.Membership{}
	for _, id := range placement.Voters {
		membership.Members = append(membership.Members, raft.Member{Node: id, IsVoter: true})
	}
	return membership
}

// isConfirmedBy reports whether a majority of membership, counting this node, has found no contradiction in this
// boot. Until then a replica neither votes nor answers. A copied directory may be of any age, and a single voter
// may have seen its later writes, so it needs all of them.
func (n *Node) isConfirmedBy(membership *raft.Membership) bool {
	switch {
	case n.marker.isCopy:
		if slices.ContainsFunc(membership.Members, n.isAwaitedByCopy) {
			return false
		}
	case n.getBoot().number == 1:
		return true // nothing came before that could be lost
	case !membership.HasQuorum(func(member raft.Member) bool {
		return member.Node == n.config.ID || n.getPeer(member.Node).confirmingIncarnation != 0
	}):
		return false
	}
	return n.networkStartTime != 0 && (n.now()-n.networkStartTime >= witnessTimeout ||
		!slices.ContainsFunc(n.peerList, func(p *peer) bool { return p.confirmingIncarnation == 0 }))
}

// isAwaitedByCopy reports whether member has yet to confirm a copied directory. A voter that has lost its own
// disk has lost its witnesses too, and never can.
func (n *Node) isAwaitedByCopy(member raft.Member) bool {
	confirming := n.getPeer(member.Node).confirmingIncarnation
	return member.CanVote() && member.Node != n.config.ID && (confirming == 0 || confirming != member.Incarnation)
}

func (n *Node) describeUnconfirmed(replicaCount int) string {
	if !n.marker.isCopy {
		return fmt.Sprintf("%d replicas wait for a majority of their group to confirm this node's disk", replicaCount)
	}
	var awaited []ids.Node
	for _, g := range n.groupList {
		if g.HasVoteFloor() {
			awaited = append(awaited, g.voteFloor.awaitedNodes...)
		}
		for _, member := range g.GetMembership().Members {
			if !g.isConfirmed && n.isAwaitedByCopy(member) {
				awaited = append(awaited, member.Node)
			}
		}
	}
	slices.Sort(awaited)
	return fmt.Sprintf("the data directory is a copy, and %d replicas wait for nodes %v to confirm that it is current; "+
		"start those nodes, or run `pacelog group recover` if their disks are lost", replicaCount, slices.Compact(awaited))
}
