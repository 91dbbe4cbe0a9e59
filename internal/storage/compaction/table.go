package compaction

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"pacelog/internal/batch"
)

// keyHash is 128 bits of SHA-256, so that neither chance nor a client's choice of keys makes two collide.
type keyHash struct{ prefix, suffix uint64 }

func hashKey(key []byte) keyHash {
	sum := sha256.Sum256(key)
	return keyHash{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// hashRecord gives each marker a hash that no key has.
func hashRecord(record batch.KeyedRecord) keyHash {
	if record.IsMarker {
		hash := hashKey(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), uint64(record.Offset)))
		return keyHash{^hash.prefix, ^hash.suffix}
	}
	return hashKey(record.Key)
}

const (
	tableEntryBytes   = 24
	tableGrowthFactor = 8
	minTableSlotCount = 8
	noOffset          = -1
)

type tableEntry struct {
	hash       keyHash
	nextOffset int64 // 0 marks a free slot
}

// keyTable maps keys to their latest offset by linear probing. It starts small, because most groups have
// few keys, and the old and new slots of its last growth together fit its memory limit.
type keyTable struct {
	slots        []tableEntry
	keyCount     int
	maxSlotCount int
}

func newKeyTable(memoryBytes int) *keyTable {
	maxSlotCount := max(minTableSlotCount, memoryBytes/tableEntryBytes/(tableGrowthFactor+1)*tableGrowthFactor)
	slotCount := maxSlotCount
	for slotCount/tableGrowthFactor >= minTableSlotCount {
		slotCount /= tableGrowthFactor
	}
	return &keyTable{slots: make([]tableEntry, slotCount), maxSlotCount: maxSlotCount}
}

// findSlot returns the first slot from the position of hash that is free or matches it.
func (t *keyTable) findSlot(hash keyHash, isPrefixEnough bool) *tableEntry {
	index, _ := bits.Mul64(hash.prefix, uint64(len(t.slots)))
	for {
		slot := &t.slots[index]
		if slot.nextOffset == 0 || slot.hash.prefix == hash.prefix && (isPrefixEnough || slot.hash.suffix == hash.suffix) {
			return slot
		}
		if index++; index == uint64(len(t.slots)) {
			index = 0
		}
	}
}

// getOffset returns the latest offset of the key, or noOffset.
func (t *keyTable) getOffset(hash keyHash) int64 { return t.findSlot(hash, false).nextOffset - 1 }

// hasPrefix may report a key that is absent, so it can select work but never drop a record.
func (t *keyTable) hasPrefix(prefix uint64) bool {
	return t.findSlot(keyHash{prefix: prefix}, true).nextOffset != 0
}

// putOffset returns the offset that it replaced, or noOffset. A full table refuses new keys.
func (t *keyTable) putOffset(hash keyHash, offset int64) (replacedOffset int64, isStored bool) {
	slot := t.findSlot(hash, false)
	if slot.nextOffset == 0 {
		if t.keyCount >= len(t.slots)*3/4 {
			if len(t.slots) == t.maxSlotCount {
				return noOffset, false
			}
			t.growSlots()
			slot = t.findSlot(hash, false)
		}
		t.keyCount++
	}
	replacedOffset = slot.nextOffset - 1
	*slot = tableEntry{hash, offset + 1}
	return replacedOffset, true
}

func (t *keyTable) growSlots() {
	oldSlots, slotCount := t.slots, t.maxSlotCount
	for slotCount/tableGrowthFactor > len(oldSlots) {
		slotCount /= tableGrowthFactor
	}
	t.slots = make([]tableEntry, slotCount)
	for _, entry := range oldSlots {
		if entry.nextOffset != 0 {
			*t.findSlot(entry.hash, false) = entry
		}
	}
}

// sortByOffset returns the entries in the table's own memory. Only removeAll may follow.
func (t *keyTable) sortByOffset() []tableEntry {
	entries := slices.DeleteFunc(t.slots, func(entry tableEntry) bool { return entry.nextOffset == 0 })
	slices.SortFunc(entries, func(a, b tableEntry) int { return cmp.Compare(a.nextOffset, b.nextOffset) })
	return entries
}

func (t *keyTable) removeAll() {
	clear(t.slots)
	t.keyCount = 0
}
