package recovery

import (
	"bytes"
	"path"
	"slices"
	"sync"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/wal"
)

// salvageReplica returns what the WAL files of an incarnation's directory still hold of a group, or nil. Its
// store ID is 0 if they hold no base. After an I/O error it returns what was readable. It blocks.
func (s *Service) salvageReplica(directory string, id ids.Group) (*group.Group, error) {
	// Most skipped terms are failed elections.
	g, err := s.replayIntactRecords(directory, id, true)
	if g != nil && !g.CheckAssumedTerms() {
		g, err = s.replayIntactRecords(directory, id, false)
	}
	if g != nil {
		g.FinishSalvage()
	}
	if err == nil || datadir.IsMissingOrDamaged(err) {
		return g, nil
	}
	s.Logger.Error("could not read all of a WAL", "directory", directory, "group", id, "error", err)
	return g, err
}

func (s *Service) replayIntactRecords(directory string, id ids.Group, assumesNoLostElection bool) (*group.Group, error) {
	var g *group.Group
	var decoder walwriter.Decoder
	var lastSequence uint64
	isNamedStore := map[uint64]bool{0: true}
	listStores := sync.OnceValue(func() []string {
		names, _ := s.Directory.ListStores(directory) // findQuarantined reports a failed listing
		return names
	})
	// A replica keeps its store, so one that no base has named so far belongs to a later replica.
	isSuccessorStore := func(name string) bool {
		owner, storeID, isStore := datadir.ParseStoreName(name)
		return isStore && owner == id && !isNamedStore[storeID]
	}
	err := wal.SalvagePayloads(s.FS, path.Join(directory, datadir.WALDirectoryName),
		func(sequence uint64, payload []byte) error {
			if g != nil && sequence != lastSequence+1 {
				for range min(sequence-lastSequence-1, raft.VoterAdditionWriteCount) {
					g.NoteLostWrite()
				}
				if g.StoreID != 0 && slices.ContainsFunc(listStores(), isSuccessorStore) {
					g.NoteSuccessor()
				}
			}
			if g != nil && assumesNoLostElection {
				g.AssumeNoLostElection()
			}
			lastSequence = sequence
			return decoder.VisitRecords(sequence, payload, func(record walwriter.Record) (err error) {
				if g, err = s.SalvageRecord(id, g, record); g != nil {
					isNamedStore[g.StoreID] = true
				}
				return err
			})
		})
	return g, err
}

// newGroupWithoutBase returns an empty replica that stands for one whose base the WAL has lost.
func (s *Service) newGroupWithoutBase(id ids.Group) *group.Group {
	g, _ := s.Groups.NewGroup(id, 0, func(host replica.Host) (*replica.Replica, error) {
		return replica.New(host, raft.Member{}, replica.NewFirstCheckpoint(&raft.Membership{})) // always well formed
	})
	return g
}

// SalvageRecord returns the replica of group id after record. earlier is the one before it. Either may be nil.
func (s *Service) SalvageRecord(id ids.Group, earlier *group.Group, record walwriter.Record) (*group.Group, error) {
	if ids.Group(record.ID) != id {
		return earlier, nil
	}
	body := record.Body
	body.Buffer = bytes.Clone(body.Buffer) // its batches must not keep the other groups' records in memory
	switch record.Kind {
	case walwriter.RecordTombstone:
		if removedID := raft.ReplicaID(body.GetUint()); earlier != nil && earlier.GetSelf().ID <= removedID {
			return nil, body.Err
		}
	case walwriter.RecordRaft:
		if earlier == nil {
			earlier = s.newGroupWithoutBase(id)
		}
		err := earlier.SalvageRecord(body, id != ids.MetadataGroup) // a catalog with a gap cannot be recovered
		if earlier.GetSelf().ID == 0 {
			earlier.AssignStore(0) // a successor can have another store
		}
		return earlier, err
	case walwriter.RecordBase, walwriter.RecordSyncBase:
		g, err := s.Groups.DecodeGroup(record)
		if err != nil {
			return earlier, err
		}
		if earlier == nil {
			earlier = s.newGroupWithoutBase(id)
		}
		g.InheritBatches(earlier.Replica, 2*int(s.Limits.WALLimitBytes)) // compressed files can hold far more
		return g, nil
	}
	return earlier, body.Err
}
