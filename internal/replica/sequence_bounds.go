package replica

import (
	"bytes"

	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// Earlier builds of version.Cluster4 must be able to read checkpoints and producer files, so storedAppend.earlier is
// stored only in a base, which no other node reads.

// sequenceBoundsMarker cannot start the unwritten evictions, which follow: it has a negative range and an invalid count.
const sequenceBoundsMarker = "\x01\x01\xff\xff\xff\xff\x7f"

// encodeSequenceBounds follows the encoded state, whose producers it lists in the same order.
func (r *Replica) encodeSequenceBounds(w *wire.Writer) {
	if r.state.GetClusterVersion() < version.Cluster4 || r.state.GroupCount.Number == 0 {
		return
	}
	w.Buffer = append(w.Buffer, sequenceBoundsMarker...)
	w.PutUint(r.groupCountTerm)
	for _, p := range r.producers.list {
		if p.beforeGroupCount == nil {
			continue
		}
		w.PutCount(len(p.beforeGroupCount.earlier))
		for _, bound := range p.beforeGroupCount.earlier {
			w.PutInt(bound.groupCount)
			w.PutInt(bound.epoch)
			w.PutInt(bound.sequence)
		}
	}
}

func (r *Replica) decodeSequenceBounds(reader *wire.Reader) {
	var hasBounds bool
	if reader.Buffer, hasBounds = bytes.CutPrefix(reader.Buffer, []byte(sequenceBoundsMarker)); !hasBounds {
		return
	}
	r.groupCountTerm = reader.GetUint()
	for _, p := range r.producers.list {
		if p.beforeGroupCount == nil {
			continue
		}
		for range reader.GetCount() {
			p.beforeGroupCount.earlier = append(p.beforeGroupCount.earlier, sequenceBound{reader.GetInt(), reader.GetInt(), reader.GetInt()})
		}
	}
}
