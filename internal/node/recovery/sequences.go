package recovery

import (
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/producers"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

// collectLostState calls done with what the replica's segments and donors know of the entries that it has lost.
func (s *Service) collectLostState(g *group.Group, donors []producers.Donor, done func([]replica.SharedState, error)) {
	request := g.NewStateRequest()
	// An older release refuses a producer whose owner is unknown.
	if request == nil || g.IsClosed || s.Directory.GetClusterVersion() < version.Cluster3 {
		s.fetchSharedStates(g, donors, nil, done)
		return
	}
	state := g.NewStoredState()
	s.scanSequences(g, request.FirstUnappliedOffset, state, func(err error) {
		if err != nil {
			done(nil, err)
		} else {
			s.fetchSharedStates(g, donors, []replica.SharedState{state}, done)
		}
	})
}

// scanSequences adds the stored blocks from startOffset on to state, in one job per read.
func (s *Service) scanSequences(g *group.Group, startOffset int64, state replica.SharedState, done func(error)) {
	if g.IsClosed || s.IsStopped() {
		done(nodeerr.ErrUnavailable)
		return
	}
	var blocks []segment.Block
	s.Stores.RunStoreJob(g, iosched.BackfillRead, fillChunkBytes, func(store *segment.Store) (usage vfs.Usage, err error) {
		for _, written := range store.GetCoverage().Written {
			if written.End > startOffset {
				written.Start = max(written.Start, startOffset)
				blocks, usage, err = store.ReadBlocks(written, fillChunkBytes)
				break
			}
		}
		for index := range blocks {
			if err := state.AddStoredBlock(&blocks[index]); err != nil {
				return usage, err
			}
		}
		return usage, saveDamage(store, err)
	}, func(err error) {
		if err != nil || len(blocks) == 0 {
			done(err)
		} else {
			s.scanSequences(g, blocks[len(blocks)-1].End, state, done)
		}
	})
}
