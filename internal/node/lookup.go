package node

import (
	"pacelog/internal/batch"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// StartLookup starts a lookup.
func (n *Node) StartLookup(lookup *Lookup) {
	n.loop.Post(func() {
		n.confirmAccess(lookup.Group, lookup.Consistency, lookup.Term, func(g *group, err error) {
			result := LookupResult{Err: err, Offset: -1, Timestamp: -1}
			if g != nil {
				result.Position = g.getPosition(err == nil && lookup.Consistency != Local && g.getLeaderTerm() != 0)
			}
			if err != nil {
				lookup.Done(result)
				return
			}
			g.answerLookup(lookup, result)
		})
	})
}

func (g *group) answerLookup(lookup *Lookup, result LookupResult) {
	switch lookup.Kind {
	case LookupTermEnd:
		result.OffsetTerm, result.Offset = g.GetTermStarts().FindTermEnd(lookup.OfTerm, g.GetState().NextOffset)
	case LookupProducer, LookupPreviousAppend:
		g.answerProducerLookup(lookup, result, g.node.now()+maxProducerLoadDelay)
		return
	case LookupTimestamp, LookupMaxTimestamp:
		if _, appliedOffset := g.GetAppliedPoint(); g.store != nil && appliedOffset == g.GetState().NextOffset {
			g.findTimestamp(lookup, result)
			return
		}
		g.requireBackfill()
		result.Err = ErrUnavailable
	}
	lookup.Done(result)
}

// findTimestamp searches the store, and then the batches in memory, off the loop.
func (g *group) findTimestamp(lookup *Lookup, result LookupResult) {
	logStart, damageCount := result.Position.LogStart, g.GetCoverage().DamageCount
	stored := segment.Range{Start: logStart, End: g.GetStoredEnd(logStart)}
	var recent []batch.Batch
	end := stored.End
	g.VisitRecent(stored.End, func(data batch.Batch) bool {
		recent, end = append(recent, data), data.GetNextOffset()
		return true
	})
	if end < result.Position.LogEnd {
		g.flushEverything()
		result.Err = ErrUnavailable
		lookup.Done(result)
		return
	}
	within := segment.Range{Start: logStart, End: result.Position.LogEnd}
	search := segment.NewTimestampSearch(within, lookup.Timestamp)
	if lookup.Kind == LookupMaxTimestamp {
		search = segment.NewMaxTimestampSearch(within)
	}
	g.runStoreJob(iosched.ColdRead, coldChunkBytes/4, func(store *segment.Store) (vfs.Usage, error) {
		usage, err := search.SearchStore(store)
		if err == nil {
			err = search.SearchBatches(recent)
		}
		return usage, err
	}, func(err error) {
		result.Offset, result.Timestamp = search.Offset, search.Timestamp
		// The search skips any range that the store has dropped meanwhile. A closed replica's coverage is stale.
		isIntact := !g.isClosed && g.GetCoverage().DamageCount == damageCount && g.GetStoredEnd(logStart) >= stored.End
		if result.OffsetTerm = g.GetTermStarts().GetTermAtOffset(result.Offset); err != nil || !isIntact {
			result.Err = ErrUnavailable
		}
		lookup.Done(result)
	})
}
