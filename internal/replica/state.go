package replica

import (
	"pacelog/internal/aborted"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// The entry kinds of a replica. The values are part of the WAL format.
const (
	entryBatch           = raft.FirstUserEntry + iota // a record batch
	entryNamedBatch                                   // a NamedProducer, then a record batch
	entryRetention                                    // a Retention, then optionally a purge candidate and an index
	entryExpiry                                       // the times before which idle producers expire
	entrySettings                                     // a Settings
	entryGroupCount                                   // a Version whose Number is the topic's group count, a flag, then tagged fields
	entryClusterVersion                               // a version.Cluster, then tagged fields
	entryEviction                                     // its number, and the offset below which a last append is evicted
	entryRestore                                      // the whole state of one producer
	entryDrop                                         // the Expiry of the evicted producers that are forgotten
	entryPlacement                                    // a Placement
	entryLoss                                         // the offset ranges that a recovery gives up
	entryTimeFloors                                   // all of State.TimeFloors
	entryTaggedRetention                              // a Retention, then tagged fields; it replaces entryRetention from version.Cluster5 on
	entryBegin                                        // a Transaction, from version.Cluster5 on

	entryKindEnd // kinds from here on are never stored or acknowledged
)

// leaderHistoryLength is how many leader changes the replicated state keeps.
const leaderHistoryLength = 8

// Retention is the committed offsets that define a group's logical content. Each only grows.
type Retention struct {
	LogStart        int64
	CompactionPoint int64
	PurgePoint      int64
}

// LeaderChange is one committed election.
type LeaderChange struct {
	Time  int64 // Unix milliseconds
	Term  uint64
	Node  ids.Node
	Cause raft.Cause
}

// State is the replicated state apart from producers and records.
type State struct {
	NextOffset int64
	Digest     uint64
	Retention
	// PurgeCandidate became the compaction point at PurgeCandidateTime, and is the next purge point.
	PurgeCandidate     int64
	PurgeCandidateTime int64
	// HasPurgeWaitStarted means that PurgeCandidateTime is instead a time by which every member had compacted through it.
	HasPurgeWaitStarted bool
	// MaxExpiredProducerID bounds the Kafka producers that may have written here and been forgotten.
	MaxExpiredProducerID int64
	LeaderChanges        []LeaderChange
	Settings             Settings
	GroupCount           Version
	Placement            Placement
	evictions            evictionState
	LastRecovery         Recovery        // zero if there was none
	lostRanges           []segment.Range // that recoveries have given up
	unlistedLossEnd      *int64          // see getUnlistedLossEnd
	TimeFloors           []segment.TimeFloor
	open                 openTable
	Aborted              aborted.Index

	// groupCountTerm is the term through which every leader since the last entryGroupCount has had proposeLowerGroupCount, or 0.
	groupCountTerm uint64
	// boundsOrigin is the term and index of the last entry that discarded the sequence bounds.
	boundsOrigin Version

	clusterVersion version.Cluster // 0 until the group has committed one
}

func (t Retention) encode(w *wire.Writer) {
	w.PutInt(t.LogStart)
	w.PutInt(t.CompactionPoint)
	w.PutInt(t.PurgePoint)
}

func decodeRetention(r *wire.Reader) Retention {
	return Retention{LogStart: r.GetInt(), CompactionPoint: r.GetInt(), PurgePoint: r.GetInt()}
}

func (s *State) applyRetention(proposed Retention, entryTime int64) {
	s.LogStart = max(s.LogStart, min(proposed.LogStart, s.NextOffset))
	s.CompactionPoint = max(s.CompactionPoint, min(proposed.CompactionPoint, s.GetMaxCompactionPoint()))
	s.PurgePoint = max(s.PurgePoint, min(proposed.PurgePoint, s.CompactionPoint))
	s.Aborted.DropBelow(max(s.LogStart, s.PurgePoint))
	if s.PurgeCandidate <= s.PurgePoint {
		s.PurgeCandidate, s.PurgeCandidateTime, s.HasPurgeWaitStarted = s.CompactionPoint, entryTime, false
	}
}

func (s *State) applyLeaderChange(entry *raft.Entry) (logsLowerCounts bool) {
	// Elections can reach the next generation, but only a recovery or a restore skips a whole one.
	if count := len(s.LeaderChanges); count == 0 || s.GetClusterVersion() < version.Cluster4 ||
		raft.GetGeneration(entry.Term-s.LeaderChanges[count-1].Term) > 0 {
		s.detectRecovery(entry)
	}
	r := wire.Reader{Buffer: entry.Data}
	kept := s.LeaderChanges[max(0, len(s.LeaderChanges)+1-leaderHistoryLength):]
	s.LeaderChanges = append(kept, LeaderChange{
		Time: entry.Time, Term: entry.Term, Node: ids.Node(r.GetInt()), Cause: raft.Cause{Reason: r.GetString(), Detail: r.GetString()},
	})
	return r.GetBool()
}

// EncodeState implements raft.StateMachine.
func (r *Replica) EncodeState() []byte {
	s := &r.state
	var w wire.Writer
	w.PutInt(s.NextOffset)
	w.PutUint(s.Digest)
	s.encode(&w)
	w.PutInt(s.PurgeCandidate)
	w.PutInt(s.encodePurgeCandidateTime())
	w.PutInt(s.MaxExpiredProducerID)
	w.PutCount(len(s.LeaderChanges))
	for _, change := range s.LeaderChanges {
		w.PutInt(change.Time)
		w.PutUint(change.Term)
		w.PutInt(int64(change.Node))
		w.PutString(change.Cause.Reason)
		w.PutString(change.Cause.Detail)
	}
	r.producers.encode(&w, s.usesTaggedFields())
	s.Settings.encode(&w)
	s.GroupCount.encode(&w)
	r.producers.encodePreviousAppends(&w)
	s.encodeSections(&w, &r.producers)
	return w.Buffer
}

// DecodeState implements raft.StateMachine. Batches in memory stay: they are committed, and what lies
// between them and the new state becomes a gap.
func (r *Replica) DecodeState(encoded []byte) (func(), error) {
	reader := wire.Reader{Buffer: encoded}
	state := State{
		NextOffset: reader.GetInt(), Digest: reader.GetUint(), Retention: decodeRetention(&reader),
		PurgeCandidate: reader.GetInt(), PurgeCandidateTime: reader.GetInt(), MaxExpiredProducerID: reader.GetInt(),
	}
	state.decodePurgeWaitFlag()
	for count := reader.GetCount(); count > 0 && reader.Err == nil; count-- {
		state.LeaderChanges = append(state.LeaderChanges, LeaderChange{
			Time: reader.GetInt(), Term: reader.GetUint(), Node: ids.Node(reader.GetInt()),
			Cause: raft.Cause{Reason: reader.GetString(), Detail: reader.GetString()},
		})
	}
	producers := decodeProducerTable(&reader)
	if len(reader.Buffer) > 0 { // Version 0.1.0 ends here.
		state.Settings, state.GroupCount = decodeSettings(&reader), decodeVersion(&reader)
		producers.decodePreviousAppends(&reader)
	}
	state.decodeSections(&reader, &producers)
	return func() {
		r.noteCheckpointInstall()
		r.state, r.producers = state, producers
		for _, p := range producers.list {
			r.noteNamedAppend(p)
		}
		r.noteRemovedBatches()
		r.evicted.SetCommitted(state.evictions.count, state.evictions.dropped)
	}, reader.Err
}
