package raft

import (
	"fmt"
	"time"

	"pacelog/internal/delta"
	"pacelog/internal/wire"
)

// EntryKind tells how to read Entry.Data. The values are part of the WAL format.
type EntryKind uint8

// The kinds that consensus interprets. Kinds from FirstUserEntry on belong to the state machine.
const (
	EntryLeader EntryKind = iota + 1 // the first entry of every term
	EntryMembership
	FirstUserEntry
)

// Flags in the encoded kind of an entry, from cluster version 3 on.
const (
	hasFingerprint EntryKind = 0x80
	isCompressed   EntryKind = 0x40
	hasDictionary  EntryKind = 0x20

	// The two bits of codecMask select the encoding of the data. columnarCodec exists from cluster version 5 on.
	codecMask     = isCompressed | hasDictionary
	columnarCodec = hasDictionary

	entryFlags = hasFingerprint | isCompressed | hasDictionary
)

// entryOverheadBytes is charged per entry beside its data, so that byte bounds also bound counts.
const entryOverheadBytes = 64

// Entry is one log entry. Data is immutable once the entry is in a log.
type Entry struct {
	Index uint64
	Term  uint64
	Kind  EntryKind
	Time  int64  // the leader's clock, in Unix milliseconds
	Owner uint64 // the user who appended it, or 0
	Data  []byte
	// Fingerprint is the state machine's hash of Data, or 0. Peers below cluster version 3 cannot decode any other value.
	Fingerprint uint64
	// Saved is where this process has written Data to the WAL. It is zero until then. End is 0 if Data was compressed.
	Saved WALLocation

	compressed  compressedData
	endPosition int // total size of the tail's entries through this one
}

// WALLocation is a result of Host.EndRecord, and the position that the writer from Host.BeginRecord had after some bytes.
type WALLocation struct {
	Sequence uint64
	End      int
}

// GetStoredBytes returns the size of the entry's data in a message or in the WAL.
func (e *Entry) GetStoredBytes() int { return len(e.getStoredData()) }

func (e *Entry) getStoredData() []byte {
	if e.compressed.encoded != nil {
		return e.compressed.encoded
	}
	return e.Data
}

// encodeEntries writes entries for a receiver that has the dictionary known.
func encodeEntries(w *wire.Writer, entries []Entry, known *delta.Dictionary) {
	w.PutCount(len(entries))
	for i := range entries {
		next := findLastDictionary(entries[i:i+1], known)
		entries[i].encode(w, next != known)
		known = next
	}
}

// encode writes the data last.
func (e *Entry) encode(w *wire.Writer, includesDictionary bool) {
	w.PutUint(e.Term)
	kindIndex := len(w.Buffer)
	w.PutByte(byte(e.Kind))
	if e.Fingerprint != 0 {
		w.Buffer[kindIndex] |= byte(hasFingerprint)
		w.PutUint(e.Fingerprint)
	}
	w.PutInt(e.Time)
	w.PutUint(e.Owner)
	if e.compressed.isColumnar {
		w.Buffer[kindIndex] |= byte(columnarCodec)
	} else if e.compressed.encoded != nil {
		w.Buffer[kindIndex] |= byte(isCompressed)
	}
	if includesDictionary {
		w.Buffer[kindIndex] |= byte(hasDictionary)
		w.PutBytes(e.compressed.dictionary.GetContent())
	}
	w.PutImmutableBytes(e.getStoredData())
}

// decodeEntries appends the entries that follow previousIndex to entries. Their data aliases r's buffer. That of a
// compressed entry is nil until expandEntries.
func decodeEntries(r *wire.Reader, previousIndex uint64, entries []Entry) []Entry {
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		previousIndex++
		term, flags := r.GetUint(), EntryKind(r.GetByte())
		entry := Entry{Index: previousIndex, Term: term, Kind: flags &^ entryFlags}
		if flags&hasFingerprint != 0 {
			entry.Fingerprint = r.GetUint()
		}
		entry.Time, entry.Owner = r.GetInt(), r.GetUint()
		switch flags & codecMask {
		case 0:
			entry.Data = r.GetBytes()
		case columnarCodec:
			entry.compressed = compressedData{encoded: r.GetBytes(), isColumnar: true}
			if len(entry.compressed.encoded) == 0 {
				r.Fail()
			}
		default:
			if flags&hasDictionary != 0 {
				entry.compressed.dictionary = delta.NewDictionary(r.GetBytes())
			}
			entry.compressed.encoded = r.GetBytes()
		}
		if entry.Kind == EntryMembership {
			nested := wire.Reader{Buffer: entry.Data}
			if DecodeMembership(&nested); nested.Err != nil {
				r.Fail()
			}
		}
		entries = append(entries, entry)
	}
	return entries
}

func (g *Group) areWellFormed(entries []Entry) bool {
	for i := range entries {
		if !g.machine.IsWellFormed(&entries[i]) {
			return false
		}
	}
	return true
}

// tailRetention is how long a committed entry stays in memory at least, within the byte bound, so that a
// new leader can serve a follower that is slightly behind.
const tailRetention = 400 * time.Millisecond

// tail is the entries in memory: all above the commit index, and recently committed ones.
type tail struct {
	baseIndex    uint64 // the entry before entries[0]
	baseTerm     uint64
	basePosition int
	entries      []Entry

	lastAppendTime time.Duration
	// expiredIndex was committed at least tailRetention ago; markIndex was the commit index at markTime.
	expiredIndex uint64
	markIndex    uint64
	markTime     time.Duration
}

func (t *tail) getLastIndex() uint64 { return t.baseIndex + uint64(len(t.entries)) }

func (t *tail) getEntry(index uint64) *Entry { return &t.entries[index-t.baseIndex-1] }

func (t *tail) getFrom(index uint64) []Entry { return t.entries[index-t.baseIndex-1:] }

func (t *tail) getPosition(index uint64) int {
	if index <= t.baseIndex {
		return t.basePosition
	}
	return t.getEntry(index).endPosition
}

// countBytes returns the size of the entries in (after, through] that are in memory.
func (t *tail) countBytes(after, through uint64) int {
	return t.getPosition(through) - t.getPosition(after)
}

func (t *tail) append(entry Entry) {
	lastIndex := t.getLastIndex()
	if entry.Index != lastIndex+1 {
		panic(fmt.Sprintf("raft: entry index %d does not follow last index %d", entry.Index, lastIndex))
	}
	entry.endPosition = t.getPosition(lastIndex) + len(entry.Data) + entryOverheadBytes
	t.entries = append(t.entries, entry)
}

func (t *tail) truncateFrom(index, commit uint64) {
	if index <= commit {
		panic(fmt.Sprintf("raft: truncation at index %d would remove entries committed through %d", index, commit))
	}
	clear(t.getFrom(index))
	t.entries = t.entries[:index-t.baseIndex-1]
}

// trim drops entries through neededIndex once they have expired, and entries through commit while the
// committed part is larger than maxBytes.
func (t *tail) trim(now time.Duration, neededIndex, commit uint64, maxBytes int) {
	if now-t.markTime >= tailRetention {
		t.expiredIndex, t.markIndex, t.markTime = t.markIndex, commit, now
	}
	index := max(t.baseIndex, min(t.expiredIndex, neededIndex))
	for index < commit && t.countBytes(index, commit) > maxBytes {
		index++
	}
	t.dropThrough(index)
}

func (t *tail) dropThrough(index uint64) {
	if index <= t.baseIndex {
		return
	}
	last := t.getEntry(index)
	count := index - t.baseIndex
	t.baseIndex, t.baseTerm, t.basePosition = index, last.Term, last.endPosition
	clear(t.entries[:count])
	if t.entries = t.entries[count:]; len(t.entries) == 0 {
		t.entries = nil
	}
}
