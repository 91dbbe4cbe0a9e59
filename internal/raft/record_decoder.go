package raft

import (
	"fmt"
	"math"
	"slices"

	"pacelog/internal/wire"
)

// Record is one WAL record that a replica saved after its base: a vote, entries with a commit index, or a checkpoint.
type Record struct {
	Term        uint64 // of a vote
	CommitIndex uint64
	Entries     []Entry
	// HasUndecodableEntries means that Entries omits some, because every copy of their dictionary is lost.
	HasUndecodableEntries bool
	// PreviousTerms are the terms of the log before Entries, without offsets. See Group.needsPreviousTerms.
	PreviousTerms TermStarts
	Checkpoint    *Checkpoint
}

// RecordDecoder decodes the records of one replica in the order of its WAL, without applying them.
type RecordDecoder struct{ dictionaries dictionaries }

// DecodeRecord returns a record whose entries alias the buffer of r.
func (d *RecordDecoder) DecodeRecord(r *wire.Reader) (record Record, err error) {
	switch kind := r.GetByte(); kind {
	case recordVote:
		record.Term = r.GetUint()
	case recordCheckpoint:
		record.Checkpoint = decodeCheckpoint(r)
	case recordEntries:
		record.CommitIndex = r.GetUint()
		entries := decodeEntries(r, r.GetUint(), nil)
		for i := range entries {
			if len(d.dictionaries.expandEntries(entries[i:i+1], math.MaxInt)) == 0 {
				record.HasUndecodableEntries = true
				continue
			}
			entries[i].compressed = compressedData{}
			record.Entries = append(record.Entries, entries[i])
		}
		for len(r.Buffer) > 0 && r.Err == nil {
			record.PreviousTerms = append(record.PreviousTerms, TermStart{Term: r.GetUint(), Index: r.GetUint()})
		}
		slices.Reverse(record.PreviousTerms)
	default:
		return record, fmt.Errorf("unknown record kind %d", kind)
	}
	return record, r.Err
}
