package sim

import (
	"sort"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/node"
)

// checkBatchSizes fails if compaction has made a batch larger than its producer sent it.
func (c *cluster) checkBatchSizes(source *process, m *groupModel, part *node.GroupRead) {
	for _, chunk := range part.Chunks {
		for data := range batch.Split(chunk) {
			offset := data.GetBaseOffset()
			original := m.batches[sort.Search(len(m.batches), func(i int) bool { return m.batches[i].GetNextOffset() > offset })]
			if len(data) > max(len(original), batch.MinSplitBytes) && data.GetRecordCount() > 1 {
				c.fail(checkReads, "node %d returns %d bytes for the batch of %d bytes at offset %d of group %d",
					source.config.ID, len(data), len(original), offset, m.id)
			}
		}
	}
}

// checkEmptyAnswer covers clients that advance only by records. An answer that passes removed offsets and holds
// no batch must reach the log end, and must not end a long poll early.
func (c *cluster) checkEmptyAnswer(source *process, request *node.ReadRequest, starts []readStart) {
	for i, part := range request.Groups {
		isIntact := source.wasGapFreeSince(starts[i]) && part.Offset >= c.getModel(part.Group).retention.LogStart
		if part.Err != nil || len(part.Chunks) > 0 || !isIntact {
			return
		}
	}
	for i, part := range request.Groups {
		if part.NextOffset == part.Offset {
			continue
		}
		c.counts["read of a compacted log end"]++
		elapsed := c.getTime() - starts[i].time
		isEarly := request.WaitAtCompactedEnd && elapsed < request.MaxWait/2 // the node's clock may be fast
		readEnd := part.Position.LogEnd
		if request.IsCommittedOnly {
			// A read passes over aborted batches for a limited time.
			if readEnd = part.Position.StableEnd; elapsed > request.MaxWait/2+time.Second/2 {
				continue
			}
		}
		if isEarly || part.NextOffset < readEnd {
			c.fail(checkReads, "node %d returns no batch for [%d, %d) of group %d after %v of %v, at position %+v",
				source.config.ID, part.Offset, part.NextOffset, part.Group, elapsed, request.MaxWait, part.Position)
		}
	}
}
