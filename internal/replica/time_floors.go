package replica

import (
	"slices"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

func encodeTimeFloors(w *wire.Writer, floors []segment.TimeFloor) {
	w.PutCount(len(floors))
	for _, floor := range floors {
		w.PutInt(floor.Offset)
		w.PutInt(floor.AppendTime)
	}
}

func decodeTimeFloors(r *wire.Reader) (floors []segment.TimeFloor) {
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		floors = append(floors, segment.TimeFloor{Offset: r.GetInt(), AppendTime: r.GetInt()})
	}
	return floors
}

func (s *State) encodeTimeFloors(w *wire.Writer) { encodeTimeFloors(w, s.TimeFloors) }

func (s *State) decodeTimeFloors(r *wire.Reader) { s.TimeFloors = decodeTimeFloors(r) }

// ProposeTimeFloors proposes floors as State.TimeFloors, unless this leader has done so or its log is below
// version.Cluster4. It requires CanPropose.
func (r *Replica) ProposeTimeFloors(floors []segment.TimeFloor) {
	if r.proposedClusterVersion >= version.Cluster4 && !slices.Equal(floors, r.proposedTimeFloors) {
		var w wire.Writer
		encodeTimeFloors(&w, floors)
		r.consensus.Propose(raft.Entry{Kind: entryTimeFloors, Data: w.Buffer})
		r.proposedTimeFloors = floors
	}
}
