package snapshots

import (
	"errors"
	"fmt"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/transactions"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/producerstore"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// Snapshot is a group at its commit index. The records in Offsets and the ProducerFiles complete it.
type Snapshot struct {
	// Cluster is set by the admin API. Version 0.3.0 omits it.
	Cluster       ids.Cluster             `json:"cluster,string"`
	Term          int64                   `json:"term"`
	Offsets       segment.Range           `json:"offsets"`
	State         []byte                  `json:"state"`
	ProducerFiles []producerstore.RunFile `json:"producer_files"`
	StoredBytes   int64                   `json:"stored_bytes"`
	History       replica.History         `json:"history"`
	// CompactedThrough is at most the CleanPoint of any stored blocks that are read later. Version 0.3.0 omits it.
	CompactedThrough int64 `json:"compacted_through"`
	// ContinuesEarlier means that the log of the earlier snapshot is a prefix of this one.
	ContinuesEarlier bool `json:"continues_earlier"`
	// LostRanges were given up by a recovery. Before version.Cluster4, they may be omitted.
	LostRanges []segment.Range `json:"lost_ranges,omitempty"`
	// LostSettings protect records that the catalog's settings would delete. Older releases omit them.
	LostSettings *group.ExportedSettings `json:"lost_settings,omitempty"`
	// UnstableOffsetCount is the distance from the first record of an open transaction to Offsets.End.
	UnstableOffsetCount int64 `json:"unstable_offset_count,omitempty"`
	// AbortedStart is aborted.Index.Start. PagePurgePoint, unless nil, is the purge point up to which the log keeps the
	// pages of that index.
	AbortedStart   int64  `json:"aborted_start,omitempty"`
	PagePurgePoint *int64 `json:"page_purge_point,omitempty"`
	// MinDeletionAgeMillis is the time since the leader's last DeleteRecords, or since its election if that is later.
	// Release 0.5.0 omits it.
	MinDeletionAgeMillis *int64 `json:"min_deletion_age_ms,omitempty"`
	// Transactions is set by the admin API, for a group of controller.TransactionsTopic.
	Transactions []transactions.Description `json:"transactions,omitempty"`
}

// SnapshotBlocks is a part of a snapshot's records.
type SnapshotBlocks struct {
	Blocks []segment.Block
	// No record of Blocks is replaced by one below CleanPoint. Tombstones below PurgePoint may be missing.
	CleanPoint, PurgePoint int64
}

// TakeSnapshot, on the leader, returns a snapshot with every acknowledged append. The node keeps nothing of it.
func (s *Service) TakeSnapshot(id ids.Group, earlier replica.History, done func(*Snapshot, error)) {
	s.Loop.Post(func() {
		s.Access.ConfirmLeader(id, func(g *group.Group, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			term := g.GetTerm()
			g.GetProducerStore().ListBackupFiles(func(files []producerstore.RunFile, isComplete bool) {
				if isComplete && s.Stores.HasOpenStore(g) && g.GetTerm() == term {
					done(s.buildSnapshot(g, earlier, files), nil)
				} else {
					done(nil, fmt.Errorf("the leader is still loading its files: %w", nodeerr.ErrUnavailable))
				}
			})
		})
	})
}

func (s *Service) buildSnapshot(g *group.Group, earlier replica.History, producerFiles []producerstore.RunFile) *Snapshot {
	var pagePurgePoint *int64
	if state := g.GetState(); state.Aborted.GetPageEnd(state.NextOffset) > 0 {
		pagePurgePoint = new(max(state.PurgePoint, g.GetCoverage().PurgedThrough))
	}
	return &Snapshot{
		UnstableOffsetCount: g.GetState().NextOffset - g.GetState().GetMaxCompactionPoint(),
		AbortedStart:        g.GetState().Aborted.Start, PagePurgePoint: pagePurgePoint,
		Term: int64(g.GetTerm()), Offsets: segment.Range{Start: g.GetState().LogStart, End: g.GetState().NextOffset},
		State: g.EncodeSnapshot(), ProducerFiles: producerFiles,
		StoredBytes: estimateLogBytes(g),
		History:     g.GetRecentHistory(), ContinuesEarlier: g.ContinuesHistory(&earlier),
		CompactedThrough: g.GetCoverage().CompactedThrough, LostRanges: g.GetState().ListLostRanges(),
		LostSettings: g.ExportLostSettings(), MinDeletionAgeMillis: new(min(s.Now()-g.DeletionTime, g.GetLeaderAge()).Milliseconds()),
	}
}

// SetDeletionHold makes DeleteRecords wait on this replica for the next group.MaxDeletionHold, or ends that hold.
func (s *Service) SetDeletionHold(id ids.Group, isHeld bool) {
	s.Loop.Post(func() {
		if g := s.Groups.FindGroup(id); g != nil {
			if g.DeletionHoldEnd = 0; isHeld {
				g.DeletionHoldEnd = s.Now() + group.MaxDeletionHold
			}
		}
	})
}

// estimateLogBytes extrapolates from the stored offsets if the replica has gaps, because a backup also copies those.
func estimateLogBytes(g *group.Group) int64 {
	coverage := g.GetCoverage()
	heldBytes := coverage.StoredBytes + int64(g.GetUnflushedBytes())
	var writtenOffsetCount int64
	for _, written := range coverage.Written {
		writtenOffsetCount += written.End - written.Start
	}
	if len(g.GetGaps()) == 0 || writtenOffsetCount == 0 {
		return heldBytes
	}
	const maxLogBytes = 1 << 60 // the backup doubles the result
	bytesPerOffset := float64(coverage.StoredBytes) / float64(writtenOffsetCount)
	return max(heldBytes, int64(min(bytesPerOffset*float64(g.GetState().NextOffset-g.GetState().LogStart), maxLogBytes)))
}

// ReadSnapshotBlocks returns the first blocks of offsets, paced like a consumer's replay. It fails once the replica
// has left the snapshot's term, or retention has passed offsets.Start.
func (s *Service) ReadSnapshotBlocks(id ids.Group, term int64, offsets segment.Range, done func(*SnapshotBlocks, error)) {
	s.Loop.Post(func() {
		g := s.Groups.FindGroup(id)
		if g == nil || !s.Stores.HasOpenStore(g) || int64(g.GetTerm()) != term {
			done(nil, nodeerr.ErrNotLeader)
			return
		}
		if state := g.GetState(); offsets.Start < state.LogStart || offsets.End > state.NextOffset {
			done(nil, fmt.Errorf("the log now has offsets %d to %d: %w", state.LogStart, state.NextOffset-1, nodeerr.ErrUnavailable))
			return
		}
		maxBytes, result := s.CatchUp.TakeReplayBytes(), &SnapshotBlocks{}
		var batches []segment.Batch
		if g.GetWrittenEnd(offsets.Start) > offsets.Start { // a backup fails unless it gets every later offset too
			// A purge commits only once every member is compacted through it. Backfill copies their blocks without that mark.
			result.CleanPoint = max(g.GetCoverage().CompactedThrough, g.GetState().PurgePoint)
		} else if batches = g.GetBatchesInMemory(offsets, maxBytes); len(batches) == 0 {
			s.Backfill.RequireBackfill(g)
			if g.GetLeaderTerm() != 0 && s.Backfill.IsOutOfSpace(g) {
				s.readGapBlocks(g, offsets, done)
			} else {
				done(nil, newMissingOffsetError(offsets.Start))
			}
			return
		}
		s.Stores.RunStoreJob(g, iosched.ColdRead, maxBytes, func(store *segment.Store) (usage vfs.Usage, err error) {
			if result.Blocks = s.Limits.Segments.EncodeBlocks(batches, true); len(result.Blocks) == 0 {
				result.Blocks, usage, err = store.ReadBlocks(offsets, maxBytes)
			}
			store.RaiseAppendTimes(result.Blocks)
			return usage, err
		}, func(err error) {
			if err != nil || g.IsClosed {
				done(nil, errors.Join(nodeerr.ErrUnavailable, err))
				return
			}
			result.PurgePoint = max(g.GetState().PurgePoint, g.GetCoverage().PurgedThrough)
			done(result, nil)
		})
	})
}

func newMissingOffsetError(offset int64) error {
	return fmt.Errorf("the leader lacks offset %d: %w", offset, nodeerr.ErrUnavailable)
}

// ReadProducerFile returns the next part of one of a snapshot's ProducerFiles.
func (s *Service) ReadProducerFile(id ids.Group, name string, position int64, done func([]byte, error)) {
	s.Loop.Post(func() {
		if g := s.Groups.FindGroup(id); g == nil {
			done(nil, nodeerr.ErrNotLeader)
		} else {
			g.GetProducerStore().ReadRunFile(name, position, done)
		}
	})
}
