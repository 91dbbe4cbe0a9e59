package coordinator

import (
	"cmp"
	"iter"
	"slices"
	"time"
	"unique"

	"pacelog/internal/ids"
)

// maxChunkLength bounds what an insertion into an offsetTable copies.
const maxChunkLength = 128

// offsetTable holds a consumer group's committed offsets, in about 54 bytes each. A map would take two to four times
// that, and a node may have to load the 2.7 million offsets of all offsets partitions. The zero value is empty.
type offsetTable struct {
	chunks   [][]offsetEntry // sorted by key; none is empty
	count    int
	metadata map[topicPartition]string // has no empty value
}

// offsetEntry is a committedOffset without its metadata.
type offsetEntry struct {
	target                             unique.Handle[offsetTarget] // shared among all consumer groups
	offset, commitMillis, recordOffset int64
	awaitedCommitTime                  time.Duration
	leaderEpoch, evictedBytes          int32
}

type offsetTarget struct {
	key      topicPartition
	logGroup ids.Group
}

func compareEntryWithKey(entry offsetEntry, key topicPartition) int {
	own := entry.target.Value().key
	return cmp.Or(cmp.Compare(own.topic, key.topic), cmp.Compare(own.partition, key.partition))
}

// findPosition returns where key is, or where it belongs. The table must not be empty.
func (t *offsetTable) findPosition(key topicPartition) (chunkIndex, entryIndex int, isFound bool) {
	chunkIndex, _ = slices.BinarySearchFunc(t.chunks[:len(t.chunks)-1], key, func(chunk []offsetEntry, key topicPartition) int {
		return compareEntryWithKey(chunk[len(chunk)-1], key)
	})
	entryIndex, isFound = slices.BinarySearchFunc(t.chunks[chunkIndex], key, compareEntryWithKey)
	return chunkIndex, entryIndex, isFound
}

func (t *offsetTable) decodeEntry(entry *offsetEntry) (topicPartition, committedOffset) {
	target := entry.target.Value()
	return target.key, committedOffset{
		offset: entry.offset, leaderEpoch: entry.leaderEpoch, evictedBytes: entry.evictedBytes, metadata: t.metadata[target.key],
		commitMillis: entry.commitMillis, logGroup: target.logGroup, recordOffset: entry.recordOffset, awaitedCommitTime: entry.awaitedCommitTime,
	}
}

func (t *offsetTable) findOffset(key topicPartition) (offset committedOffset, exists bool) {
	if t.count > 0 {
		var chunkIndex, entryIndex int
		if chunkIndex, entryIndex, exists = t.findPosition(key); exists {
			_, offset = t.decodeEntry(&t.chunks[chunkIndex][entryIndex])
		}
	}
	return offset, exists
}

// getOffset returns the zero value for a missing key.
func (t *offsetTable) getOffset(key topicPartition) committedOffset {
	offset, _ := t.findOffset(key)
	return offset
}

// iterateOffsets yields the offsets by key. The table must not change meanwhile.
func (t *offsetTable) iterateOffsets() iter.Seq2[topicPartition, committedOffset] {
	return func(yield func(topicPartition, committedOffset) bool) {
		for _, chunk := range t.chunks {
			for index := range chunk {
				if !yield(t.decodeEntry(&chunk[index])) {
					return
				}
			}
		}
	}
}

func (t *offsetTable) listKeys() []topicPartition {
	keys := make([]topicPartition, 0, t.count)
	for key := range t.iterateOffsets() {
		keys = append(keys, key)
	}
	return keys
}

func (t *offsetTable) hasFallback() bool {
	for _, offset := range t.iterateOffsets() {
		if offset.isFallback() {
			return true
		}
	}
	return false
}

func (t *offsetTable) putOffset(key topicPartition, offset committedOffset) {
	entry := offsetEntry{
		target: unique.Make(offsetTarget{key, offset.logGroup}), offset: offset.offset, commitMillis: offset.commitMillis, recordOffset: offset.recordOffset,
		awaitedCommitTime: offset.awaitedCommitTime, leaderEpoch: offset.leaderEpoch, evictedBytes: offset.evictedBytes,
	}
	key = entry.target.Value().key // the caller's may refer to a request's buffer
	t.setMetadata(key, offset.metadata)
	if t.count == 0 {
		t.chunks, t.count = [][]offsetEntry{{entry}}, 1
		return
	}
	chunkIndex, entryIndex, isFound := t.findPosition(key)
	chunk := t.chunks[chunkIndex]
	if isFound {
		chunk[entryIndex] = entry
		return
	}
	if len(chunk) == cap(chunk) { // append would double it
		chunk = append(make([]offsetEntry, 0, len(chunk)+len(chunk)/8+1), chunk...)
	}
	chunk = slices.Insert(chunk, entryIndex, entry)
	t.chunks[chunkIndex] = chunk
	if half := len(chunk) / 2; len(chunk) >= maxChunkLength {
		t.chunks = slices.Replace(t.chunks, chunkIndex, chunkIndex+1, slices.Clone(chunk[:half]), slices.Clone(chunk[half:]))
	}
	t.count++
}

func (t *offsetTable) removeOffset(key topicPartition) {
	if t.count == 0 {
		return
	}
	chunkIndex, entryIndex, isFound := t.findPosition(key)
	if !isFound {
		return
	}
	t.setMetadata(key, "")
	switch chunk := slices.Delete(t.chunks[chunkIndex], entryIndex, entryIndex+1); {
	case len(chunk) == 0:
		t.chunks = slices.Delete(t.chunks, chunkIndex, chunkIndex+1)
	case len(chunk) < cap(chunk)/2:
		t.chunks[chunkIndex] = slices.Clone(chunk)
	default:
		t.chunks[chunkIndex] = chunk
	}
	t.count--
}

func (t *offsetTable) setMetadata(key topicPartition, metadata string) {
	switch {
	case metadata == "":
		if delete(t.metadata, key); len(t.metadata) == 0 {
			t.metadata = nil
		}
	case t.metadata == nil:
		t.metadata = map[topicPartition]string{key: metadata}
	default:
		t.metadata[key] = metadata
	}
}
