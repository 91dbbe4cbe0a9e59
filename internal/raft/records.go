package raft

import (
	"fmt"
	"math"
	"slices"

	"pacelog/internal/wire"
)

// entryHeaderAllowanceBytes covers what a record holds of an entry besides its data.
const entryHeaderAllowanceBytes = 32

// The kinds of WAL record that follow a replica's base. The values are part of the WAL format.
const (
	recordVote byte = iota + 1
	recordEntries
	recordCheckpoint
)

func (g *Group) saveVote() {
	w := g.host.BeginRecord()
	w.PutByte(recordVote)
	w.PutUint(g.term)
	w.PutUint(uint64(g.vote))
	g.lastWrite = g.host.EndRecord(false)
}

// saveEntries saves the entries above savedIndex, which replace any that were saved there, and the commit
// index. A lost commit index costs only time, so a record with nothing else is lazy.
func (g *Group) saveEntries(isLazy bool) {
	w := g.host.BeginRecord()
	w.PutByte(recordEntries)
	entries := g.tail.getFrom(g.savedIndex + 1)
	storedBytes := 0
	for i := range entries {
		storedBytes += entries[i].GetStoredBytes() + entryHeaderAllowanceBytes
	}
	w.Buffer = slices.Grow(w.Buffer, storedBytes) // growing entry by entry would allocate five times as much
	g.encodeSuffix(w, g.savedIndex, func(entry *Entry) { g.saveEntry(w, entry) })
	if len(entries) > 0 && g.needsPreviousTerms(entries) {
		g.encodePreviousTerm(w, g.savedIndex) // Replay ignores it
	}
	g.savedIndex, g.savedCommit = g.GetLastIndex(), g.commit
	sequence := g.host.EndRecord(isLazy)
	if !isLazy {
		g.lastWrite, g.tail.lastAppendTime = sequence, g.host.Now()
	}
	for i := range entries {
		if entries[i].Saved.Sequence = sequence; entries[i].Index <= g.commit {
			g.machine.HandleLateSave(&entries[i])
		}
	}
}

// needsPreviousTerms is called once for each record of entries. The first record in a later WAL write than a term's start
// repeats the terms, so that a salvage which has lost that start knows which earlier entries the leader has kept.
func (g *Group) needsPreviousTerms(entries []Entry) bool {
	isNeeded := entries[0].Kind == EntryLeader || !g.hasRepeatedTerms
	if entries[len(entries)-1].Term != g.GetTermAt(g.savedIndex) || entries[0].Term != g.lastSavedTerm {
		g.termStartSequence = g.host.GetOpenSequence()
	}
	g.hasRepeatedTerms, g.lastSavedTerm = g.host.GetOpenSequence() > g.termStartSequence, entries[len(entries)-1].Term
	return isNeeded
}

func (g *Group) saveEntry(w *wire.Writer, entry *Entry) {
	if entry.compressed.encoded == nil {
		entry.encode(w, false)
		entry.Saved.End = w.GetPosition()
		return
	}
	entry.encode(w, !entry.compressed.isColumnar && g.dictionaries.saved.addCopy(entry.compressed.dictionary, g.host.GetOpenSequence()))
	g.host.AddOmittedBytes(max(0, len(entry.Data)-entry.GetStoredBytes()))
	if g.role != Leader {
		entry.compressed.releaseFrame()
	}
}

// SaveCommit saves the commit index lazily, unless unsaved entries are about to carry it. It reports whether
// it wrote a record.
func (g *Group) SaveCommit() bool {
	isNeeded := g.savedCommit < g.commit && g.savedIndex == g.GetLastIndex()
	if isNeeded {
		g.saveEntries(true)
	}
	return isNeeded
}

func (g *Group) encodeSuffix(w *wire.Writer, previousIndex uint64, encodeEntry func(*Entry)) {
	w.PutUint(g.commit)
	w.PutUint(previousIndex)
	entries := g.tail.getFrom(previousIndex + 1)
	w.PutCount(len(entries))
	for i := range entries {
		encodeEntry(&entries[i])
	}
}

func (g *Group) replaySuffix(r *wire.Reader) error {
	commit, previousIndex := r.GetUint(), r.GetUint()
	entries := decodeEntries(r, previousIndex, nil)
	lastIndex := previousIndex + uint64(len(entries))
	if len(g.dictionaries.expandEntries(entries, math.MaxInt)) < len(entries) {
		return errUndecodableEntry
	}
	if r.Err != nil || !g.areWellFormed(entries) {
		return wire.ErrMalformed
	}
	if previousIndex > g.GetLastIndex() || previousIndex < g.commit || commit > lastIndex {
		return fmt.Errorf("entries (%d, %d] with commit index %d do not fit a log with commit index %d and last index %d",
			previousIndex, lastIndex, commit, g.commit, g.GetLastIndex())
	}
	if previousIndex < g.GetLastIndex() {
		g.truncateFrom(previousIndex + 1)
	}
	for _, entry := range entries {
		entry.compressed.releaseFrame()
		g.appendEntry(entry)
	}
	g.commitThrough(commit)
	g.tail.dropThrough(g.commit)
	g.savedIndex, g.savedCommit = lastIndex, g.commit
	return nil
}

func (g *Group) saveCheckpoint(checkpoint *Checkpoint) {
	w := g.host.BeginRecord()
	w.PutByte(recordCheckpoint)
	checkpoint.encode(w)
	g.lastWrite = g.host.EndRecord(false)
}

// EncodeBase writes the whole durable state, which supersedes all earlier records of this replica.
func (g *Group) EncodeBase(w *wire.Writer) {
	g.self.encode(w)
	w.PutUint(g.term)
	w.PutUint(uint64(g.vote))
	g.buildCheckpoint().encode(w)
	g.encodeSuffix(w, g.commit, func(entry *Entry) {
		uncompressed := *entry
		uncompressed.compressed = compressedData{}
		uncompressed.encode(w, false)
	})
	g.dictionaries.saved = savedDictionary{} // a replay may start here
}

// WaitForRecord holds back votes and acknowledgements until the WAL is durable through sequence. It
// follows the first base of a new replica.
func (g *Group) WaitForRecord(sequence uint64) { g.lastWrite = sequence }

// DecodeBase restores a replica from what EncodeBase wrote. Entries alias r's buffer.
func DecodeBase(host Host, machine StateMachine, r *wire.Reader) (*Group, error) {
	self, _ := decodeMember(r)
	term, vote := r.GetUint(), ReplicaID(r.GetUint())
	checkpoint := decodeCheckpoint(r)
	if r.Err != nil {
		return nil, r.Err
	}
	g, err := NewGroup(host, machine, self, checkpoint)
	if err != nil {
		return nil, err
	}
	g.term, g.vote = term, vote
	return g, g.replaySuffix(r)
}

// Replay applies one record that this replica saved after its base. Entries alias r's buffer.
func (g *Group) Replay(r *wire.Reader) error {
	switch kind := r.GetByte(); kind {
	case recordVote:
		g.term, g.vote = r.GetUint(), ReplicaID(r.GetUint())
		return r.Err
	case recordEntries:
		return g.replaySuffix(r)
	case recordCheckpoint:
		checkpoint := decodeCheckpoint(r)
		if r.Err != nil {
			return r.Err
		}
		_, err := g.installCheckpoint(checkpoint)
		return err
	default:
		return fmt.Errorf("unknown record kind %d", kind)
	}
}
