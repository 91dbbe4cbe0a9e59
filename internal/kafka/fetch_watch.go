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
// A response without records still follows a read of all partitions, so it proves that the consumer has every acknowledged append.

const (
	// watchDelay keeps a partition with steady traffic from the second read that a report costs.
	watchDelay = 250 * time.Millisecond
	// fullReadInterval bounds how late a busy session learns of a new log start, or of a leader that this node does not know yet.
	fullReadInterval = 2 * time.Second
)

// sessionWatch is the part of a fetchSession that tracks its watched partitions.
type sessionWatch struct {
	watch   *node.ReadWatch
	watched map[ids.Group]*sessionEntry
	// isAllowed is false for a consumer with a rack, whose partitions may each be sent to another replica.
	isAllowed    bool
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
	s.isAllowed = request.Rack == ""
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
	plan.read.Watch = s.watch
	minRecordTime := time.Now().Add(-watchDelay)
	for index, partition := range plan.partitions {
		if partition.err == nil {
			plan.read.Groups[partition.readIndex].ShouldWatch = s.entries[index].recordTime.Before(minRecordTime)
		}
	}
}

// extendRead reports whether the completed read of plan must be repeated, and then adds the missing partitions to request.
// The repetition may wait until deadline.
func (s *fetchSession) extendRead(request *kmsg.FetchRequest, plan *fetchPlan, deadline *time.Time) bool {
	if plan.read.Watch == nil {
		return false
	}
	copiedBytes, sharedBytes := countEncodedBytes(plan.read.Groups)
	recordBytes := copiedBytes + sharedBytes
	hasError := len(plan.read.Groups) < len(plan.partitions) ||
		slices.ContainsFunc(plan.read.Groups, func(read node.GroupRead) bool { return read.Err != nil })
	switch {
	case recordBytes >= max(1, plan.read.MinBytes):
		return false
	case time.Now().Before(*deadline) && !hasError && s.takeChanges():
	case recordBytes > 0 || len(s.watched) == 0:
		return false
	default:
		s.endAllWatches()
		*deadline = time.Time{}
	}
	s.listEntries(request)
	return true
}
