package recovery

import (
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/producers"
	"pacelog/internal/node/stores"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// collectLostState calls done with what the replica's segments and donors know of the entries that it has lost.
func (s *Service) collectLostState(g *group.Group, donors []producers.Donor, done func([]replica.SharedState, error)) {
	request := g.NewStateRequest()
	if request == nil || g.IsClosed {
		s.fetchSharedStates(g, request, donors, nil, done)
		return
	}
	state := g.NewStoredState()
	s.scanSequences(g, request.FirstUnappliedOffset, state, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		s.readNamedSnapshot(g, func(snapshot []byte, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			state.AddNamedSnapshot(snapshot, request, true)
			s.fetchSharedStates(g, request, donors, []replica.SharedState{state}, done)
		})
	})
}

func (s *Service) readNamedSnapshot(g *group.Group, done func([]byte, error)) {
	if g.IsClosed || s.IsStopped() {
		done(nil, nodeerr.ErrUnavailable)
		return
	}
	var snapshot []byte
	s.Stores.RunStoreJob(g, iosched.BackfillRead, vfs.Alignment, func(store *segment.Store) (usage vfs.Usage, err error) {
		snapshot, err = stores.ReadNamedSnapshot(store.GetFS(), store.GetDirectory())
		return vfs.Usage{ReadBytes: int64(len(snapshot))}, err
	}, func(err error) { done(snapshot, err) })
}

// collectProducers completes the replica's producer store from donors. If it keeps a gap, done also gets the Kafka
// sequences of the whole log.
func (s *Service) collectProducers(
	g *group.Group, donors []producers.Donor, states []replica.SharedState, done func([]replica.SharedState, error),
) {
	s.Producers.CollectProducers(g, donors, states, func(err error) {
		if err != nil || !g.GetProducerStore().HasGaps() {
			done(states, err)
			return
		}
		state := g.NewStoredState()
		s.scanSequences(g, g.GetState().LogStart, state, func(err error) { done(append(states, state), err) })
	})
}

// repairProducerStore closes the gaps of a leader's producer store. What neither donors nor the log hold is given up.
func (s *Service) repairProducerStore(g *group.Group, donors []producers.Donor, done func(error)) {
	s.collectProducers(g, donors, nil, func(states []replica.SharedState, err error) {
		if err != nil || len(states) == 0 {
			done(err)
			return
		}
		term := g.GetTerm()
		s.WaitUntil(func() (isDone bool) {
			if g.IsClosed || s.IsStopped() || !g.CanPropose() || g.GetTerm() != term {
				err = nodeerr.ErrNotLeader
				return true
			}
			isDone, err = g.RestoreScannedProducers(states[0])
			g.RequestFlush()
			return isDone || err != nil
		}, func() {
			if err != nil {
				done(err)
			} else {
				s.Producers.RepairProducers(g, nil, done)
			}
		})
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
