package raft

import (
	"bytes"
	"errors"
	"time"

	"pacelog/internal/delta"
	"pacelog/internal/largebatch"
)

// The leader compresses an entry once, and the followers and all WALs get that encoding. Each of those streams carries
// the dictionary with the first entry that needs it. A dictionary is no replicated state. See
// journal/leader-compression.md.

const (
	// dictionaryCopyCount WAL writes after a replica's latest base hold its dictionary, so that the loss of one write
	// makes no other undecodable.
	dictionaryCopyCount = 2
	// An unused dictionary leaves the leader's memory after dictionaryTimeout. Followers wait three times as long.
	dictionaryTimeout = time.Second
	// maxExpandedBytes bounds what the compressed entries of one message decode to. A leader sends less.
	maxExpandedBytes = 2 * maxMessageBytes
	// minAliasedBytes is the size from which a received entry stays in its frame. A node sends a frame once it has that
	// size, so such an entry retains at most as many bytes of other groups as it has itself.
	minAliasedBytes = 256 << 10
)

var errUndecodableEntry = errors.New("a compressed entry does not decode with the latest dictionary")

// compressedData is the encoding of Entry.Data, or zero.
type compressedData struct {
	encoded []byte
	// dictionary is nil in a decoded entry that came without one, until expandEntries.
	dictionary *delta.Dictionary
	isColumnar bool // see largebatch; such an encoding has no dictionary
}

// releaseFrame drops an encoding that aliases the buffer from which it was decoded.
func (c *compressedData) releaseFrame() {
	if !c.isColumnar {
		*c = compressedData{}
	}
}

// dictionaries is a replica's end of its streams of entries.
type dictionaries struct {
	received *delta.Dictionary // the latest from a leader or from the replay
	saved    savedDictionary
	lastUse  time.Duration
}

type savedDictionary struct {
	dictionary   *delta.Dictionary
	copyCount    int
	lastSequence uint64 // of the WAL write with the latest copy
}

// addCopy reports whether an entry in the WAL write sequence must include dictionary, and counts that copy.
func (s *savedDictionary) addCopy(dictionary *delta.Dictionary, sequence uint64) bool {
	if s.dictionary != dictionary {
		*s = savedDictionary{dictionary: dictionary}
	} else if s.copyCount == dictionaryCopyCount || s.lastSequence == sequence {
		return false
	}
	s.copyCount++
	s.lastSequence = sequence
	return true
}

// PrepareDraft does most of the work of ProposeCompressed. Any goroutine may call it.
func (g *Group) PrepareDraft(data []byte) delta.Draft { return g.compressor.PrepareDraft(data) }

// ProposeCompressed is Propose for an entry that may be stored and sent compressed, which needs cluster version 3.
// Its data may become part of the dictionary of later entries.
func (g *Group) ProposeCompressed(entry Entry, draft delta.Draft) uint64 {
	entry.compressed.encoded, entry.compressed.dictionary = g.compressor.Compress(entry.Data, draft)
	g.dictionaries.lastUse = g.host.Now()
	return g.Propose(entry)
}

// ProposeColumnar is Propose for an entry whose data has the largebatch encoding encoded, which needs cluster version 5.
func (g *Group) ProposeColumnar(entry Entry, encoded []byte) uint64 {
	entry.compressed = compressedData{encoded: encoded, isColumnar: true}
	g.dictionaries.lastUse = g.host.Now()
	return g.Propose(entry)
}

// GetColumnar returns nil, or the verified payload of a columnar block that holds Data.
func (e *Entry) GetColumnar() []byte {
	if !e.compressed.isColumnar {
		return nil
	}
	return largebatch.GetPayload(e.compressed.encoded)
}

// CountColumnarBytes returns what a follower has to decode from columns when it steps m.
func (m *Message) CountColumnarBytes() (rawBytes int) {
	for i := range m.Entries {
		if compressed := &m.Entries[i].compressed; compressed.isColumnar {
			rawBytes += largebatch.GetRawBytes(compressed.encoded)
		}
	}
	return rawBytes
}

// DiscardDictionary keeps the data of all entries so far out of later entries.
func (g *Group) DiscardDictionary() { g.compressor.Reset() }

func (g *Group) expireDictionaries(now time.Duration) {
	idleTime := now - g.dictionaries.lastUse
	if idleTime > dictionaryTimeout && g.leader != nil {
		g.DiscardDictionary()
		for _, f := range g.leader.followers {
			f.sentDictionary = nil
		}
	}
	if idleTime > 3*dictionaryTimeout {
		g.dictionaries = dictionaries{}
	}
}

// expandEntries sets the data of decoded entries, and returns the longest prefix for which that is possible within
// maxBytes. A first entry with the columnar codec may exceed that.
func (d *dictionaries) expandEntries(entries []Entry, maxBytes int) []Entry {
	for i := range entries {
		compressed := &entries[i].compressed
		if compressed.encoded == nil {
			continue
		}
		if compressed.isColumnar {
			data, err := largebatch.Decode(compressed.encoded)
			if maxBytes -= len(data); err != nil || maxBytes < 0 && i > 0 {
				return entries[:i]
			}
			entries[i].Data, compressed.encoded = data, bytes.Clone(compressed.encoded) // it outlives the frame
			continue
		}
		if compressed.dictionary != nil {
			d.received = compressed.dictionary
		}
		if d.received == nil {
			return entries[:i]
		}
		data, err := d.received.Decode(compressed.encoded)
		if maxBytes -= len(data); err != nil || maxBytes < 0 {
			return entries[:i]
		}
		entries[i].Data, compressed.dictionary = data, d.received
	}
	return entries
}

// expandMessage drops the entries from the first that it cannot decode, as if they were lost. The leader then probes
// this replica, and sends them again with their dictionary.
func (g *Group) expandMessage(message *Message) {
	if message.Term < g.term {
		message.Entries = message.Entries[:0] // they must not replace the current leader's dictionary
	}
	// Memory budgets count an entry by its length, and a quiet group keeps its entries far longer than a frame's others.
	for i := range message.Entries {
		if entry := &message.Entries[i]; len(entry.Data) < minAliasedBytes {
			entry.Data = bytes.Clone(entry.Data)
		}
	}
	message.Entries = g.dictionaries.expandEntries(message.Entries, maxExpandedBytes)
	if len(message.Entries) > 0 { // uncompressed ones too keep the leader's dictionary from expiring
		g.dictionaries.lastUse = g.host.Now()
	}
}

// findLastDictionary returns what a stream's receiver has after entries, if it had known before them.
func findLastDictionary(entries []Entry, known *delta.Dictionary) *delta.Dictionary {
	for i := range entries {
		if dictionary := entries[i].compressed.dictionary; dictionary != nil {
			known = dictionary
		}
	}
	return known
}
