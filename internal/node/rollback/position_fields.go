package rollback

import (
	"math"

	"pacelog/internal/ids"
	"pacelog/internal/node/process"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// The tagged fields of RecordPeerPosition.
const (
	tagSuperseded    = 1 // from version.Cluster5
	tagConfirmedBoot = 2 // from version.Cluster6
	tagMount         = 3 // from version.Cluster6
	tagHidden        = 4 // from version.Cluster6
	tagRequirement   = 5 // from version.Cluster6
)

// unknownBootNumber is the confirmedBootNumber of a peer that this node has not met since version.Cluster6.
const unknownBootNumber = math.MaxUint64

// positionFields is what a node stores about a peer beside its position.
type positionFields struct {
	superseded []peerWALPosition // of earlier incarnations that may return, oldest first
	// confirmedBootNumber is this node's newest boot that the peer has confirmed, or 0.
	confirmedBootNumber uint64
	mount               process.Mount
	hidden              []ids.Incarnation // see hidden_disks.go
	requirement         catalogRequirement
}

func (f *positionFields) encode(w *wire.Writer, clusterVersion version.Cluster) {
	if clusterVersion >= version.Cluster5 {
		w.PutField(tagSuperseded, func(field *wire.Writer) {
			for _, position := range f.superseded {
				position.encode(field)
			}
		})
	}
	if clusterVersion >= version.Cluster6 {
		w.PutField(tagConfirmedBoot, func(field *wire.Writer) { field.PutUint(f.confirmedBootNumber) })
		w.PutField(tagMount, func(field *wire.Writer) {
			field.PutString(f.mount.Point)
			field.PutString(f.mount.Root)
		})
		w.PutField(tagHidden, func(field *wire.Writer) {
			for _, incarnation := range f.hidden {
				field.PutUint(uint64(incarnation))
			}
		})
		w.PutField(tagRequirement, f.requirement.encode)
	}
}

func decodePositionFields(r *wire.Reader) positionFields {
	decoded := positionFields{confirmedBootNumber: unknownBootNumber}
	for tag, field := range r.GetFields() {
		switch tag {
		case tagSuperseded:
			for len(field.Buffer) > 0 && field.Err == nil {
				decoded.superseded = append(decoded.superseded, decodePosition(field))
			}
		case tagConfirmedBoot:
			decoded.confirmedBootNumber = field.GetUint()
		case tagMount:
			decoded.mount = process.Mount{Point: field.GetString(), Root: field.GetString()}
		case tagHidden:
			for len(field.Buffer) > 0 && field.Err == nil {
				decoded.hidden = append(decoded.hidden, ids.Incarnation(field.GetUint()))
			}
		case tagRequirement:
			decoded.requirement = decodeRequirement(field)
		default:
			field.Fail()
		}
	}
	return decoded
}
