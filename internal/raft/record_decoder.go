package raft

import (
	"fmt"
	"math"
	"slices"

	"pacelog/internal/delta"
	"pacelog/internal/wire"
)

// Record is one WAL record that a replica saved after its base: a vote, entries with a commit index, or a checkpoint.
type Record struct {
	Term        uint64 // of a vote
	CommitIndex uint64
	Entries     []Entry
	// HasUndecodableEntries means that Entries omits some, because every copy of their dictionary is lost, and the entries of which it was made.
	HasUndecodableEntries bool
	// PreviousTerms are the terms of the log before Entries, without offsets. See Group.needsPreviousTerms.
	PreviousTerms TermStarts
	Checkpoint    *Checkpoint
}

// RecordDecoder decodes the records of one replica in the order of its WAL, without applying them.
type RecordDecoder struct {
	dictionaries dictionaries
	rebuilder    delta.Rebuilder
}

// expandEntry sets the data of the only element of entries, and reports whether that was possible.
func (d *RecordDecoder) expandEntry(entries []Entry) (isDecoded bool) {
	entry := &entries[0]
	isDecoded = len(d.dictionaries.expandEntries(entries, math.MaxInt)) == 1
	if !isDecoded && !entry.compressed.isColumnar {
		entry.compressed.dictionary = d.rebuilder.FindDictionary(entry.compressed.encoded)
		isDecoded = entry.compressed.dictionary != nil && len(d.dictionaries.expandEntries(entries, math.MaxInt)) == 1
	}
	if isDecoded && entry.Kind >= FirstUserEntry {
		d.rebuilder.AddInput(entry.Data)
	}
	return isDecoded
}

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
			if !d.expandEntry(entries[i : i+1]) {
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
