package rollback

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	maxRetiredCount = 16
	// divergedBootID makes a peerWALPosition contradict every boot of its incarnation, because their IDs are odd.
	divergedBootID = 2
	// contradictionTimeout is how long reachable peers have to contradict a starting node, beyond the majority
	// that must confirm it.
	contradictionTimeout = 300 * time.Millisecond
	methodGetPosition    = "node.witness"
)

// peerWALPosition is the furthest that this node has seen a peer's disk get. It is durable, so that a disk which
// comes back without writes that it confirmed is noticed.
type peerWALPosition struct {
	address     string
	incarnation ids.Incarnation
	bootNumber  uint64
	bootID      uint64
	sequence    uint64 // the peer's WAL was durable through here
	retired     []ids.Incarnation
}

// contradicts reports whether a disk with this incarnation and boot history has lost writes at or below this position.
func (w *peerWALPosition) contradicts(incarnation ids.Incarnation, boots []datadir.Boot) bool {
	if incarnation != w.incarnation {
		return slices.Contains(w.retired, incarnation)
	}
	i := slices.IndexFunc(boots, func(b datadir.Boot) bool { return b.Number == w.bootNumber })
	if i < 0 {
		// The history starts no later than the newest boot that this node has confirmed; see datadir.SelectBoots.
		return w.bootNumber > boots[0].Number
	}
	return boots[i].ID != w.bootID || (i+1 < len(boots) && w.sequence >= boots[i+1].StartSequence)
}

// advance requires that the position is empty or of incarnation.
func (w *peerWALPosition) advance(incarnation ids.Incarnation, current datadir.Boot) {
	if w.bootID != current.ID {
		w.incarnation, w.bootNumber, w.bootID, w.sequence = incarnation, current.Number, current.ID, current.StartSequence
	}
}

func (w *peerWALPosition) encode(writer *wire.Writer) {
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

func decodePosition(r *wire.Reader) peerWALPosition {
	w := peerWALPosition{
		address: r.GetString(), incarnation: ids.Incarnation(r.GetUint()), bootNumber: r.GetUint(), bootID: r.GetUint(),
		sequence: r.GetUint(),
	}
	for count := r.GetCount(); count > 0; count-- {
		w.retired = append(w.retired, ids.Incarnation(r.GetUint()))
	}
	return w
}

// servePosition replies with the position that this node has recorded for a third node. A request with that
// node's boots selects the position by their incarnation, and also advances it to the last one.
func (d *Detector) servePosition(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	id := ids.Node(r.GetUint())
	if r.Err != nil || id < 0 || id > ids.MaxNode || id == d.Config.ID {
		reply(nil)
		return
	}
	p := d.Peers.EnsurePeer(id)
	state := getPeerState(p)
	position := &state.position
	if len(r.Buffer) > 0 {
		incarnation, boots := ids.Incarnation(r.GetUint()), datadir.DecodeBoots(&r)
		position = state.selectPosition(incarnation)
		// A delayed request must not retire a newer incarnation.
		isKnown := position.incarnation == incarnation || position.incarnation == 0
		if r.Err == nil && isKnown && position.bootID != boots[len(boots)-1].ID && !position.contradicts(incarnation, boots) {
			position.advance(incarnation, boots[len(boots)-1])
			if position == &state.position {
				d.replacePosition(p, *position)
			} else {
				d.savePosition(p)
			}
		}
	}
	var w wire.Writer
	position.encode(&w)
	state.requirement.encode(&w)
	reply(w.Buffer)
}

// replacePosition drops the accepted boot, which another node's recorded position supersedes or contradicts.
func (d *Detector) replacePosition(p *peers.Peer, replacement peerWALPosition) {
	state := getPeerState(p)
	state.setPosition(replacement)
	state.copyBoots = nil
	d.savePosition(p)
	d.Peers.RejectBoot(p)
}

// CheckBoot reports whether the last of boots may be accepted. Otherwise it tells p to rebuild its data.
func (d *Detector) CheckBoot(p *peers.Peer, incarnation ids.Incarnation, boots []datadir.Boot) bool {
	state := getPeerState(p)
	d.noteReturningDisk(p, incarnation)
	d.announceRequirement(p, incarnation)
	position, current := state.selectPosition(incarnation), boots[len(boots)-1]
	// Before version.Cluster6, a node that cannot store its reset restarts until boots no longer reaches back to the position.
	// Until then the position decides: a boot is also contradicted if a later one has merely superseded it.
	inheritsContradiction := position.incarnation == incarnation && position.bootNumber < boots[0].Number &&
		slices.ContainsFunc(boots, func(b datadir.Boot) bool { return b.ID == state.contradictedBootID })
	if position.contradicts(incarnation, boots) || current.ID == state.contradictedBootID || inheritsContradiction {
		d.contradictBoot(p, current.ID)
		return false
	}
	return true
}

// IsVerifyingBoot reports that this node still withholds its confirmation of the accepted boot of p.
func (d *Detector) IsVerifyingBoot(p *peers.Peer) bool { return getPeerState(p).openCheckCount > 0 }

// ObserveSequence takes the durable WAL sequence from the header of a frame.
func (d *Detector) ObserveSequence(p *peers.Peer, sequence uint64) {
	state := getPeerState(p)
	state.position.sequence = max(state.position.sequence, sequence)
	if !state.hasAdvanced && d.hasUnsavedPosition(p) {
		state.hasAdvanced = true
		d.advancedPeers = append(d.advancedPeers, p)
	}
}

func (d *Detector) GetKnownIncarnation(p *peers.Peer) ids.Incarnation {
	return getPeerState(p).position.incarnation
}

// GetKnownAddress returns the address of the last accepted boot of p, or "". It survives restarts.
func (d *Detector) GetKnownAddress(p *peers.Peer) string { return getPeerState(p).position.address }

// VerifyBoot withholds the confirmation of a peer's boot until its position is durable, and the other live voters
// of their common groups have had contradictionTimeout to show theirs. Two processes that were started from one disk
// may each reach only one of those voters. The boot of a copy goes to all nodes, because any of them can become
// such a voter later.
func (d *Detector) VerifyBoot(p *peers.Peer, boots []datadir.Boot, isCopy bool) {
	state := getPeerState(p)
	state.switchIncarnation(p.Description.Incarnation)
	state.forgetHiddenDisk(p.Description.Incarnation)
	state.position.address = p.Description.PeerAddress
	state.previousPosition = state.position
	state.position.advance(p.Description.Incarnation, boots[len(boots)-1])
	session := p.Link.Session
	finishCheck := func() {
		if p.Link.Session == session {
			state.openCheckCount--
			if state.openCheckCount == 0 {
				d.Peers.SendHeartbeat(p)
			}
		}
	}
	others := d.listCommonVoters(p.ID)
	state.copyBoots = nil
	if isCopy {
		state.copyBoots, others = boots, slices.DeleteFunc(slices.Clone(d.Peers.ListPeers()),
			func(other *peers.Peer) bool { return !other.Link.IsAlive })
	}
	state.openCheckCount = 1 + len(others)
	d.savePosition(p)
	d.WAL.AfterSync(finishCheck)
	for _, other := range others {
		d.comparePosition(p, boots, isCopy, other, finishCheck)
	}
}

// RelayCopyBoots tells a peer that has come up which copies this node has accepted.
func (d *Detector) RelayCopyBoots(other *peers.Peer) {
	for _, p := range d.Peers.ListPeers() {
		if getPeerState(p).copyBoots != nil && p != other {
			d.comparePosition(p, getPeerState(p).copyBoots, true, other, func() {})
		}
	}
}

// comparePosition checks the accepted boots of p against the position that other has. It calls done after the first
// attempt, and repeats one that was lost.
func (d *Detector) comparePosition(p *peers.Peer, boots []datadir.Boot, sendsBoots bool, other *peers.Peer, done func()) {
	session := p.Link.Session
	var request wire.Writer
	request.PutUint(uint64(p.ID))
	if sendsBoots {
		request.PutUint(uint64(p.Link.Incarnation))
		datadir.EncodeBoots(&request, boots)
	}
	d.Calls.StartCall(other.ID, transport.Control, methodGetPosition, request.Buffer, contradictionTimeout,
		func(result rpc.Result) {
			r := wire.Reader{Buffer: result.Payload}
			switch shown := decodePosition(&r); {
			case p.Link.Session != session || p.BootID == 0 || d.IsStopped():
			case errors.Is(result.Err, nodeerr.ErrOutcomeUnknown):
				d.comparePosition(p, boots, sendsBoots, other, func() {})
			case r.Err == nil && !sendsBoots && slices.Contains(shown.retired, p.Link.Incarnation):
				d.comparePosition(p, boots, true, other, done) // other may still have its position as a superseded one
				return
			case r.Err == nil && shown.contradicts(p.Link.Incarnation, boots):
				bootID := p.BootID
				d.replacePosition(p, d.mergeContradiction(p, shown, boots))
				d.contradictBoot(p, bootID)
			case r.Err == nil && getPeerState(p).requirement.merge(decodeRequirement(&r)):
				d.savePosition(p)
				d.announceRequirement(p, p.Link.Incarnation)
			}
			done()
		})
}

// mergeContradiction returns the position to keep after shown has contradicted the accepted boots. It never admits a
// disk that lacks a boot which this node, in any of its processes, may have confirmed.
func (d *Detector) mergeContradiction(p *peers.Peer, shown peerWALPosition, boots []datadir.Boot) peerWALPosition {
	state := getPeerState(p)
	confirmed := state.position
	if state.openCheckCount > 0 {
		confirmed = state.previousPosition
	}
	switch {
	case shown.incarnation != state.position.incarnation || shown.incarnation != confirmed.incarnation:
		return shown
	case shown.bootID == confirmed.bootID || shown.bootID == divergedBootID:
		return shown
	case shown.bootNumber <= confirmed.bootNumber:
		// Each process may have acknowledged writes that the other lacks, so neither may continue.
		confirmed.bootID = divergedBootID
		return confirmed
	case slices.ContainsFunc(boots, func(b datadir.Boot) bool { return b.ID == shown.bootID }):
		return shown // a successor of the confirmed boot
	}
	return confirmed // only the history of the shown boot can tell a restart from a duplicate
}

// listCommonVoters returns the other live nodes that vote in a group together with this node and id.
func (d *Detector) listCommonVoters(id ids.Node) (voters []*peers.Peer) {
	for _, g := range d.Groups.ListGroups() {
		members := g.GetMembership().Members
		if !g.IsVoter() || !slices.ContainsFunc(members, func(member raft.Member) bool {
			return member.Node == id && member.CanVote()
		}) {
			continue
		}
		for _, member := range members {
			if other := d.Peers.EnsurePeer(member.Node); member.CanVote() && other.ID != id && other.Link.IsAlive &&
				!slices.Contains(voters, other) {
				voters = append(voters, other)
			}
		}
	}
	return voters
}

func (d *Detector) contradictBoot(p *peers.Peer, bootID uint64) {
	state := getPeerState(p)
	if state.contradictedBootID != bootID {
		d.Logger.Warn("peer's disk has lost confirmed writes; telling it to rebuild", "peer", p.ID)
		state.contradictedBootID = bootID
		d.Peers.SendHeartbeat(p)
	}
}
