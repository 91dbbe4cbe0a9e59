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
	// A search reads about maxSearchBytes at most, in reads of searchReadBytes.
	maxSearchBytes  = 16 << 20
	searchReadBytes = 1 << 20
	// firstSearchLength is the offset count of the first range. Each earlier range is twice as long.
	firstSearchLength = 16
)

// retrySearch looks backwards for the stored batch that holds the first sequence of retry. Searches run one at a
// time; the memory budget of requests bounds those that wait.
type retrySearch struct {
	service  *Service
	group    *group.Group
	retry    batch.Batch
	deadline time.Duration
	done     func(error)

	startOffset, endOffset int64 // of the current range, which is read forwards
	readBytes              int
	found                  batch.Batch
}

// CompareOldRetry compares a Kafka batch that is older than its producer's fingerprints with the log below endOffset.
// done gets the append's answer: ErrSequenceConflict for other records, ErrProducerUnavailable if the search fails, and
// otherwise ErrDuplicate, also if the search reaches the compacted log, maxSearchBytes or deadline.
func (s *Service) CompareOldRetry(
	g *group.Group, retry batch.Batch, endOffset int64, deadline time.Duration, done func(error),
) {
	s.retrySearches = append(s.retrySearches, &retrySearch{
		service: s, group: g, retry: retry, deadline: deadline, done: done, startOffset: endOffset, endOffset: endOffset,
	})
	if len(s.retrySearches) == 1 {
		s.retrySearches[0].searchEarlierRange()
	}
}

func (r *retrySearch) finishSearch(answer error) {
	r.done(answer)
	s := r.service
	s.retrySearches[0], s.retrySearches = nil, s.retrySearches[1:]
	if len(s.retrySearches) > 0 {
		s.retrySearches[0].searchEarlierRange()
	}
}

func (r *retrySearch) searchEarlierRange() {
	state, length := r.group.GetState(), max(firstSearchLength, 2*(r.endOffset-r.startOffset))
	r.startOffset, r.endOffset = max(r.startOffset-length, state.LogStart, state.CompactionPoint), r.startOffset
	r.readRange(r.startOffset)
}

func (r *retrySearch) readRange(offset int64) {
	// A refusal at the deadline would have the client repeat the same search forever.
	if offset >= r.endOffset || r.readBytes >= maxSearchBytes || r.service.Now() >= r.deadline {
		r.finishSearch(replica.ErrDuplicate)
		return
	}
	if r.group.IsClosed {
		r.finishSearch(replica.ErrProducerUnavailable)
		return
	}
	// Doubling keeps the reads of a short range from using the budget on records beyond it.
	maxBytes := min(max(r.readBytes, len(r.retry)), searchReadBytes)
	request := &Request{Consistency: access.Local, MaxBytes: maxBytes, Groups: []GroupRead{
		{Group: r.group.ID, Offset: offset, MaxBytes: maxBytes, Term: access.NoTerm},
	}}
	request.Done = func() {
		part := &request.Groups[0]
		r.scanChunks(part.Chunks)
		switch {
		case part.Err != nil || part.NextOffset == offset:
			r.finishSearch(replica.ErrProducerUnavailable)
		case part.NextOffset < r.endOffset:
			r.readRange(part.NextOffset)
		case r.found == nil:
			r.searchEarlierRange()
		default:
			r.compareRecords()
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
		r.readBytes += len(chunk)
		for stored := range batch.Split(chunk) {
			if stored.GetProducerID() == r.retry.GetProducerID() && stored.GetProducerEpoch() == r.retry.GetProducerEpoch() &&
				stored.GetBaseOffset() < r.endOffset && r.findRecordIndex(stored) < stored.GetRecordCount() {
				r.found = stored
			}
		}
	}
}

// compareRecords takes only the sequences that both batches have, because a client may batch a retry differently.
func (r *retrySearch) compareRecords() {
	s, g := r.service, r.group
	if g.IsClosed || !s.Stores.HasOpenStore(g) || r.found.GetBaseOffset() < g.GetState().CompactionPoint {
		r.finishSearch(replica.ErrProducerUnavailable)
		return
	}
	index, answer := r.findRecordIndex(r.found), replica.ErrDuplicate
	count := min(r.retry.GetRecordCount(), r.found.GetRecordCount()-index)
	s.Stores.AcquireStore(g) // a stopping node waits for its stores, and so for this answer
	s.Loop.Go(func() {
		storedHash, storedErr := hashRecords(r.found, index, count)
		retryHash, retryErr := hashRecords(r.retry, 0, count)
		if storedErr != nil || retryErr != nil {
			answer = replica.ErrProducerUnavailable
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
