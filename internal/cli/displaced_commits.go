package cli

import (
	"sort"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
)

// A commit marker is written only after its coordinator's decision, so even a displaced one proves the commit. It vouches only
// for the batches of its own term: at the same offsets, a directory may hold replaced ones of an aborted transaction.

type termProducer struct {
	term       int32
	producerID int64
}

// displacedCommits holds the offsets of a directory's committed transactions, in order.
type displacedCommits map[termProducer][]segment.Range

func getTermProducer(data batch.Batch) termProducer {
	return termProducer{data.GetLeaderEpoch(), data.GetProducerID()}
}

// addBatch takes the batches of each term by their offsets.
func (c displacedCommits) addBatch(data batch.Batch) {
	if data.IsControl() && data.IsCommitMarker() {
		key, offset := getTermProducer(data), data.GetBaseOffset()
		c[key] = append(c[key], segment.Range{Start: offset - data.DecodeMarker().OffsetCount, End: offset})
	}
}

// coversBatch takes a transactional batch, and is false for a marker.
func (c displacedCommits) coversBatch(data batch.Batch) bool {
	ranges, offset := c[getTermProducer(data)], data.GetBaseOffset()
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].End > offset })
	return !data.IsControl() && index < len(ranges) && ranges[index].Start <= offset
}
