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
	boots      []datadir.Boot
	positions  map[ids.Node]peerWALPosition
	superseded map[ids.Node][]peerWALPosition
}

// ApplyRecord takes a RecordNodeState, RecordPeerPosition or RecordPeerSequences. An error is left in its body.
func (r *Records) ApplyRecord(record walwriter.Record) {
	if r.positions == nil {
		r.positions, r.superseded = map[ids.Node]peerWALPosition{}, map[ids.Node][]peerWALPosition{}
	}
	switch body := record.Body; record.Kind {
	case walwriter.RecordNodeState:
		r.boots = datadir.DecodeBoots(body)
	case walwriter.RecordPeerPosition:
		r.positions[ids.Node(record.ID)] = decodePosition(body)
		r.superseded[ids.Node(record.ID)] = decodeSuperseded(body)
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
	d.Directory.AddBoot(replayed.boots, lastSequence+1)
	for _, id := range slices.Sorted(maps.Keys(replayed.positions)) {
		p := d.Peers.EnsurePeer(id)
		getPeerState(p).position, getPeerState(p).superseded = replayed.positions[id], replayed.superseded[id]
		getPeerState(p).savedSequence = replayed.positions[id].sequence
	}
	return nil
}

// SaveState writes the boots and every peer's position.
func (d *Detector) SaveState() {
	datadir.EncodeBoots(d.WAL.BeginRecord(walwriter.RecordNodeState, 0), d.Directory.GetBoots())
	d.WAL.EndRecord(false)
	for _, p := range d.Peers.ListPeers() {
		d.savePosition(p)
	}
}

func (d *Detector) HasUnsavedPositions() bool {
	return slices.ContainsFunc(d.advancedPeers, d.hasUnsavedPosition)
}

func (d *Detector) savePosition(p *peers.Peer) {
	state := getPeerState(p)
	if state.position.incarnation != 0 {
		w := d.WAL.BeginRecord(walwriter.RecordPeerPosition, uint64(p.ID))
		state.position.encode(w)
		if d.Directory.GetClusterVersion() >= version.Cluster5 {
			encodeSuperseded(w, state.superseded)
		}
		d.WAL.EndRecord(false)
		state.savedSequence = state.position.sequence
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
