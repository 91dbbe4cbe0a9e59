package reads

import (
	"errors"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/producers"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const producerPollInterval = time.Millisecond

// maxRunningTimestampCount bounds a group's running timestamp searches. Each holds a list of all batches in memory.
const maxRunningTimestampCount = 2

// StartLookup starts a lookup.
func (s *Service) StartLookup(lookup *Lookup) {
	s.Loop.Post(func() {
		s.Access.ConfirmAccess(lookup.Group, lookup.Consistency, lookup.Term, func(g *group.Group, err error) {
			result := LookupResult{Err: err, Offset: -1, Timestamp: -1}
			if g != nil {
				result.Position = g.GetPosition(err == nil && lookup.Consistency != access.Local &&
					g.GetLeaderTerm() != 0)
			}
			if err != nil {
				lookup.Done(result)
				return
			}
			s.answerLookup(g, lookup, result)
		})
	})
}

func (s *Service) answerLookup(g *group.Group, lookup *Lookup, result LookupResult) {
	switch lookup.Kind {
	case LookupTermEnd:
		result.OffsetTerm, result.Offset = g.GetTermStarts().FindTermEnd(lookup.OfTerm, g.GetState().NextOffset)
	case LookupActiveProducers:
		result.ActiveProducers = g.ListActiveProducers()
	case LookupProducer, LookupPreviousAppend:
		s.answerProducerLookup(g, lookup, result, s.Now()+producers.MaxProducerLoadDelay)
		return
	case LookupTimestamp, LookupMaxTimestamp:
		if s.canSearch(g, lookup) {
			s.queueTimestampSearch(g, lookup, result, nil)
			return
		}
		s.Backfill.RequireBackfill(g)
		if result.Position.IsLeader && s.leadsWithGapOnFullDisk(g) {
			s.startGapSearch(g, lookup, result)
			return
		}
		result.Err = nodeerr.ErrUnavailable
	}
	lookup.Done(result)
}

func (s *Service) canSearch(g *group.Group, lookup *Lookup) bool {
	if g.IsClosed || !s.Stores.HasOpenStore(g) {
		return false
	}
	if offsets := lookup.searchRange; offsets != nil {
		return offsets.Start >= g.GetState().LogStart && offsets.Start < min(offsets.End, g.GetState().NextOffset) &&
			(g.GetWrittenEnd(offsets.Start) > offsets.Start || s.isInMemory(g, offsets.Start))
	}
	_, appliedOffset := g.GetAppliedPoint()
	return appliedOffset == g.GetState().NextOffset
}

// queueTimestampSearch takes the wait of the lookup's earlier search, or nil.
func (s *Service) queueTimestampSearch(g *group.Group, lookup *Lookup, result LookupResult, wait *diskWait) {
	refuse := func() {
		result.Err = nodeerr.ErrUnavailable
		lookup.Done(result)
	}
	if wait == nil {
		wait = s.startDiskWait(g, lookup.Consistency, refuse)
	}
	state := getState(g)
	state.timestampSearches = append(state.timestampSearches, func() {
		if wait.refuse != nil && s.canSearch(g, lookup) {
			result.Position = g.GetPosition(result.Position.IsLeader)
			s.findTimestamp(g, lookup, result, wait)
		} else if wait.finish() {
			refuse()
		}
	})
	s.startTimestampSearches(g)
}

// isSearchOvertaken reports whether a compaction may have removed the answer to lookup in favor of a record that the search
// with result has not covered. If so, the position of result covers that record.
func isSearchOvertaken(g *group.Group, lookup *Lookup, result *LookupResult) bool {
	isFinal := lookup.Kind == LookupTimestamp && result.Offset >= 0 && result.Offset < result.Position.StableEnd
	return advanceOvertakenPosition(g, &result.Position) && !isFinal
}

func (s *Service) startTimestampSearches(g *group.Group) {
	for state := getState(g); len(state.timestampSearches) > 0 && state.runningTimestampCount < maxRunningTimestampCount; {
		start := state.timestampSearches[0]
		state.timestampSearches[0], state.timestampSearches = nil, state.timestampSearches[1:]
		start()
	}
}

// findTimestamp searches the store, and then the batches in memory, off the loop.
func (s *Service) findTimestamp(g *group.Group, lookup *Lookup, result LookupResult, wait *diskWait) {
	within, damageCount := segment.Range{Start: result.Position.LogStart, End: result.Position.LogEnd}, g.GetCoverage().DamageCount
	if lookup.searchRange != nil {
		within = *lookup.searchRange
	}
	stored := segment.Range{Start: within.Start, End: getStoredEnd(g, within.Start, lookup.searchRange != nil)}
	var recent []batch.Batch
	end := max(stored.Start, stored.End)
	g.VisitRecent(end, func(data batch.Batch) bool {
		recent, end = append(recent, data), data.GetNextOffset()
		return true
	})
	if lookup.searchRange != nil {
		within.End = min(within.End, end, g.GetState().NextOffset)
		*lookup.searchRange = within
	} else if end < within.End {
		s.Flusher.FlushEverything(g)
		wait.finish()
		result.Err = nodeerr.ErrUnavailable
		lookup.Done(result)
		return
	}
	search := segment.NewTimestampSearch(within, lookup.Timestamp)
	if lookup.Kind == LookupMaxTimestamp {
		search = segment.NewMaxTimestampSearch(within)
	}
	getState(g).runningTimestampCount++
	s.Stores.RunStoreJob(g, iosched.ColdRead, coldChunkBytes/4, func(store *segment.Store) (vfs.Usage, error) {
		usage, err := search.SearchStore(store)
		if err == nil {
			err = search.SearchBatches(recent)
		}
		return usage, err
	}, func(err error) {
		getState(g).runningTimestampCount--
		defer s.startTimestampSearches(g)
		result := result
		result.Offset, result.Timestamp = search.Offset, search.Timestamp
		// The leader that has asked for a searchRange checks its own position.
		if lookup.searchRange == nil && (isSearchOvertaken(g, lookup, &result) || g.GetStoredEnd(stored.Start) < stored.End && g.GetState().LogStart > stored.Start) {
			result.Offset, result.Timestamp = -1, -1
			s.queueTimestampSearch(g, lookup, result, wait)
			return
		}
		if !wait.finish() {
			return
		}
		// The search skips any range that the store has dropped meanwhile. A closed replica's coverage is stale.
		isIntact := !g.IsClosed && g.GetCoverage().DamageCount == damageCount && getStoredEnd(g, stored.Start, lookup.searchRange != nil) >= stored.End
		result.OffsetTerm = g.GetTermStarts().GetTermAtOffset(result.Offset)
		if err != nil || !isIntact {
			result.Err = nodeerr.ErrUnavailable
		}
		lookup.Done(result)
	})
}

func (s *Service) answerProducerLookup(g *group.Group, lookup *Lookup, result LookupResult, deadline time.Duration) {
	isReady := true
	if lookup.Kind == LookupProducer {
		result.Producer, result.Offset, result.Err = g.FindProducer(lookup.Producer, lookup.Owner, lookup.GroupCount)
		if result.Producer != nil && lookup.Append != nil {
			if outcome := g.FindNamedRetry(lookup.Append, lookup.Owner); outcome != nil {
				result.Producer, result.Offset, result.Err = lookup.Append, outcome.BaseOffset, outcome.Err
			}
		}
	} else {
		var previous replica.PreviousAppend
		previous, isReady, result.Err = g.ResolvePreviousAppend(lookup.Append, lookup.Owner)
		result.Producer, result.Offset, result.IsDuplicate = previous.Last, previous.Offset, previous.IsDuplicate
	}
	if result.Err == nil && lookup.Append != nil && (result.IsDuplicate || result.Producer == lookup.Append) {
		s.confirmStoredRetry(g, lookup, result, deadline)
		return
	}
	isLoading := errors.Is(result.Err, replica.ErrProducerLoading)
	if isLoading || !isReady || errors.Is(result.Err, replica.ErrProducerUnavailable) {
		result.Err = nodeerr.ErrUnavailable
	}
	if !isLoading || s.Now() >= deadline {
		lookup.Done(result)
		return
	}
	s.Loop.After(producerPollInterval, func() {
		if g.IsClosed {
			lookup.Done(result)
		} else {
			s.answerProducerLookup(g, lookup, result, deadline)
		}
	})
}
