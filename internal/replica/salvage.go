package replica

import (
	"cmp"
	"slices"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// A lost WAL write may have held anything: entries, an election that replaced entries, or another replica. A salvage
// therefore joins the records on the two sides of a loss only where an intact record proves that they belong together:
//
//   - An uncommitted entry stays if the next record has its term, or lists its term at its index. Otherwise it is unproven,
//     and the operator decides.
//   - The whole log continues unless the next record may follow a recovery, which reuses even committed offsets. Otherwise
//     that record starts a second log, and the plan compares the two like any other copies.

// Salvage rebuilds the logs of one group from the intact records of one WAL.
type Salvage struct {
	// CreateReplica calls build with a new host.
	CreateReplica func(build func(Host) (*Replica, error)) (*Replica, error)
	// MaxInheritedBytes bounds the batches that a base takes over from earlier records.
	MaxInheritedBytes int
	// Logs are in the order of the WAL. The last one takes the next record.
	Logs []*SalvagedLog

	decoder     raft.RecordDecoder
	isAfterLoss bool
}

// NoteLostWrite tells that a write is missing before the next record.
func (s *Salvage) NoteLostWrite() { s.isAfterLoss = true }

// StartLog appends an empty log that has no base.
func (s *Salvage) StartLog() *SalvagedLog {
	r, _ := s.CreateReplica(func(host Host) (*Replica, error) {
		return New(host, raft.Member{}, NewFirstCheckpoint(&raft.Membership{})) // always well formed
	})
	if count := len(s.Logs); count > 0 && s.Logs[count-1].StoreID == 0 {
		s.Logs[count-1].StoreID = uint64(count)
	}
	s.Logs = append(s.Logs, &SalvagedLog{Replica: r})
	return s.Logs[len(s.Logs)-1]
}

// AddTombstone discards the logs if the replica that wrote the last one was removed.
func (s *Salvage) AddTombstone(removedID raft.ReplicaID) {
	if len(s.Logs) > 0 && s.Logs[len(s.Logs)-1].Replica.GetSelf().ID <= removedID {
		s.Logs = nil
	}
}

// AddBase replaces the logs by one that starts at the base in reader. It keeps the earlier batches that the base confirms.
func (s *Salvage) AddBase(storeID uint64, reader *wire.Reader) error {
	r, err := s.CreateReplica(func(host Host) (*Replica, error) { return DecodeBase(host, reader) })
	if err != nil {
		return err
	}
	var inherited []recentBatch
	for _, earlier := range s.Logs {
		inherited = append(inherited, earlier.listConfirmedBatches(r)...)
	}
	slices.SortStableFunc(inherited, compareBatchStarts)
	firstIndex := len(inherited)
	for size := 0; firstIndex > 0 && size+len(inherited[firstIndex-1].Data) <= s.MaxInheritedBytes; firstIndex-- {
		size += len(inherited[firstIndex-1].Data)
	}
	r.recent.batches = slices.Concat(inherited[firstIndex:], r.recent.batches)
	log := &SalvagedLog{Replica: r, StoreID: storeID, commitIndex: r.GetCommitIndex(), lastTerm: r.GetLastTerm(), ownTerms: []uint64{r.GetTerm()}}
	log.appendEntries(r.GetUncommittedEntries(), nil)
	r.consensus.DiscardUncommitted()
	s.Logs, s.isAfterLoss = []*SalvagedLog{log}, false
	return nil
}

// AddRecord takes a record that a replica saved after its base. The logs alias the buffer of reader.
func (s *Salvage) AddRecord(reader *wire.Reader) error {
	record, err := decodeRecord(&s.decoder, reader)
	if err != nil {
		return err
	}
	if len(s.Logs) == 0 {
		s.StartLog()
	}
	log := s.Logs[len(s.Logs)-1]
	switch checkpoint := record.Checkpoint; {
	case checkpoint != nil:
		if s.isAfterLoss && !log.sharesLineage(checkpoint.TermStarts.GetTermAt(checkpoint.Index), checkpoint.TermStarts) {
			log = s.StartLog()
		}
		isReplaced, err := log.installCheckpoint(checkpoint)
		s.isAfterLoss = s.isAfterLoss && !isReplaced
		return err
	case record.HasUndecodableEntries:
		s.NoteLostWrite()
	case len(record.Entries) > 0:
		first := &record.Entries[0]
		if first.Index <= log.commitIndex || s.isAfterLoss && !log.sharesLineage(first.Term, record.PreviousTerms) {
			log = s.StartLog()
		}
		log.truncateFrom(first.Index)
		if s.isAfterLoss {
			log.removeUnconfirmedEntries(first.Term, record.PreviousTerms)
		}
		log.appendEntries(record.Entries, record.PreviousTerms)
		log.lastTerm, s.isAfterLoss = record.Entries[len(record.Entries)-1].Term, false
	}
	if !s.isAfterLoss { // after a loss, a vote or a commit index alone may belong to another log
		if record.Term != 0 {
			log.ownTerms = append(log.ownTerms, record.Term)
		}
		log.commitIndex = max(log.commitIndex, min(record.CommitIndex, log.getLastIndex()))
	}
	log.Replica.consensus.RaiseTerm(max(record.Term, log.lastTerm))
	return nil
}

func decodeRecord(decoder *raft.RecordDecoder, reader *wire.Reader) (raft.Record, error) {
	record, err := decoder.DecodeRecord(reader)
	if err == nil && slices.ContainsFunc(record.Entries, func(entry raft.Entry) bool { return !new(Replica).IsWellFormed(&entry) }) {
		err = wire.ErrMalformed
	}
	return record, err
}

func compareBatchStarts(a, b recentBatch) int { return cmp.Compare(a.start, b.start) }

// getBatchRange returns the offsets of the batch in entry, or an empty range for a control entry.
func getBatchRange(entry *raft.Entry) segment.Range {
	if data := GetBatch(entry); data != nil {
		return segment.Range{Start: data.GetBaseOffset(), End: data.GetNextOffset()}
	}
	return segment.Range{}
}
