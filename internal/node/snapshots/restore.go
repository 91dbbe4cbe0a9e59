package snapshots

import (
	"errors"
	"fmt"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// A restore creates one initial voter's replica from a snapshot, and fills its gaps from the backup. It then creates the
// other initial voters' replicas, which elect a leader and backfill.

// ErrNotInitialVoter means that the node's replica of a restored group was lost with its disk, or has moved.
var ErrNotInitialVoter = errors.New("this node is no longer an initial voter of the group")

// RestoredReplica is what a replica still needs from the backup.
type RestoredReplica struct {
	MissingOffsets []segment.Range `json:"missing_offsets"`
	LacksProducers bool            `json:"lacks_producers"`
}

// RestoreReplica durably creates this initial voter's replica from Snapshot.State, unless it exists. The backup has no
// records below logStart.
func (s *Service) RestoreReplica(id ids.Group, snapshot []byte, logStart int64, done func(*RestoredReplica, error)) {
	s.Loop.Post(func() {
		if s.Groups.FindGroup(id) == nil {
			if err := s.createReplica(id, snapshot, logStart); err != nil {
				done(nil, err)
				return
			}
		}
		g := s.Groups.FindGroup(id)
		s.WAL.AfterSync(func() {
			s.WaitUntil(func() bool { return s.Stores.HasOpenStore(g) || g.IsClosed }, func() {
				if g.IsClosed {
					done(nil, nodeerr.ErrUnavailable)
					return
				}
				log := segment.Range{Start: g.GetState().LogStart, End: g.GetState().NextOffset}
				done(&RestoredReplica{log.Subtract(g.GetCoverage().Durable), g.GetProducerStore().HasGaps()}, nil)
			})
		})
	})
}

func (s *Service) createReplica(id ids.Group, snapshot []byte, logStart int64) error {
	catalog := s.Metadata.GetCatalog()
	placement := catalog.Groups[id]
	if s.IsStopped() || placement == nil || !catalog.IsRestoredGroup(id) || !s.WAL.CanSaveEntries() {
		return nodeerr.ErrUnavailable
	}
	membership, self := s.Replicas.PlanInitialMembership(id, placement.InitialVoters)
	if membership == nil {
		return ErrNotInitialVoter
	}
	g, err := s.Groups.NewGroup(id, s.Random.Uint64(), func(host replica.Host) (*replica.Replica, error) {
		topic := catalog.Topics[placement.Topic]
		return replica.DecodeSnapshot(host, self, *membership, len(topic.Groups), snapshot, logStart, catalog.ClusterVersion,
			func(state *replica.State) string { return group.EncodeRestoredSettings(state, topic.Config.Compact) })
	})
	if err != nil {
		return fmt.Errorf("decode the snapshot, which a newer release may have written: %w", err)
	}
	s.Replicas.AddGroup(g)
	return nil
}

// getRestoredGroup returns a replica that may take data from the backup.
func (s *Service) getRestoredGroup(id ids.Group) (*group.Group, error) {
	switch g := s.Groups.FindGroup(id); {
	case g == nil || !s.Stores.HasOpenStore(g):
		return nil, nodeerr.ErrUnavailable
	case s.Disk.IsFull():
		return nil, fmt.Errorf("the disk of node %d is full", s.Config.ID)
	default:
		return g, nil
	}
}

// RestoreBlocks writes the parts of blocks that the replica lacks, paced like backfill.
func (s *Service) RestoreBlocks(id ids.Group, blocks []segment.Block, needsSync bool, done func(error)) {
	s.Loop.Post(func() {
		g, err := s.getRestoredGroup(id)
		// A purge shows that all members have been complete, and the backup could now bring deleted keys back.
		if err != nil || g.GetState().PurgePoint > 0 {
			done(err)
			return
		}
		byteCount := 0
		blocks = slices.DeleteFunc(slices.Clone(blocks), func(block segment.Block) bool {
			byteCount += len(block.Encoded)
			return block.End <= g.GetState().LogStart || block.End > g.GetState().NextOffset
		})
		s.Stores.RunStoreJob(g, iosched.BackfillWrite, byteCount, func(store *segment.Store) (vfs.Usage, error) {
			if needsSync {
				return store.WriteAndSync(blocks)
			}
			return store.Write(blocks)
		}, done)
	})
}

// RestoreProducerFile writes the next part of one of Snapshot.ProducerFiles.
func (s *Service) RestoreProducerFile(id ids.Group, name string, position int64, content []byte, done func(error)) {
	s.Loop.Post(func() {
		if g, err := s.getRestoredGroup(id); err != nil {
			done(err)
		} else {
			g.GetProducerStore().WriteRunFile(name, position, content, done)
		}
	})
}
