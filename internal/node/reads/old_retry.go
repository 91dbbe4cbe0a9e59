package reads

import (
	"fmt"
	"hash/fnv"
	"math"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/replica"
)

const (
	// A search covers about maxSearchBytes at most, in reads of minSearchReadBytes to maxSearchReadBytes. Each read
	// may wait in the I/O scheduler, so their count determines the search's duration.
	maxSearchBytes     = 16 << 20
	minSearchReadBytes = 64 << 10
	maxSearchReadBytes = 1 << 20
	// firstSearchLength is the offset count of the first range. Each earlier range is twice as long.
	firstSearchLength = 16
)

// retrySearch looks backwards for the stored batch that holds the first sequence of retry. Limits.ColdReadBytes
// bounds the searches that run; the memory budget of requests bounds those that wait.
type retrySearch struct {
	service  *Service
	group    *group.Group
	retry    batch.Batch
	deadline time.Duration
	done     func(error)

	searchProgress
	key searchKey
	// mustRead exempts the first read of a search that did not queue from deadline, so that any timeout allows progress.
	mustRead bool
	hasRead  bool
	found    batch.Batch // at matchOffset, or nil if an earlier request found it
}

// CompareOldRetry compares a Kafka batch that is older than its producer's fingerprints with the log below endOffset.
// done gets the append's answer: ErrSequenceConflict for other records, ErrSearchUnfinished if the search advances
// until deadline, ErrSearchFailed if it cannot, and otherwise ErrDuplicate, also if the uncompacted log lacks the
// stored batch within maxSearchBytes. A repeated call continues the search.
func (s *Service) CompareOldRetry(
	g *group.Group, retry batch.Batch, endOffset int64, deadline time.Duration, done func(error),
) {
	key := searchKey{
		group: g.ID, term: g.GetTerm(), endOffset: endOffset,
		producerID: retry.GetProducerID(), producerEpoch: retry.GetProducerEpoch(), sequence: retry.GetBaseSequence(),
	}
	search := &retrySearch{service: s, group: g, retry: retry, deadline: deadline, done: done, key: key}
	if s.runningSearchCount >= max(1, s.Limits.ColdReadBytes/maxSearchReadBytes) {
		s.queuedSearches = append(s.queuedSearches, search)
		return
	}
	s.runningSearchCount++
	search.mustRead = true
	search.startSearch()
}

func (r *retrySearch) startSearch() {
	r.searchProgress = r.service.getProgress(r.key)
	r.continueSearch()
}

func (r *retrySearch) finishSearch(answer error) {
	s := r.service
	s.saveProgress(r.key, r.searchProgress)
	r.done(answer)
	if len(s.queuedSearches) == 0 {
		s.runningSearchCount--
		return
	}
	next := s.queuedSearches[0]
	s.queuedSearches[0], s.queuedSearches = nil, s.queuedSearches[1:]
	next.startSearch()
}

func (r *retrySearch) continueSearch() {
	state := r.group.GetState()
	minOffset := max(state.LogStart, state.CompactionPoint)
	if r.nextOffset >= r.endOffset && r.matchOffset == noMatch {
		length := max(firstSearchLength, 2*(r.endOffset-r.startOffset))
		r.startOffset, r.endOffset = max(r.startOffset-length, minOffset), r.startOffset
		r.nextOffset = r.startOffset
	}
	r.nextOffset = max(r.nextOffset, minOffset)
	isRangeRead := r.nextOffset >= r.endOffset
	switch {
	case !isRangeRead && r.readBytes < maxSearchBytes:
		// Doubling bounds the bytes that are read beyond a short range.
		r.readLog(r.nextOffset, min(max(r.readBytes, minSearchReadBytes), maxSearchReadBytes), func(part *GroupRead) {
			r.scanChunks(part.Chunks)
			r.nextOffset = part.NextOffset
			r.continueSearch()
		})
	case !isRangeRead || r.matchOffset < minOffset:
		r.finishSearch(replica.ErrDuplicate)
	case r.found == nil:
		r.readLog(r.matchOffset, 1, func(part *GroupRead) {
			r.scanChunks(part.Chunks)
			r.compareRecords()
		})
	default:
		r.compareRecords()
	}
}

// readLog calls handlePart with the batches from offset on, or refuses the append.
func (r *retrySearch) readLog(offset int64, maxBytes int, handlePart func(*GroupRead)) {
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
	request := &Request{Consistency: access.Local, MaxBytes: maxBytes, Groups: []GroupRead{
		{Group: r.group.ID, Offset: offset, MaxBytes: maxBytes, Term: access.NoTerm},
	}}
	request.Done = func() {
		if part := &request.Groups[0]; part.Err != nil || part.NextOffset == offset {
			r.finishSearch(replica.ErrSearchFailed)
		} else {
			handlePart(part)
		}
	}
	r.service.StartRead(request, true)
}

// findRecordIndex returns the index that the retry's first record has in stored, by their sequences.
func (r *retrySearch) findRecordIndex(stored batch.Batch) int {
	return int((r.retry.GetBaseSequence() - stored.GetBaseSequence()) & math.MaxInt32)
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
				r.findRecordIndex(stored) < stored.GetRecordCount() {
				r.found, r.matchOffset = stored, stored.GetNextOffset()-1
			}
		}
	}
}

// compareRecords takes only the sequences that both batches have, because a client may batch a retry differently.
func (r *retrySearch) compareRecords() {
	s, g := r.service, r.group
	if g.IsClosed || !s.Stores.HasOpenStore(g) || r.found == nil ||
		r.found.GetBaseOffset() < g.GetState().CompactionPoint {
		r.finishSearch(replica.ErrSearchFailed)
		return
	}
	index, answer := r.findRecordIndex(r.found), replica.ErrDuplicate
	count := min(r.retry.GetRecordCount(), r.found.GetRecordCount()-index)
	s.Stores.AcquireStore(g) // a stopping node waits for its stores, and so for this answer
	s.Loop.Go(func() {
		storedHash, storedErr := hashRecords(r.found, index, count)
		retryHash, retryErr := hashRecords(r.retry, 0, count)
		if storedErr != nil || retryErr != nil {
			answer = replica.ErrSearchFailed
		} else if storedHash != retryHash {
			answer = replica.ErrSequenceConflict
		}
	}, func() {
		r.finishSearch(answer)
		s.Stores.ReleaseStore(g)
	})
}

// hashRecords covers the keys, values and headers of count records from firstIndex on.
func hashRecords(data batch.Batch, firstIndex, count int) (uint64, error) {
	hash, index := fnv.New64a(), -1
	addField := func(field []byte) { // a hash returns no error
		_, _ = fmt.Fprintln(hash, len(field), field == nil)
		_, _ = hash.Write(field)
	}
	err := data.VisitRecords(func(record *batch.Record) bool {
		if index++; index >= firstIndex {
			_, _ = fmt.Fprintln(hash, len(record.Headers))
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
