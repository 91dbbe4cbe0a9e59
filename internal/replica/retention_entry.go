package replica

import (
	"time"

	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// retentionEntry is the data of an entryTaggedRetention or entryRetention.
type retentionEntry struct {
	Retention
	// purgeCandidate, unless nil, is a State.PurgeCandidate through which every member has compacted.
	purgeCandidate *int64
	// minDurableIndex, unless nil, is the index through which every member holds the log.
	minDurableIndex *uint64
}

// The tags of an entryTaggedRetention.
const (
	purgeCandidateTag = 1 + iota
	minDurableIndexTag
)

// noPurgeCandidate precedes the index of an entryRetention that has no purge candidate.
const noPurgeCandidate = -1

func (r *Replica) proposeRetentionEntry(data retentionEntry, entryTime time.Time) (index uint64) {
	var w wire.Writer
	data.encode(&w)
	kind := entryRetention
	switch {
	case r.proposedClusterVersion >= version.Cluster5:
		kind = entryTaggedRetention
		if data.purgeCandidate != nil {
			w.PutField(purgeCandidateTag, func(field *wire.Writer) { field.PutInt(*data.purgeCandidate) })
		}
		if data.minDurableIndex != nil {
			w.PutField(minDurableIndexTag, func(field *wire.Writer) { field.PutUint(*data.minDurableIndex) })
		}
	case data.purgeCandidate != nil:
		w.PutInt(*data.purgeCandidate)
	case data.minDurableIndex != nil:
		w.PutInt(noPurgeCandidate)
		w.PutUint(*data.minDurableIndex)
	}
	return r.consensus.Propose(raft.Entry{Kind: kind, Time: entryTime.UnixMilli(), Data: w.Buffer})
}

func decodeRetentionEntry(entry *raft.Entry) retentionEntry {
	r := wire.Reader{Buffer: entry.Data}
	data := retentionEntry{Retention: decodeRetention(&r)}
	if entry.Kind == entryRetention && len(r.Buffer) > 0 {
		if data.purgeCandidate = new(r.GetInt()); len(r.Buffer) > 0 {
			data.minDurableIndex = new(r.GetUint())
		}
	}
	for tag, field := range r.GetFields() {
		switch tag {
		case purgeCandidateTag:
			data.purgeCandidate = new(field.GetInt())
		case minDurableIndexTag:
			data.minDurableIndex = new(field.GetUint())
		}
	}
	return data
}

func (r *Replica) applyRetention(entry *raft.Entry) {
	s, data := &r.state, decodeRetentionEntry(entry)
	if data.purgeCandidate != nil && *data.purgeCandidate == s.PurgeCandidate {
		s.PurgeCandidateTime, s.HasPurgeWaitStarted = entry.Time, true
	}
	s.applyRetention(data.Retention, entry.Time)
	r.noteRemovedBatches()
	if data.minDurableIndex != nil {
		r.minDurableIndex = *data.minDurableIndex
	}
	r.localCoverage.isStale = true
}
