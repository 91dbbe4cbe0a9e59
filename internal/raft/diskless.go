package raft

// A diskless leader neither saves nor acknowledges its new entries, so they commit only once a majority of the
// other voters holds them. As in bypass.go, a gap may therefore cover them, and a checkpoint is saved in their place.

// SetDiskless starts or ends that mode. It requires the Leader role, and ends with it.
func (g *Group) SetDiskless(isDiskless bool) {
	l := g.leader
	switch {
	case isDiskless == l.isDiskless:
	case isDiskless:
		l.isDiskless, l.lastStoredIndex = true, g.savedIndex
	default:
		g.SaveHeldEntries()
		l.isDiskless = false
		g.acknowledgeOwnEntries()
	}
}

// IsDiskless reports whether the replica leads without storing new entries.
func (g *Group) IsDiskless() bool { return g.leader != nil && g.leader.isDiskless }

// IsCopyOptional reports that the entry at index, which is being applied, has committed without this diskless leader.
func (g *Group) IsCopyOptional(index uint64) bool {
	return g.IsDiskless() && index > g.leader.lastStoredIndex
}

// getTrimLimit returns the last index that the tail may drop once it has committed.
func (g *Group) getTrimLimit() uint64 {
	if g.IsDiskless() {
		return g.commit
	}
	return g.getAcknowledgeableIndex()
}
