package kafka

import (
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// A session reads only the partitions that have had records lately. The node watches the others, and reports those that change.
// Each fetch confirms their leader too, so an omitted partition has no append that was acknowledged before the request.

const (
	// watchDelay keeps a partition with steady traffic from the second read that a report costs.
	watchDelay = 250 * time.Millisecond
	// fullReadInterval bounds how late a session learns of a new log start.
	fullReadInterval = 5 * time.Second
)

// sessionWatch is the part of a fetchSession that tracks its watched partitions.
type sessionWatch struct {
	watch   *node.ReadWatch
	watched map[ids.Group]*sessionEntry
	// isAllowed is false for a consumer with a rack, whose partitions may each be sent to another replica.
	isAllowed    bool
	isConfirmed  bool // the watches, in the current fetch
	fullReadTime time.Time
	catalog      *controller.Catalog // at fullReadTime; another may have revoked a right
}

func newSessionWatch() sessionWatch {
	return sessionWatch{watch: &node.ReadWatch{}, watched: map[ids.Group]*sessionEntry{}}
}

func (s *fetchSession) startWatch(entry *sessionEntry, group ids.Group) {
	entry.isWatched, entry.group, s.watched[group] = true, group, entry
}

// endWatch returns entry to s.entries if it is watched.
func (s *fetchSession) endWatch(entry *sessionEntry) {
	if entry.isWatched {
		delete(s.watched, entry.group)
		entry.isWatched, s.entries = false, append(s.entries, entry)
	}
}

func (s *fetchSession) endAllWatches() {
	s.fullReadTime = time.Now()
	for _, group := range slices.Sorted(maps.Keys(s.watched)) {
		s.endWatch(s.watched[group])
	}
}

// takeChanges reports whether the node has reported any group, watched or not.
func (s *fetchSession) takeChanges() bool {
	changed := s.watch.TakeChanges()
	for _, group := range changed {
		if entry := s.watched[group]; entry != nil {
			s.endWatch(entry)
		}
	}
	return len(changed) > 0
}

// selectUnwatched ends the watches of the partitions that the first read of request must cover.
func (s *fetchSession) selectUnwatched(request *kmsg.FetchRequest, catalog *controller.Catalog) {
	s.takeChanges()
	s.isAllowed, s.isConfirmed = request.Rack == "", false
	if !s.isAllowed || len(request.ForgottenTopics) > 0 || catalog != s.catalog || time.Since(s.fullReadTime) >= fullReadInterval {
		s.catalog = catalog
		s.endAllWatches()
	}
}

// requestWatches requires a plan of s.entries.
func (s *fetchSession) requestWatches(plan *fetchPlan) {
	if s.id == 0 || !s.isAllowed {
		return
	}
	switch plan.read.Watch = s.watch; {
	case len(s.watched) == 0:
		plan.read.WatchMode = node.RenewWatch
	case s.isConfirmed:
		plan.read.WatchMode = node.KeepWatch
	default:
		plan.read.WatchMode = node.ConfirmWatch
	}
	minRecordTime := time.Now().Add(-watchDelay)
	for index, partition := range plan.partitions {
		if partition.err == nil {
			plan.read.Groups[partition.readIndex].ShouldWatch = s.entries[index].recordTime.Before(minRecordTime)
		}
	}
}

// extendRead reports whether the completed read of plan must be repeated, and then adds the missing partitions to request.
func (s *fetchSession) extendRead(request *kmsg.FetchRequest, plan *fetchPlan, deadline time.Time) bool {
	read := &plan.read
	if read.Watch == nil {
		return false
	}
	copiedBytes, sharedBytes := countEncodedBytes(read.Groups)
	hasError := len(read.Groups) < len(plan.partitions) || slices.ContainsFunc(read.Groups, func(part node.GroupRead) bool { return part.Err != nil })
	switch s.isConfirmed = true; {
	case read.WatchMode == node.ConfirmWatch && !read.IsWatchConfirmed:
		s.endAllWatches()
	case read.HasEarlierChanges:
		s.takeChanges()
	case copiedBytes+sharedBytes >= max(1, read.MinBytes) || hasError || time.Now().After(deadline) || !s.takeChanges():
		return false
	}
	s.listEntries(request)
	return true
}
