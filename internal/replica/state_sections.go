package replica

import (
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// stateSection is a part of the state that follows the fields of version.Cluster2 and the cluster version. From
// version.Cluster5 on it is a tagged field. Before, it has a tag but no length.
type stateSection struct {
	minVersion version.Cluster
	encode     func(*State, *wire.Writer)
	decode     func(*State, *wire.Reader)
}

// stateSections is indexed by tag, which is part of the WAL format. A section that an encoding lacks keeps its zero value.
var stateSections = []stateSection{
	1:  {version.Cluster3, (*State).encodeLastRecovery, (*State).decodeLastRecovery},
	2:  {version.Cluster3, encodeEvictionState, decodeEvictionState},
	3:  {version.Cluster4, (*State).encodePlacement, (*State).decodePlacement},
	4:  {version.Cluster4, (*State).encodeLostRanges, (*State).decodeLostRanges},
	5:  {version.Cluster4, (*State).encodeTimeFloors, (*State).decodeTimeFloors},
	6:  {version.Cluster5, (*State).encodeUnlistedLossEnd, (*State).decodeUnlistedLossEnd},
	7:  {version.Cluster5, (*State).encodePurgeWait, (*State).decodePurgeWait},
	8:  {version.Cluster5, (*State).encodeBoundsState, (*State).decodeBoundsState},
	9:  {version.Cluster5, (*State).encodeOpenTransactions, (*State).decodeOpenTransactions},
	10: {version.Cluster5, (*State).encodeAborted, (*State).decodeAborted},
	11: {version.Cluster6, (*State).encodeSuccessors, (*State).decodeSuccessors},
}

// producerFieldsTag is the tag of the fields of all producers in a table.
const producerFieldsTag = 32

// usesTaggedFields reports whether the state is encoded without the sentinel values of earlier versions.
func (s *State) usesTaggedFields() bool { return s.clusterVersion >= version.Cluster5 }

// encodeSections writes nothing at version.Cluster2.
func (s *State) encodeSections(w *wire.Writer, producers *producerTable) {
	if s.GetClusterVersion() < version.Cluster3 {
		return
	}
	w.PutUint(uint64(s.clusterVersion))
	for tag, section := range stateSections {
		switch {
		case section.encode == nil || s.clusterVersion < section.minVersion:
		case s.usesTaggedFields():
			w.PutField(uint64(tag), func(field *wire.Writer) { section.encode(s, field) })
		default:
			w.PutByte(byte(tag))
			section.encode(s, w)
		}
	}
	if s.usesTaggedFields() {
		w.PutField(producerFieldsTag, producers.encodeFields)
	}
}

// decodeSections consumes the rest of r. An unknown version or tag is malformed.
func (s *State) decodeSections(r *wire.Reader, producers *producerTable) {
	if len(r.Buffer) == 0 {
		return
	}
	if s.clusterVersion = version.Cluster(r.GetUint()); s.clusterVersion < version.Cluster3 || s.clusterVersion > version.NewestCluster {
		r.Fail()
	}
	for !s.usesTaggedFields() && len(r.Buffer) > 0 {
		s.decodeSection(r.GetUint(), r)
	}
	for tag, field := range r.GetFields() {
		if tag == producerFieldsTag {
			producers.decodeFields(field)
		} else {
			s.decodeSection(tag, field)
		}
	}
}

func (s *State) decodeSection(tag uint64, r *wire.Reader) {
	if tag == 0 || tag >= uint64(len(stateSections)) {
		r.Fail()
		return
	}
	stateSections[tag].decode(s, r)
}
