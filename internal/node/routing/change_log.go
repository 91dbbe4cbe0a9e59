package routing

import "pacelog/internal/ids"

// changeLogLength bounds the view changes that a reader may fall behind before it must assume that all have changed.
const changeLogLength = 1024

// changeLog holds the groups of the latest view changes, for caches of views.
type changeLog struct {
	groups [changeLogLength]ids.Group
	// The log holds the changes with sequence numbers from start to end, exclusive.
	start, end uint64
}

func (l *changeLog) addGroup(group ids.Group) {
	l.groups[l.end%changeLogLength] = group
	if l.end++; l.end-l.start > changeLogLength {
		l.start++
	}
}

func (l *changeLog) addAllGroups() {
	l.end++
	l.start = l.end
}

// ViewChanges lists the groups whose views have changed since a sequence number.
type ViewChanges struct {
	Groups       []ids.Group // may repeat a group
	AffectsAll   bool        // any view may have changed
	NextSequence uint64
}

func (l *changeLog) listChanges(sequence uint64) ViewChanges {
	changes := ViewChanges{AffectsAll: sequence < l.start, NextSequence: l.end}
	for ; sequence < l.end && !changes.AffectsAll; sequence++ {
		changes.Groups = append(changes.Groups, l.groups[sequence%changeLogLength])
	}
	return changes
}

// ListViewChanges takes 0, or the NextSequence of an earlier result.
func (t *Table) ListViewChanges(sequence uint64) ViewChanges {
	t.topology.mutex.RLock()
	defer t.topology.mutex.RUnlock()
	return t.topology.changes.listChanges(sequence)
}

// InvalidateViews is AdvanceTopologyVersion for a change that may affect the view of any group.
func (t *Table) InvalidateViews() { t.topology.update(t.topology.changes.addAllGroups) }
