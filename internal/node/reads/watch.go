package reads

import (
	"slices"
	"sync"
	"sync/atomic"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
)

// Watch stays registered with groups between the reads of one consumer, which can then omit those that have not changed. It
// reports a group once, when that gains an offset or its replica stops leading. A report may be spurious. One read at a time
// may use it.
type Watch struct {
	mutex    sync.Mutex
	changed  []ids.Group
	isClosed atomic.Bool

	// These belong to the loop.
	read    *pendingRead // the latest
	quorums watchQuorums
}

// WatchMode is what a read does with the earlier registrations of its Watch.
type WatchMode uint8

// The watch modes.
const (
	// RenewWatch is for a consumer that relies on none of them.
	RenewWatch WatchMode = iota
	// ConfirmWatch checks, as a Linearizable read would, that this node still leads their groups.
	ConfirmWatch
	// KeepWatch is for a repetition of such a read.
	KeepWatch
)

// TakeChanges returns the groups that were reported since the previous call. Any goroutine may call it.
func (w *Watch) TakeChanges() (changed []ids.Group) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	changed, w.changed = w.changed, nil
	return changed
}

// Close lets the node drop the registrations. Any goroutine may call it.
func (w *Watch) Close() { w.isClosed.Store(true) }

// hasChanges is false for nil.
func (w *Watch) hasChanges() bool {
	if w == nil {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.changed) > 0
}

// registerWatch sets IsWatched for each part with ShouldWatch that a leader has read to its end without finding a record.
func (r *pendingRead) registerWatch() {
	watch := r.request.Watch
	if watch == nil {
		return
	}
	for index, state := range r.parts {
		part, g := &r.request.Groups[index], state.group
		part.IsWatched = part.ShouldWatch && part.Err == nil && state.leaderTerm != 0 && !g.IsClosed && state.leaderTerm == g.GetLeaderTerm() &&
			part.Offset == g.GetState().NextOffset && part.Offset == part.Position.LogEnd && watch.quorums.addGroup(g)
		if part.IsWatched && !slices.Contains(getState(g).watches, watch) {
			dropClosedWatches(g)
			getState(g).watches = append(getState(g).watches, watch)
		}
	}
}

func dropClosedWatches(g *group.Group) {
	state := getState(g)
	state.watches = slices.DeleteFunc(state.watches, func(watch *Watch) bool { return watch.isClosed.Load() })
}

// notifyWatches ends the registrations with g, and the waits of their reads.
func notifyWatches(g *group.Group) {
	state := getState(g)
	for _, watch := range state.watches {
		watch.mutex.Lock()
		watch.changed = append(watch.changed, g.ID)
		watch.mutex.Unlock()
		watch.read.wake()
	}
	clear(state.watches)
	state.watches = state.watches[:0]
}
