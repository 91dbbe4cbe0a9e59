package backup

import (
	"context"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

// ScanBatches visits the group's stored batches, at least those with a term above afterTerm, until visit returns false or
// the log's present end is reached. After a leader change, it may visit a batch twice.
func (c *Cluster) ScanBatches(ctx context.Context, id ids.Group, afterTerm uint64, visit func(batch.Batch) bool) error {
	var offset int64
	return c.retryWithProgress(ctx, &offset, func() error {
		leader, err := c.connectLeader(ctx, id)
		if err != nil {
			return err
		}
		snapshot, err := takeSnapshot(ctx, leader, id, replica.History{})
		if err != nil {
			return err
		}
		offset = max(offset, snapshot.Offsets.Start, findTermEnd(&snapshot.History, afterTerm))
		for offset < snapshot.Offsets.End {
			result, err := leader.ReadSnapshotBlocks(ctx, id, api.BlocksRequest{Term: snapshot.Term, Offsets: segment.Range{Start: offset, End: snapshot.Offsets.End}})
			if err != nil {
				return err
			}
			for _, block := range result.Blocks {
				batches, err := block.AppendBatches(nil)
				if err != nil {
					return err
				}
				for data := range batch.Split(batches) {
					if !visit(data) {
						return nil
					}
				}
				offset = block.End
			}
		}
		return nil
	})
}

// findTermEnd returns an offset below which no batch has a term above term.
func findTermEnd(history *replica.History, term uint64) (offset int64) {
	for index, start := range history.Terms {
		if start.Term > term {
			break
		}
		if offset = history.EndOffset; index+1 < len(history.Terms) {
			offset = history.Terms[index+1].Offset
		}
	}
	return offset
}
