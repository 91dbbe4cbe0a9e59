package rollback

import (
	"maps"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/version"
)

// Records is the durable state of this package, as a replay of the WAL finds it.
type Records struct {
	boots     []datadir.Boot
	positions map[ids.Node]peerWALPosition
	fields    map[ids.Node]positionFields
}

// ApplyRecord takes a RecordNodeState, RecordPeerPosition or RecordPeerSequences. An error is left in its body.
func (r *Records) ApplyRecord(record walwriter.Record) {
	if r.positions == nil {
		r.positions, r.fields = map[ids.Node]peerWALPosition{}, map[ids.Node]positionFields{}
	}
	switch body := record.Body; record.Kind {
	case walwriter.RecordNodeState:
		r.boots = datadir.DecodeBoots(body)
	case walwriter.RecordPeerPosition:
		r.positions[ids.Node(record.ID)] = decodePosition(body)
		r.fields[ids.Node(record.ID)] = decodePositionFields(body)
	case walwriter.RecordPeerSequences:
		for len(body.Buffer) > 0 && body.Err == nil {
			id, sequence := ids.Node(body.GetUint()), body.GetUint()
			if known, isKnown := r.positions[id]; isKnown { // otherwise a later node state has it
				known.sequence = sequence
				r.positions[id] = known
			}
		}
	}
}

// RestoreState checks the marker in directory against a WAL that ends at lastSequence, and adds this boot.
// The error wraps vfs.ErrDamaged if that WAL has lost writes. It blocks.
func (d *Detector) RestoreState(directory string, lastSequence uint64, replayed *Records) error {
	if err := d.openMarker(directory, lastSequence, replayed.boots); err != nil {
		return err
	}
	var confirmedNumbers []uint64
	for _, id := range slices.Sorted(maps.Keys(replayed.positions)) {
		p := d.Peers.EnsurePeer(id)
		getPeerState(p).position, getPeerState(p).positionFields = replayed.positions[id], replayed.fields[id]
		getPeerState(p).savedSequence = replayed.positions[id].sequence
		confirmedNumbers = append(confirmedNumbers, replayed.fields[id].confirmedBootNumber)
	}
	d.Directory.AddBoot(replayed.boots, lastSequence+1, confirmedNumbers)
	return nil
}

// SaveState writes the boots and every peer's position.
func (d *Detector) SaveState() {
	datadir.EncodeBoots(d.WAL.BeginRecord(walwriter.RecordNodeState, 0), d.Directory.GetBoots())
	d.WAL.EndRecord(false)
	d.savedVersion = d.Directory.GetClusterVersion()
	for _, p := range d.Peers.ListPeers() {
		d.savePosition(p)
	}
}

// saveNewFields follows a join or a finalization that permits the fields of version.Cluster6. The next WAL write takes them.
func (d *Detector) saveNewFields() {
	if d.savedVersion < version.Cluster6 && d.Directory.GetClusterVersion() >= version.Cluster6 {
		d.savedVersion = d.Directory.GetClusterVersion()
		for _, p := range d.Peers.ListPeers() {
			d.writePosition(p, true)
		}
	}
}

func (d *Detector) HasUnsavedPositions() bool {
	return slices.ContainsFunc(d.advancedPeers, d.hasUnsavedPosition)
}

func (d *Detector) savePosition(p *peers.Peer) {
	d.writePosition(p, false)
	getPeerState(p).savedSequence = getPeerState(p).position.sequence
}

func (d *Detector) writePosition(p *peers.Peer, isLazy bool) {
	if state := getPeerState(p); state.position.incarnation != 0 {
		w := d.WAL.BeginRecord(walwriter.RecordPeerPosition, uint64(p.ID))
		state.position.encode(w)
		state.encode(w, d.Directory.GetClusterVersion())
		d.WAL.EndRecord(isLazy)
	}
}

func (d *Detector) hasUnsavedPosition(p *peers.Peer) bool {
	state := getPeerState(p)
	return state.position.sequence != state.savedSequence
}

// SaveChangedSequences adds a few bytes per peer to the WAL write that is about to start.
func (d *Detector) SaveChangedSequences() {
	if !d.HasUnsavedPositions() {
		return
	}
	w := d.WAL.BeginRecord(walwriter.RecordPeerSequences, 0)
	for _, p := range d.advancedPeers {
		getPeerState(p).hasAdvanced = false
		if d.hasUnsavedPosition(p) {
			w.PutUint(uint64(p.ID))
			w.PutUint(getPeerState(p).position.sequence)
			getPeerState(p).savedSequence = getPeerState(p).position.sequence
		}
	}
	d.advancedPeers = d.advancedPeers[:0]
	d.WAL.EndRecord(true)
}
