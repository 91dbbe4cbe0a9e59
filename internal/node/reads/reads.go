// Package reads serves reads and lookups from memory and from segments.
package reads

import (
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/segment"
)

// Service holds the reads that wait for records or for memory.
type Service struct {
	*process.Context
	Dependencies

	waiting    []*pendingRead // long polls; finished ones are removed at the next tick
	woken      []*pendingRead
	coldQueue  []func()
	coldBytes  int
	decodes    decodeQueue
	readAheads []*coldRead
	chunkJobs  []*chunkJob // settled ones are removed at the next tick
	diskWaits  []*diskWait // finished ones are removed at the next tick

	runningSearchCount int
	isStartingSearches bool
	queuedSearches     []func()
	savedSearches      []savedSearch // least recently used first
}

// Init must precede any other call.
func (s *Service) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
}

// groupState is this package's state for one replica.
type groupState struct {
	readers      []*pendingRead
	settledBytes int64
	watches      []*Watch

	abortedRanges []segment.Range // oldest first; see aborted_ranges.go

	// The front ends bound timestampSearches, which wait for one of maxRunningTimestampCount to end.
	timestampSearches     []func()
	runningTimestampCount int

	lateResults    []lateResult            // oldest first
	sharedSearches map[int64]*sharedSearch // the last queued one of each bucket
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }
