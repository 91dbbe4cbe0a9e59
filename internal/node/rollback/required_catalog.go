package rollback

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/replica"
	"pacelog/internal/wire"
)

// A deletion or recovery that relies on the loss of a superseded disk concerns only its own groups, and any catalog from
// then on stops their replicas. Such a disk may therefore return, if no data replica serves before the node has that catalog.

// announcementDuration is how long heartbeats carry a handshake for the requirement's sake.
const announcementDuration = 5 * time.Second

// catalogRequirement is the catalog version that some disks of a peer need at each boot.
type catalogRequirement struct {
	version      replica.Version
	incarnations []ids.Incarnation // oldest first
}

// merge reports whether r has changed.
func (r *catalogRequirement) merge(other catalogRequirement) (isChanged bool) {
	if isChanged = r.version.IsBefore(other.version); isChanged {
		r.version = other.version
	}
	for _, incarnation := range other.incarnations {
		if !slices.Contains(r.incarnations, incarnation) {
			r.incarnations, isChanged = append(r.incarnations[max(0, len(r.incarnations)+1-maxRetiredCount):], incarnation), true
		}
	}
	return isChanged
}

// encode writes nothing for the zero value.
func (r *catalogRequirement) encode(w *wire.Writer) {
	if len(r.incarnations) > 0 {
		w.PutUint(r.version.Generation)
		w.PutInt(r.version.Number)
	}
	for _, incarnation := range r.incarnations {
		w.PutUint(uint64(incarnation))
	}
}

// decodeRequirement consumes the rest of r.
func decodeRequirement(r *wire.Reader) (decoded catalogRequirement) {
	if len(r.Buffer) > 0 {
		decoded.version = replica.Version{Generation: r.GetUint(), Number: r.GetInt()}
	}
	for len(r.Buffer) > 0 && r.Err == nil {
		decoded.incarnations = append(decoded.incarnations, ids.Incarnation(r.GetUint()))
	}
	return decoded
}

// requireCatalog makes the superseded disks of p need this node's catalog.
func (d *Detector) requireCatalog(p *peers.Peer) {
	state, required := getPeerState(p), catalogRequirement{version: d.Metadata.GetCatalogVersion()}
	for _, position := range state.superseded {
		required.incarnations = append(required.incarnations, position.incarnation)
	}
	state.requirement.merge(required)
}

// announceRequirement takes the incarnation of a boot of p, which this node need not have accepted.
func (d *Detector) announceRequirement(p *peers.Peer, incarnation ids.Incarnation) {
	if state := getPeerState(p); slices.Contains(state.requirement.incarnations, incarnation) {
		wasAnnouncing := d.IsAnnouncingRequirement(p)
		if state.announcementEnd = d.Now() + announcementDuration; !wasAnnouncing {
			d.Peers.SendHeartbeat(p)
		}
	}
}

// IsAnnouncingRequirement reports that p needs a handshake.
func (d *Detector) IsAnnouncingRequirement(p *peers.Peer) bool {
	end := getPeerState(p).announcementEnd
	return end != 0 && d.Now() < end
}

// EncodeRequirement returns the part of each handshake that p passes to ApplyRequirement.
func (d *Detector) EncodeRequirement(p *peers.Peer) []byte {
	var w wire.Writer
	getPeerState(p).requirement.encode(&w)
	return w.Buffer
}

// ApplyRequirement suspends the data replicas until the catalog has the required version, if that concerns this disk.
func (d *Detector) ApplyRequirement(encoded []byte) {
	required := decodeRequirement(&wire.Reader{Buffer: encoded})
	if !d.requiredCatalog.IsBefore(required.version) || !slices.Contains(required.incarnations, d.Directory.GetIdentity().Incarnation) {
		return
	}
	d.requiredCatalog = required.version
	for _, g := range d.Groups.ListGroups() {
		if d.awaitsCatalog(g) {
			getState(g).isSuspended = true
			stopLeading(g)
		}
	}
}

func (d *Detector) awaitsCatalog(g *group.Group) bool {
	return d.requiredCatalog.Number > 0 && g.ID != ids.MetadataGroup && d.Metadata.GetCatalogVersion().IsBefore(d.requiredCatalog)
}
