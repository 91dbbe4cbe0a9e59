package reads

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"pacelog/internal/batch"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

const (
	// After maxSearchBytes, a search yields to queued ones. A repeated request continues it.
	maxSearchBytes = 16 << 20
	// Each read may wait in the I/O scheduler, so their count determines the search's duration.
	minSearchReadBytes = 64 << 10
	maxSearchReadBytes = 1 << 20
	// firstSearchLength is the offset count of the first range. Each earlier range is twice as long.
	firstSearchLength = 16
	// maxMatchedBatchCount bounds the searches for a retry that its client has batched differently.
	maxMatchedBatchCount = 16
)

// retrySearch looks backwards for each stored batch that holds sequences of retry. Limits.ColdReadBytes
// bounds the searches that run; the memory budget of requests bounds those that wait.
type retrySearch struct {
	service  *Service
	group    *group.Group
	retry    batch.Batch
	deadline time.Duration
	done     func(error)
	// startNext follows done.
	startNext func()

	comparesTimestamps bool
	// knownOffset, unless nil, is where the stored batch begins.
	knownOffset *int64
	// hasSharedRead means that a read of a sharedSearch has covered knownOffset, and set found if it had the batch.
	hasSharedRead bool
	// matchedRecordCount records of retry are in matchedBatchCount stored batches.
	matchedRecordCount, matchedBatchCount int

	searchProgress
	key searchKey
	// mustRead exempts the first read of a search that did not queue from deadline, so that any timeout allows progress.
	mustRead bool
	hasRead  bool
	// resumedBytes is readBytes when this request took over the search.
	resumedBytes int
	found        batch.Batch // at matchOffset, or nil if an earlier request found it
}

// CompareOldRetry compares a Kafka batch that is older than its producer's fingerprints with the log below endOffset.
// done gets the append's answer: ErrDuplicate if the log has every record, ErrSequenceConflict for other records,
// ErrSearchUnfinished if the search has advanced, ErrSearchFailed if it cannot, and ErrBatchRemoved if
// the log may have lost a stored batch or part of it. A repeated call continues the search.
func (s *Service) CompareOldRetry(
	g *group.Group, retry batch.Batch, comparesTimestamps bool, endOffset int64, deadline time.Duration, done func(error),
) {
	key := searchKey{
		group: g.ID, term: g.GetTerm(), endOffset: endOffset,
		producerID: retry.GetProducerID(), producerEpoch: retry.GetProducerEpoch(), sequence: retry.GetBaseSequence(),
	}
	s.queueSearch(&retrySearch{
		service: s, group: g, retry: retry, comparesTimestamps: comparesTimestamps, deadline: deadline, done: done, key: key,
	})
}

// CompareStoredBatch compares retry with the batch at offset, which may be uncommitted. done gets
// replica.Comparison.Result. A nil retry matches any batch.
func (s *Service) CompareStoredBatch(
	g *group.Group, retry batch.Batch, comparesTimestamps bool, offset int64, deadline time.Duration, done func(error),
) {
	s.queueSearch(&retrySearch{
		service: s, group: g, retry: retry, comparesTimestamps: comparesTimestamps, deadline: deadline, done: done, knownOffset: &offset,
	})
}

// confirmStoredRetry completes a lookup that has found its append in the producer's state, which lacks the losses from
// before cluster version 4.
func (s *Service) confirmStoredRetry(g *group.Group, lookup *Lookup, result LookupResult, deadline time.Duration) {
	s.FindStoredAppend(g, result.Offset, deadline, func(err error) {
		if errors.Is(err, replica.ErrAppendLost) || errors.Is(err, replica.ErrSequenceTooOld) && g.MayBeLost(result.Offset) {
			result.IsDuplicate, result.Err = false, err
		} else if errors.Is(err, replica.ErrProducerUnavailable) {
			result.IsDuplicate, result.Err = false, nodeerr.ErrUnavailable
		}
		lookup.Done(result)
	})
}

func (s *Service) queueSearch(search *retrySearch) {
	search.startNext = s.startQueuedSearch
	switch {
	case s.canStartSearch():
		s.runningSearchCount++
		search.mustRead = true
		search.startSearch()
	case search.knownOffset != nil:
		s.queueSharedSearch(search)
	default:
		s.queuedSearches = append(s.queuedSearches, search.startSearch)
	}
}

func (s *Service) canStartSearch() bool {
	return s.runningSearchCount < max(1, s.Limits.ColdReadBytes/maxSearchReadBytes)
}

// startQueuedSearch replaces a running search that has finished. Searches that finish immediately do not deepen the stack.
func (s *Service) startQueuedSearch() {
	if s.runningSearchCount--; s.isStartingSearches {
		return
	}
	s.isStartingSearches = true
	for len(s.queuedSearches) > 0 && s.canStartSearch() {
		start := s.queuedSearches[0]
		s.queuedSearches[0], s.queuedSearches = nil, s.queuedSearches[1:]
		s.runningSearchCount++
		start()
	}
	s.isStartingSearches = false
}

func (r *retrySearch) startSearch() {
	if r.knownOffset != nil {
		r.readKnownBatch(*r.knownOffset)
		return
	}
	r.searchProgress = r.service.getProgress(r.key)
	r.resumedBytes = r.readBytes
	r.continueSearch()
}

func (r *retrySearch) readKnownBatch(offset int64) {
	if inMemory := r.group.GetBatchesInMemory(segment.Range{Start: offset, End: offset + 1}, 1); len(inMemory) > 0 {
		r.found = inMemory[0].Data
		r.compareRecords()
		return
	}
	if offset < r.group.GetState().LogStart || r.hasSharedRead && r.found == nil && offset < r.group.GetRemovalEnd() {
		r.finishSearch(replica.ErrBatchRemoved)
		return
	}
	r.found = nil
	r.readLog(offset, math.MaxInt64, 1, func(part *GroupRead) {
		for _, chunk := range part.Chunks {
			for stored := range batch.Split(chunk) {
				if r.isKnownBatch(stored) {
					r.found = stored
				}
			}
		}
		switch {
		case r.found != nil:
			r.compareRecords()
		case offset < r.group.GetRemovalEnd():
			r.finishSearch(replica.ErrBatchRemoved)
		case !r.group.IsEstablishedLeader(): // it may not have applied a point whose pass left no record
			r.finishSearch(replica.ErrSearchFailed)
		default:
			r.finishSearch(replica.ErrAppendLost)
		}
	})
}

func (r *retrySearch) isKnownBatch(stored batch.Batch) bool {
	return stored.GetBaseOffset() == *r.knownOffset && (r.retry == nil || stored.GetRecordCount() == r.retry.GetRecordCount())
}

func isIntactBatch(stored batch.Batch) bool {
	return stored != nil && int64(stored.GetRecordCount()) == stored.GetOffsetCount()
}

func (r *retrySearch) finishSearch(answer error) {
	r.service.saveProgress(r.key, r.searchProgress)
	r.done(answer)
	r.startNext()
}

func (r *retrySearch) continueSearch() {
	minOffset := r.group.GetState().LogStart
	if r.nextOffset >= r.endOffset && r.matchOffset == noMatch {
		length := max(firstSearchLength, 2*(r.endOffset-r.startOffset))
		r.startOffset, r.endOffset = max(r.startOffset-length, minOffset), r.startOffset
		r.nextOffset = r.startOffset
	}
	r.nextOffset = max(r.nextOffset, minOffset)
	isRangeRead := r.nextOffset >= r.endOffset
	switch {
	case !isRangeRead && r.readBytes-r.resumedBytes >= maxSearchBytes && len(r.service.queuedSearches) > 0:
		r.finishSearch(replica.ErrSearchUnfinished)
	case !isRangeRead:
		// Doubling bounds the bytes that are read beyond a short range. A batch that endOffset cuts was whole in the previous range.
		r.readLog(r.nextOffset, r.endOffset, min(max(r.readBytes, minSearchReadBytes), maxSearchReadBytes), func(part *GroupRead) {
			r.scanChunks(part.Chunks)
			r.nextOffset = part.NextOffset
			r.continueSearch()
		})
	case r.matchOffset < minOffset:
		r.finishSearch(replica.ErrBatchRemoved)
	case r.found == nil:
		r.readLog(r.matchOffset, math.MaxInt64, 1, func(part *GroupRead) {
			r.scanChunks(part.Chunks)
			r.compareRecords()
		})
	default:
		r.compareRecords()
	}
}

// readLog calls handlePart with the batches from offset on, or refuses the append. Records from endOffset on may be missing.
func (r *retrySearch) readLog(offset, endOffset int64, maxBytes int, handlePart func(*GroupRead)) {
	isExpired := r.service.Now() >= r.deadline
	if isExpired && r.hasRead {
		r.finishSearch(replica.ErrSearchUnfinished)
		return
	}
	if r.group.IsClosed || (isExpired && !r.mustRead) {
		r.finishSearch(replica.ErrSearchFailed)
		return
	}
	r.hasRead = true
	r.service.readSearchedLog(r.group, offset, endOffset, maxBytes, func(part *GroupRead) {
		if part.Err != nil || part.NextOffset == offset {
			r.finishSearch(replica.ErrSearchFailed)
		} else {
			handlePart(part)
		}
	})
}

func (s *Service) readSearchedLog(g *group.Group, offset, endOffset int64, maxBytes int, done func(*GroupRead)) {
	request := &Request{Consistency: access.Local, MaxBytes: maxBytes, searchEnd: endOffset, Groups: []GroupRead{
		{Group: g.ID, Offset: offset, MaxBytes: maxBytes, Term: access.NoTerm},
	}}
	request.Done = func() { done(&request.Groups[0]) }
	s.StartRead(request, true)
}

// findRecordIndex returns the index that the retry's first unmatched record has in stored, by their sequences.
func (r *retrySearch) findRecordIndex(stored batch.Batch) int {
	return int((r.key.sequence - stored.GetBaseSequence()) & math.MaxInt32)
}

// scanChunks keeps the last match, because a client may have abandoned an earlier batch and reused its sequences.
func (r *retrySearch) scanChunks(chunks [][]byte) {
	for _, chunk := range chunks {
		for stored := range batch.Split(chunk) {
			if stored.GetBaseOffset() >= r.endOffset {
				return
			}
			r.readBytes += len(stored)
			if stored.GetProducerID() == r.retry.GetProducerID() && stored.GetProducerEpoch() == r.retry.GetProducerEpoch() &&
				int64(r.findRecordIndex(stored)) < stored.GetOffsetCount() {
				r.found, r.matchOffset = stored, stored.GetNextOffset()-1
			}
		}
	}
}

// compareRecords takes the sequences that both batches have, and then searches for the remaining ones.
func (r *retrySearch) compareRecords() {
	s, g := r.service, r.group
	if r.retry == nil {
		r.finishSearch(replica.ErrDuplicate)
		return
	}
	isIntact := isIntactBatch(r.found)
	isCompacted := r.knownOffset == nil && r.matchOffset < g.GetRemovalEnd()
	if isCompacted && !isIntact {
		r.finishSearch(replica.ErrBatchRemoved)
		return
	}
	if g.IsClosed || !s.Stores.HasOpenStore(g) || !isIntact {
		r.finishSearch(replica.ErrSearchFailed)
		return
	}
	index, answer := 0, replica.ErrDuplicate
	if r.knownOffset == nil {
		index = r.findRecordIndex(r.found)
	}
	count := min(r.retry.GetRecordCount()-r.matchedRecordCount, r.found.GetRecordCount()-index)
	s.Stores.AcquireStore(g) // a stopping node waits for its stores, and so for this answer
	s.Loop.Go(func() {
		answer = r.compareHashes(index, count)
	}, func() {
		r.matchedRecordCount, r.matchedBatchCount = r.matchedRecordCount+count, r.matchedBatchCount+1
		switch {
		case answer == replica.ErrSequenceConflict && isCompacted:
			// The match may be an abandoned batch whose replacement is gone. After a conflict, clients write the retry again.
			r.finishSearch(replica.ErrBatchRemoved)
		case answer != replica.ErrDuplicate || r.matchedRecordCount == r.retry.GetRecordCount():
			r.finishSearch(answer)
		case r.matchedBatchCount == maxMatchedBatchCount || r.knownOffset != nil:
			r.finishSearch(replica.ErrSequenceTooOld)
		default:
			s.saveProgress(r.key, r.searchProgress)
			r.key.sequence, r.found = (r.key.sequence+int32(count))&math.MaxInt32, nil
			r.startSearch()
		}
		s.Stores.ReleaseStore(g)
	})
}

// compareHashes compares count records of found, from index on, with the first unmatched ones of retry. It runs off the loop.
func (r *retrySearch) compareHashes(index, count int) error {
	if r.retry == nil {
		return replica.ErrDuplicate
	}
	hasTimestamps := r.comparesTimestamps && !r.found.HasLogAppendTime() && !r.retry.HasLogAppendTime()
	storedHash, storedErr := hashRecords(r.found, index, count, hasTimestamps)
	retryHash, retryErr := hashRecords(r.retry, r.matchedRecordCount, count, hasTimestamps)
	switch {
	case storedErr != nil || retryErr != nil:
		return replica.ErrSearchFailed
	case storedHash != retryHash:
		return replica.ErrSequenceConflict
	}
	return replica.ErrDuplicate
}

// hashRecords covers the keys, values, headers and optionally timestamps of count records from firstIndex on.
func hashRecords(data batch.Batch, firstIndex, count int, hasTimestamps bool) (uint64, error) {
	hash, index := xxh3.New(), -1
	addField := func(field []byte) { // a hash returns no error
		_, _ = fmt.Fprintln(hash, len(field), field == nil)
		_, _ = hash.Write(field)
	}
	err := data.VisitRecords(func(record *batch.Record) bool {
		if index++; index >= firstIndex {
			_, _ = fmt.Fprintln(hash, len(record.Headers))
			if hasTimestamps {
				_, _ = fmt.Fprintln(hash, record.Timestamp)
			}
			addField(record.Key)
			addField(record.Value)
			for _, header := range record.Headers {
				addField([]byte(header.Key))
				addField(header.Value)
			}
		}
		return index+1 < firstIndex+count
	})
	return hash.Sum64(), err
}
