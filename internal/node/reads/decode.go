package reads

import (
	"math"
	"slices"

	"pacelog/internal/batch"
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

// removeOverlaps cuts from each batch the offsets below the end of its predecessor; the first follows previousEnd.
// Compaction splits a batch differently on each replica, so a repair between two reads can move a boundary.
func removeOverlaps(data []byte, previousEnd int64) (_ []byte, err error) {
	for position := 0; position < len(data); {
		next := batch.Batch(data[position:])
		if next.GetBaseOffset() >= previousEnd {
			position, previousEnd = position+next.GetSize(), next.GetNextOffset()
		} else if data, err = segment.ClipBatches(data, position, segment.Range{Start: previousEnd, End: math.MaxInt64}); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// dropExhaustedBatch removes the first batch if compaction has left it no record from offset on. kafka-go does not
// advance past such a batch, and would fetch it again at once.
func dropExhaustedBatch(data []byte, offset int64) ([]byte, error) {
	first := batch.Batch(data)
	if len(data) == 0 || first.GetBaseOffset() >= offset || int64(first.GetRecordCount()) == first.GetOffsetCount() {
		return data, nil
	}
	isExhausted := true
	err := first[:first.GetSize()].VisitRecords(func(record *batch.Record) bool {
		isExhausted = record.Offset < offset
		return isExhausted
	})
	if isExhausted {
		data = data[first.GetSize():]
	}
	return data, err
}

// decodeChunk calls done on the loop with the batches of stored, which was read for at most limitBytes. They have no
// record below minOffset, and each has one from startOffset on.
func (s *Service) decodeChunk(stored *segment.StoredRead, limitBytes int, minOffset, startOffset int64, done func([][]byte, int64, error)) {
	q := &s.decodes
	if q.runningCount == maxDecodeCount {
		q.waiting = append(q.waiting, func() { s.decodeChunk(stored, limitBytes, minOffset, startOffset, done) })
		return
	}
	q.runningCount++
	var chunks [][]byte
	var nextOffset int64
	var err error
	s.Loop.Go(func() { chunks, nextOffset, err = decodeStored(stored, limitBytes, minOffset, startOffset) }, func() {
		if q.runningCount--; len(q.waiting) > 0 {
			next := q.waiting[0]
			q.waiting[0], q.waiting = nil, q.waiting[1:]
			next()
		}
		done(chunks, nextOffset, err)
	})
}

// decodeStored is the part of decodeChunk that runs off the loop.
func decodeStored(stored *segment.StoredRead, limitBytes int, minOffset, startOffset int64) ([][]byte, int64, error) {
	if payloads, nextOffset := stored.TakePayloads(); payloads != nil {
		memory.WaitForCollector(len(payloads[0]) - limitBytes)
		return payloads, nextOffset, nil
	}
	data, nextOffset, err := stored.DecodeBatches()
	if err == nil {
		data, err = removeOverlaps(data, minOffset)
	}
	if err == nil {
		data, err = dropExhaustedBatch(data, startOffset)
	}
	memory.WaitForCollector(cap(data) - limitBytes) // a batch above the limit has no reservation yet
	if cap(data)-len(data) > max(len(data)/2, maxColdSlackBytes) {
		data = slices.Clone(data) // a response is accounted by its length
	}
	return [][]byte{data}, nextOffset, err
}
