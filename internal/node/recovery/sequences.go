package recovery

import (
	"pacelog/internal/node/group"
	"pacelog/internal/node/producers"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

// maxSequenceScanBytes bounds the newest records in which a recovery looks for sequences, while the group is down.
const maxSequenceScanBytes = 64 << 20

// collectLostState calls done with what the replica's segments and donors know of the entries that it has lost.
func (s *Service) collectLostState(g *group.Group, donors []producers.Donor, done func([]replica.SharedState, error)) {
	request := g.NewStateRequest()
	// An older release refuses a producer whose owner is unknown.
	if request == nil || g.IsClosed || s.Directory.GetClusterVersion() < version.Cluster3 {
		s.fetchSharedStates(g, donors, nil, done)
		return
	}
	state := g.NewStoredState()
	s.Stores.RunStoreJob(g, iosched.Flush, fillChunkBytes, func(store *segment.Store) (vfs.Usage, error) {
		return scanSequences(store, request.FirstUnappliedOffset, state)
	}, func(err error) {
		if err != nil {
			done(nil, err)
		} else {
			s.fetchSharedStates(g, donors, []replica.SharedState{state}, done)
		}
	})
}

// scanSequences adds the stored blocks from startOffset on to state. It blocks.
func scanSequences(store *segment.Store, startOffset int64, state replica.SharedState) (vfs.Usage, error) {
	minOffset, total, err := store.FindOffsetBySize(maxSequenceScanBytes)
	scanned := segment.Range{End: max(startOffset, minOffset)}
	for err == nil {
		var remaining []segment.Range
		for _, written := range store.GetCoverage().Written {
			remaining = append(remaining, written.Subtract([]segment.Range{scanned})...)
		}
		if len(remaining) == 0 {
			return total, nil
		}
		var blocks []segment.Block
		var usage vfs.Usage
		blocks, usage, err = store.ReadBlocks(remaining[0], fillChunkBytes)
		total.Add(usage)
		for index := range blocks {
			if err := state.AddStoredBlock(&blocks[index]); err != nil {
				return total, err
			}
			scanned.End = blocks[index].End
		}
	}
	return total, saveDamage(store, err)
}
