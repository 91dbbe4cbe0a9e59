package replica

import (
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// stateSection is a part of the state that is encoded from version.Cluster3 on.
type stateSection struct {
	tag        byte // part of the WAL format
	minVersion version.Cluster
	encode     func(*State, *wire.Writer)
	decode     func(*State, *wire.Reader)
}

// stateSections is ordered by tag. A section that an encoding lacks keeps its zero value.
var stateSections = []stateSection{
	{1, version.Cluster3, (*State).encodeLastRecovery, (*State).decodeLastRecovery},
	{2, version.Cluster3, encodeEvictionState, decodeEvictionState},
	{3, version.Cluster4, (*State).encodePlacement, (*State).decodePlacement},
	{4, version.Cluster4, (*State).encodeLostRanges, (*State).decodeLostRanges},
	{5, version.Cluster4, (*State).encodeTimeFloors, (*State).decodeTimeFloors},
}

// encodeSections follows the fields of version.Cluster2, and writes nothing in that version.
func (s *State) encodeSections(w *wire.Writer) {
	if s.GetClusterVersion() < version.Cluster3 {
		return
	}
	w.PutUint(uint64(s.clusterVersion))
	for _, section := range stateSections {
		if s.clusterVersion >= section.minVersion {
			w.PutByte(section.tag)
			section.encode(s, w)
		}
	}
}

// decodeSections consumes the rest of r. An unknown version or tag is malformed.
func (s *State) decodeSections(r *wire.Reader) {
	if len(r.Buffer) == 0 {
		return
	}
	s.clusterVersion = version.Cluster(r.GetUint())
	for _, section := range stateSections {
		if len(r.Buffer) > 0 && r.Buffer[0] == section.tag {
			r.GetByte()
			section.decode(s, r)
		}
	}
	if len(r.Buffer) > 0 || s.clusterVersion < version.Cluster3 || s.clusterVersion > version.NewestCluster {
		r.Fail()
	}
}
