package recovery

import (
	"bytes"
	"path"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

// visitIntactRecords reads the WAL of an incarnation's directory. It calls visit for each intact record of group id, and
// noteLostWrite for each run of missing writes. After an I/O error it visits what is readable. It blocks.
func visitIntactRecords(files vfs.FS, directory string, id ids.Group, noteLostWrite func(), visit func(walwriter.Record) error) error {
	var decoder walwriter.Decoder
	var lastSequence uint64
	err := wal.SalvagePayloads(files, path.Join(directory, datadir.WALDirectoryName), func(sequence uint64, payload []byte) error {
		if sequence != lastSequence+1 {
			noteLostWrite()
		}
		lastSequence = sequence
		return decoder.VisitRecords(sequence, payload, func(record walwriter.Record) error {
			if ids.Group(record.ID) != id {
				return nil
			}
			record.Body.Buffer = bytes.Clone(record.Body.Buffer) // its batches must not keep the other groups' records in memory
			return visit(record)
		})
	})
	if datadir.IsMissingOrDamaged(err) {
		return nil
	}
	return err
}

// NewSalvage returns a salvage whose replicas belong to groups that are in no table.
func (s *Service) NewSalvage(id ids.Group) *replica.Salvage {
	return &replica.Salvage{
		CreateReplica: func(build func(replica.Host) (*replica.Replica, error)) (*replica.Replica, error) {
			g, err := s.Groups.NewGroup(id, 0, build)
			return g.Replica, err
		},
		MaxInheritedBytes: 2 * int(s.Limits.WALLimitBytes), // compressed files can hold far more
	}
}

// AddSalvagedRecord passes a WAL record of the salvage's group to it.
func AddSalvagedRecord(salvage *replica.Salvage, record walwriter.Record) error {
	switch record.Kind {
	case walwriter.RecordTombstone:
		salvage.AddTombstone(raft.ReplicaID(record.Body.GetUint()))
	case walwriter.RecordRaft:
		return salvage.AddRecord(record.Body)
	case walwriter.RecordBase, walwriter.RecordSyncBase:
		return salvage.AddBase(record.Body.GetUint(), record.Body)
	}
	return record.Body.Err
}

// salvageLogs returns what the WAL files of an incarnation's directory still hold of a group. After an I/O error it returns
// what was readable. It blocks.
func (s *Service) salvageLogs(directory string, id ids.Group) ([]*replica.SalvagedLog, error) {
	salvage := s.NewSalvage(id)
	err := visitIntactRecords(s.FS, directory, id, salvage.NoteLostWrite, func(record walwriter.Record) error {
		return AddSalvagedRecord(salvage, record)
	})
	if err != nil {
		s.Logger.Error("could not read all of a WAL", "directory", directory, "group", id, "error", err)
	}
	return salvage.Logs, err
}

// finishSalvage returns the group of log, or nil if log is nil. The other arguments are those of replica.SalvagedLog.Finish.
func finishSalvage(log *replica.SalvagedLog, storedEnd int64, storedTerm uint64) *group.Group {
	if log == nil {
		return nil
	}
	log.Finish(storedEnd, storedTerm)
	g := log.GetHost().(*group.Group)
	g.AssignStore(log.StoreID)
	return g
}

// salvageCurrentReplica returns what the WAL files in directory still hold of the replica with storeID, or nil. It blocks.
func (s *Service) salvageCurrentReplica(directory string, id ids.Group, storeID uint64) (*group.Group, error) {
	logs, err := s.salvageLogs(directory, id)
	if len(logs) == 0 || logs[0].StoreID != storeID { // only the first can have a base
		return nil, err
	}
	return finishSalvage(logs[0], 0, 0), err
}

// newGroupWithoutBase returns an empty replica that is in no table.
func (s *Service) newGroupWithoutBase(id ids.Group) *group.Group {
	return finishSalvage(s.NewSalvage(id).StartLog(), 0, 0)
}
