package httpapi

import (
	"maps"
)

// keyEntry is the newest committed record of a key: its offset, and in the lowest bit whether it is a tombstone.
type keyEntry int64

func newKeyEntry(offset int64, isTombstone bool) keyEntry {
	if isTombstone {
		return keyEntry(offset<<1 | 1)
	}
	return keyEntry(offset << 1)
}

func (e keyEntry) getOffset() int64 { return int64(e >> 1) }

func (e keyEntry) isTombstone() bool { return e&1 != 0 }

// keyClass tells whether a default partitioner has ever put a key in the partition of an index.
type keyClass uint64

const (
	mappedKey keyClass = iota
	misplacedKey
)

func getKeyClass(hash uint64) keyClass { return keyClass(hash & 1) }

// keyOffsets maps the hashes of keys to their entries, within the memory limit of all indexes.
type keyOffsets struct {
	server  *Server
	share   *keyIndexShare
	entries map[uint64]keyEntry
	// reservedCount is the highest length of entries, because a map does not shrink.
	reservedCount int64
	// omittedEnds follow the last record of each keyClass that was left out for lack of memory. The entries that exist stay exact.
	omittedEnds [2]int64
	// The arguments of the last removeEntries that has scanned.
	logStart, purgePoint int64
	isOptional           bool // see optionalKeyQuery
	isOnDemand           bool // see reserveOnDemandIndex
}

// addEntry takes the entries of a key in any order.
func (k *keyOffsets) addEntry(hash uint64, entry keyEntry) {
	previous, isIndexed := k.entries[hash]
	switch class := getKeyClass(hash); {
	case isIndexed:
		entry = max(entry, previous)
	case entry.getOffset() < k.omittedEnds[class]: // An omitted record may replace it.
		return
	case !k.reserveEntry(class):
		k.omittedEnds[class] = entry.getOffset() + 1
		return
	}
	k.entries[hash] = entry
}

// removeEntries drops the records below logStart and the tombstones below purgePoint, and returns the offset after the last
// of them, or 0. It scans only once those two have together advanced by an eighth of the entry count.
func (k *keyOffsets) removeEntries(logStart, purgePoint int64) (removedEnd int64) {
	if logStart-k.logStart+purgePoint-k.purgePoint <= int64(len(k.entries)/8) {
		return 0
	}
	k.logStart, k.purgePoint = logStart, purgePoint
	maps.DeleteFunc(k.entries, func(_ uint64, entry keyEntry) bool {
		isRemoved := entry.getOffset() < logStart || entry.isTombstone() && entry.getOffset() < purgePoint
		if isRemoved {
			removedEnd = max(removedEnd, entry.getOffset()+1)
		}
		return isRemoved
	})
	if entryCount := int64(len(k.entries)); entryCount < k.reservedCount/4*3 {
		shrunk := make(map[uint64]keyEntry, entryCount) // maps.Clone would keep the capacity
		maps.Copy(shrunk, k.entries)
		k.releaseBytes(indexedKeyBytes * (k.reservedCount - entryCount))
		k.entries, k.reservedCount = shrunk, entryCount
	}
	return removedEnd
}

// reserveEntry takes a mapped key into an optional index only to spare the scan at its promotion, which one omission makes necessary.
func (k *keyOffsets) reserveEntry(class keyClass) bool {
	isOptional := k.isOptional && class == mappedKey
	if isOptional && (k.isOnDemand || k.omittedEnds[mappedKey] > 0) {
		return false
	}
	if int64(len(k.entries)) == k.reservedCount {
		if !k.reserveBytes(indexedKeyBytes, isOptional) && (class == mappedKey || !k.reserveSearchBytes(indexedKeyBytes)) {
			return false
		}
		k.reservedCount++
	}
	return true
}

// reserveBytes gives optional state at most half of the memory, and none while an index lacks some.
func (k *keyOffsets) reserveBytes(byteCount int64, isOptional bool) bool {
	indexes, maxBytes := &k.server.keyIndexes, k.server.config.Limits.KeyIndexBytes
	if isOptional && (indexes.usedBytes.Load()+byteCount > maxBytes/2 || indexes.isContended()) {
		return false
	}
	if !k.server.reserveKeyIndexBytes(byteCount, maxBytes) && !k.reserveWithinShare(byteCount) {
		return false
	}
	k.share.usedBytes.Add(byteCount)
	return true
}

func (k *keyOffsets) releaseBytes(byteCount int64) {
	k.server.keyIndexes.usedBytes.Add(-byteCount)
	k.share.usedBytes.Add(-byteCount)
}
