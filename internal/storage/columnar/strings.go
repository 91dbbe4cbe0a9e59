package columnar

import (
	"math/bits"

	"github.com/zeebo/xxh3"
)

// dictionaryEntry is a distinct string of a field.
type dictionaryEntry struct {
	key              shortString // a string of at most 16 bytes, or the hash of a longer one
	start, length    int32
	field, reference int32
}

// dictionary is a hash table of the strings of all fields. It may forget a string, which is then stored again.
type dictionary struct {
	slots    []uint32 // an index into entries, plus 1
	slotBits uint
	entries  []dictionaryEntry
}

func (d *dictionary) reset(rawBytes int) {
	d.slotBits = getWidth(uint64(rawBytes/32 + 64))
	d.slots, d.entries = resize(d.slots, 1<<d.slotBits), d.entries[:0]
	clear(d.slots)
}

// addString adds a reference to content, and content itself if it is new to target. It returns the reference.
func (e *encoder) addString(target *field, content span) int {
	const maxProbeCount = 8
	d, data := &e.dictionary, e.raw[content.start:content.end]
	key := loadShortString(e.raw, content.start)
	switch {
	case len(data) <= 16:
		key = key.applyMask(shortMasks[len(data)])
	case len(data) <= 32:
		last := loadShortString(e.raw, content.end-16)
		key.low = key.low*hashMultiplier + bits.ReverseBytes64(last.high)
		key.high = key.high*hashMultiplier + bits.ReverseBytes64(last.low)
	default:
		key.high = xxh3.Hash(data)
	}
	hash := bits.ReverseBytes64((key.low+uint64(target.index))*hashMultiplier) + key.high
	slot := (hash ^ hash>>32) * hashMultiplier >> (-d.slotBits & 63)
	for probe := 0; probe < maxProbeCount && d.slots[slot] != 0; probe++ {
		entry := &d.entries[d.slots[slot]-1]
		if entry.key == key && int(entry.field) == target.index && int(entry.length) == len(data) &&
			(len(data) <= 16 || string(e.raw[entry.start:entry.start+entry.length]) == string(data)) {
			target.addSample(uint64(entry.reference), e.context, 0)
			return int(entry.reference)
		}
		slot = (slot + 1) & uint64(len(d.slots)-1)
	}
	reference := target.stringCount
	d.entries = append(d.entries, dictionaryEntry{
		key, int32(content.start), int32(len(data)), int32(target.index), int32(reference),
	})
	d.slots[slot] = uint32(len(d.entries))
	target.addSample(uint64(reference), e.context, 0)
	if reference == 0 {
		target.firstString = content
	} else {
		e.addNewString(target, content)
	}
	target.stringCount++
	return reference
}
