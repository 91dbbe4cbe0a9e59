package recovery

import (
	"cmp"
	"fmt"
	"math"

	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/producers"
	"pacelog/internal/node/stores"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// ProducerChoices ends each refusal to forget producers.
const ProducerChoices = "Start a node that has a replica of the group, or continue with --forget-producers"

// checkProducerFiles refuses to forget evicted producers if request.RequiresProducers. It follows their collection from the donors.
func (s *Service) checkProducerFiles(g *group.Group, request Request) error {
	if !request.RequiresProducers || !g.GetProducerStore().HasGaps() {
		return nil
	}
	return fmt.Errorf("no reachable node holds all producer files of group %d, so the retry of an idle named producer may be written again. %s",
		g.ID, ProducerChoices)
}

// collectLostState calls done with what the replica's segments and donors know of the entries that it has lost.
func (s *Service) collectLostState(g *group.Group, plan *Request, done func([]replica.SharedState, error)) {
	request := g.NewStateRequest()
	if request == nil || g.IsClosed {
		s.fetchSharedStates(g, request, plan.Donors, plan.NamedSnapshotEnds, nil, done)
		return
	}
	state := g.NewLostState(s.Limits.ScannedProducerCount, request)
	s.scanSequences(g, request.FirstUnappliedOffset, state, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		s.readNamedSnapshot(g, func(snapshot []byte, err error) {
			if err = cmp.Or(err, checkNamedSnapshot(snapshot, plan.NamedSnapshotEnds[g.StoreID])); err != nil {
				done(nil, err)
				return
			}
			state.AddNamedSnapshot(snapshot, request, true)
			s.fetchSharedStates(g, request, plan.Donors, plan.NamedSnapshotEnds, []replica.SharedState{state}, done)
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
		state := g.NewStoredState(s.Limits.ScannedProducerCount)
		s.scanSequences(g, g.GetState().LogStart, state, func(err error) { done(append(states, state), err) })
	})
}

// repairProducerStore closes the gaps of a leader's producer store. What neither donors nor the log hold is given up.
func (s *Service) repairProducerStore(g *group.Group, request Request, done func(error)) {
	s.Producers.CollectProducers(g, request.Donors, nil, func(err error) {
		if err = cmp.Or(err, s.checkProducerFiles(g, request)); err != nil || !g.GetProducerStore().HasGaps() {
			done(err)
		} else {
			s.restoreProducers(g, math.MaxInt64, done)
		}
	})
}

// closeProducerGap follows replica.Replica.AddProducerGap. After a failure, the node's status asks for repairProducerStore.
func (s *Service) closeProducerGap(g *group.Group, done func(error)) {
	deadline := s.Now() + group.ControlEntryTimeout
	s.WaitUntil(func() bool { return g.IsClosed || g.CanPropose() || s.Now() > deadline }, func() {
		s.repairProducerStore(g, Request{}, func(err error) {
			if err != nil {
				err = fmt.Errorf("the records are recovered, but not all producers; repeat the command: %w", err)
			}
			done(err)
		})
	})
}

// restoreProducers commits the producers of the log with IDs up to maxID, and then gives up the gaps of the producer
// store. It scans the log once for each range of IDs that fits in memory.
func (s *Service) restoreProducers(g *group.Group, maxID int64, done func(error)) {
	state := g.NewStoredStateThroughID(s.Limits.ScannedProducerCount, maxID)
	s.scanSequences(g, g.GetState().LogStart, state, func(err error) {
		if err != nil {
			done(err)
			return
		}
		term := g.GetTerm()
		s.WaitUntil(func() (isDone bool) {
			if g.IsClosed || s.IsStopped() || !g.CanPropose() || g.GetTerm() != term {
				err = nodeerr.ErrNotLeader
				return true
			}
			isDone, err = g.RestoreScannedProducers(state)
			g.MarkDirty()
			return isDone || err != nil
		}, func() {
			switch {
			case err != nil:
				done(err)
			case state.IsTruncated():
				s.restoreProducers(g, state.GetOmittedID(), done)
			default:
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
