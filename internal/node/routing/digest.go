package routing

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"pacelog/internal/ids"
	"pacelog/internal/node/peers"
	"pacelog/internal/transport"
)

// routeSet is the routes that one node has announced.
type routeSet struct {
	groups []ids.Group // in ascending order
	digest uint64      // the XOR of hashRoute over those routes
}

// hashRoute covers what HandleAnnouncement compares.
func hashRoute(id ids.Group, entry *Route) uint64 {
	var buffer [32]byte
	for index, value := range [...]uint64{uint64(id), entry.View.Term, entry.version, uint64(entry.View.Leader)} {
		binary.LittleEndian.PutUint64(buffer[8*index:], value)
	}
	return xxhash.Sum64(buffer[:])
}

// toggleRoute adds entry to the set of its announcer, or removes it from there.
func (t *Table) toggleRoute(id ids.Group, entry *Route) {
	if entry == nil || entry.announcer == ids.NoNode {
		return
	}
	set := t.byAnnouncer[entry.announcer]
	set.digest ^= hashRoute(id, entry)
	if index, isFound := slices.BinarySearch(set.groups, id); isFound {
		set.groups = slices.Delete(set.groups, index, index+1)
	} else {
		set.groups = slices.Insert(set.groups, index, id)
	}
	t.byAnnouncer[entry.announcer] = set
}

// listOwnGroups returns the groups that this node leads, or has led without a known successor.
func (t *Table) listOwnGroups() []ids.Group {
	return slices.DeleteFunc(slices.Clone(t.byAnnouncer[t.Config.ID].groups), func(id ids.Group) bool {
		g := t.Groups.FindGroup(id)
		return g == nil || (g.LedTerm == 0 && g.StepDownTerm != t.entries[id].View.Term)
	})
}

// GetAnnouncementDigest stands for all that RepeatAnnouncements would send.
func (t *Table) GetAnnouncementDigest() uint64 {
	if t.ownDigestTime != t.Now() {
		t.ownDigest, t.ownDigestTime = 0, t.Now()
		for _, id := range t.listOwnGroups() {
			t.ownDigest ^= hashRoute(id, t.entries[id])
		}
	}
	return t.ownDigest
}

// HandleAnnouncementDigest asks p for its announcements if digest differs from that of the known ones. Otherwise it
// has the effect of their repetition: a replica may have been created since from an outdated checkpoint.
func (t *Table) HandleAnnouncementDigest(p *peers.Peer, digest uint64) {
	known := t.byAnnouncer[p.ID]
	if digest != known.digest {
		t.Peers.OpenOutbox(p, transport.Control).PutByte(peers.MessageAnnouncementRequest)
		return
	}
	for _, id := range slices.Clone(known.groups) {
		if t.Groups.FindGroup(id) != nil {
			t.Events.HandleMembershipAnnouncement(id, t.entries[id].Membership)
		}
	}
}
