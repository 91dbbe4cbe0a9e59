package reads

import (
	"slices"

	"pacelog/internal/memory"
	"pacelog/internal/storage/segment"
)

// maxDecodeCount bounds the reads that are decompressed at once.
const maxDecodeCount = 4

// decodeQueue decompresses reads outside their disk jobs, where the I/O scheduler would take the time for the disk's.
// Limits.ColdReadBytes bounds waiting.
type decodeQueue struct {
	waiting      []func()
	runningCount int
}

// decodeChunk calls done on the loop with the batches of stored, which was read for at most limitBytes.
func (s *Service) decodeChunk(stored *segment.StoredRead, limitBytes int, done func([]byte, int64, error)) {
	q := &s.decodes
	if q.runningCount == maxDecodeCount {
		q.waiting = append(q.waiting, func() { s.decodeChunk(stored, limitBytes, done) })
		return
	}
	q.runningCount++
	var data []byte
	var nextOffset int64
	var err error
	s.Loop.Go(func() {
		data, nextOffset, err = stored.DecodeBatches()
		memory.WaitForCollector(cap(data) - limitBytes) // a batch above the limit has no reservation yet
		if cap(data)-len(data) > max(len(data)/2, maxColdSlackBytes) {
			data = slices.Clone(data) // a response is accounted by its length
		}
	}, func() {
		if q.runningCount--; len(q.waiting) > 0 {
			next := q.waiting[0]
			q.waiting[0], q.waiting = nil, q.waiting[1:]
			next()
		}
		done(data, nextOffset, err)
	})
}
