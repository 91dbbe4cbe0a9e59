package segment

import "pacelog/internal/batch"

// minSharedPayloadBytes keeps the headers and the padding between payloads to a small part of the buffer that they share.
const minSharedPayloadBytes = 32 << 10

// IsWithinLimit reports that the read holds at most the maxBytes of ReadStored, which a first batch may exceed.
func (r *StoredRead) IsWithinLimit() bool { return r.rawBytes <= r.maxBytes }

// TakePayloads is DecodeBatches without a copy. It succeeds if the read consists of large, whole, uncompressed blocks,
// whose checksums ReadStored has verified. Otherwise it returns nil, and DecodeBatches may follow.
//
// The payloads must not be modified. Their batches ascend from the requested offset without an overlap, and their
// buffers hold at most one span more than they do.
func (r *StoredRead) TakePayloads() (payloads [][]byte, nextOffset int64) {
	nextOffset = r.requested.Start
	totalBytes, batchCount := 0, 0
	for _, run := range r.runs {
		for index := range run.blocks {
			block := &run.blocks[index]
			if block.getCodec() != codecRaw || block.RawBytes < minSharedPayloadBytes ||
				block.Start != nextOffset || block.End > run.served.End || block.minOffset > block.Start {
				return nil, 0
			}
			for contained := range batch.Split(block.getPayload()) {
				if contained.GetBaseOffset() < nextOffset || contained.GetNextOffset() > block.End {
					return nil, 0 // see clip.go
				}
				nextOffset, batchCount = contained.GetNextOffset(), batchCount+1
			}
			payloads = append(payloads, block.getPayload()[:block.RawBytes:block.RawBytes])
			nextOffset, totalBytes = block.End, totalBytes+block.RawBytes
		}
		if nextOffset != run.served.End {
			return nil, 0
		}
	}
	if payloads == nil || totalBytes > r.maxBytes && batchCount > 1 || r.partial != nil && r.partial.saveCursor(nextOffset) != nil {
		return nil, 0
	}
	return payloads, nextOffset
}
