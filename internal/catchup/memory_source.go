package catchup

import (
	"pacelog/internal/storage/segment"
)

// The end of a gap is usually still in its source's memory, and is sent from there. A flush of every group would cost the
// source a burst of small writes, and then their reads.

// extendEstimate adds the batches in memory that continue estimate, up to endOffset.
func extendEstimate(estimate *segment.Estimate, replica Replica, coverage *segment.Coverage, endOffset int64) {
	var rawBytes int64
	replica.VisitRetained(estimate.End, func(recent *segment.Batch) bool {
		if estimate.End >= endOffset {
			return false
		}
		estimate.End, rawBytes = min(recent.Data.GetNextOffset(), endOffset), rawBytes+int64(len(recent.Data))
		return true
	})
	estimate.RawBytes += rawBytes
	estimate.StoredBytes += int64(float64(rawBytes) * float64(coverage.StoredBytes+1) / float64(coverage.RawBytes+1))
}

// shouldPreferMemory reports that the store may hold offset as a reference, which takes a small read for each batch.
func shouldPreferMemory(coverage *segment.Coverage, offset int64) bool {
	return coverage.References.RawBytes > 0 && offset >= coverage.MaxPassPoint
}

// listRecentBatches returns about maxBytes of the batches in memory from the start of offsets on.
func listRecentBatches(replica Replica, offsets segment.Range, maxBytes int64) (batches []segment.Batch) {
	replica.VisitRetained(offsets.Start, func(recent *segment.Batch) bool {
		batches, maxBytes = append(batches, *recent), maxBytes-int64(len(recent.Data))
		return maxBytes > 0 && recent.Data.GetNextOffset() < offsets.End
	})
	return batches
}
