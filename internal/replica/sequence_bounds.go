package replica

import (
	"bytes"

	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// From version.Cluster5 on, the sequence bounds are replicated state, which checkpoints and producer files hold. At
// version.Cluster4 each replica has its own, and stores them only in its base.

// storedBounds is the sequence bounds of a producer outside the table. They apply while origin is State.boundsOrigin.
type storedBounds struct {
	origin Version
	list   []sequenceBound
}

// getStoredBounds includes the bound of the committed group count, which a growth replaces while p is outside the table.
func (s *State) getStoredBounds(p *producer) storedBounds {
	if p.key.name == "" || s.GroupCount.Number == 0 {
		return storedBounds{}
	}
	return storedBounds{s.boundsOrigin, p.beforeGroupCount.listBounds(s.GroupCount.Number)}
}

// discardSequenceBounds applies an entry after which the bounds may be too low, or differ between the replicas.
func (r *Replica) discardSequenceBounds(entry *raft.Entry) {
	r.state.boundsOrigin, r.state.groupCountTerm = Version{entry.Term, int64(entry.Index)}, 0
	for _, p := range r.producers.list {
		if last := p.beforeGroupCount; last != nil {
			p.beforeGroupCount = &storedAppend{epoch: last.epoch, sequence: last.sequence, offset: last.offset}
		}
	}
}

func (b storedBounds) encode(w *wire.Writer) {
	b.origin.encode(w)
	encodeBounds(w, b.list)
}

func encodeBounds(w *wire.Writer, bounds []sequenceBound) {
	w.PutCount(len(bounds))
	for _, bound := range bounds {
		w.PutInt(bound.groupCount)
		w.PutInt(bound.epoch)
		w.PutInt(bound.sequence)
	}
}

func decodeBounds(r *wire.Reader) (bounds []sequenceBound) {
	for range r.GetCount() {
		bounds = append(bounds, sequenceBound{r.GetInt(), r.GetInt(), r.GetInt()})
	}
	return bounds
}

func (s *State) encodeBoundsState(w *wire.Writer) {
	w.PutUint(s.groupCountTerm)
	s.boundsOrigin.encode(w)
}

func (s *State) decodeBoundsState(r *wire.Reader) {
	s.groupCountTerm, s.boundsOrigin = r.GetUint(), decodeVersion(r)
}

// sequenceBoundsMarker cannot start the unwritten evictions, which follow: it has a negative range and an invalid count.
const sequenceBoundsMarker = "\x01\x01\xff\xff\xff\xff\x7f"

// encodeSequenceBounds follows the state in a base of version.Cluster4, and lists its producers in the same order.
func (r *Replica) encodeSequenceBounds(w *wire.Writer) {
	if r.state.GetClusterVersion() != version.Cluster4 || r.state.GroupCount.Number == 0 {
		return
	}
	w.Buffer = append(w.Buffer, sequenceBoundsMarker...)
	w.PutUint(r.state.groupCountTerm)
	for _, p := range r.producers.list {
		if p.beforeGroupCount != nil {
			encodeBounds(w, p.beforeGroupCount.earlier)
		}
	}
}

func (r *Replica) decodeSequenceBounds(reader *wire.Reader) {
	var hasBounds bool
	if reader.Buffer, hasBounds = bytes.CutPrefix(reader.Buffer, []byte(sequenceBoundsMarker)); !hasBounds {
		return
	}
	r.state.groupCountTerm = reader.GetUint()
	for _, p := range r.producers.list {
		if p.beforeGroupCount != nil {
			p.beforeGroupCount.earlier = decodeBounds(reader)
		}
	}
}
