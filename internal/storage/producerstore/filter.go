package producerstore

import "math/bits"

// filterBitsPerKey gives about 2% false positives.
const filterBitsPerKey = 10

// filter is a Bloom filter that keeps the bits of a key in one word. An empty filter may contain any key.
type filter []uint64

func (f filter) locateBits(hash uint64) (word *uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f filter) addHash(hash uint64) {
	if len(f) > 0 {
		word, mask := f.locateBits(hash)
		*word |= mask
	}
}

func (f filter) mayContain(hash uint64) bool {
	if len(f) == 0 {
		return true
	}
	word, mask := f.locateBits(hash)
	return *word&mask == mask
}

// Budget bounds what the stores of one node use together. It belongs to the loop.
type Budget struct {
	// MaxFilterBytes bounds the Bloom filters. A run that gets none is read for every lookup.
	MaxFilterBytes int
	// ReadWindowBytes is what the disk can have in progress without delaying the WAL.
	ReadWindowBytes int64

	filterBytes         int
	lookupCount         int
	queuedLookups       []func()
	retainedLookupCount int
	transferCount       int
	mergeCount          int
	mergeQueue          []*Store // wait for a merge slot, each at most once
}

func (b *Budget) allocateFilter(keyCount int64) filter {
	wordCount := keyCount*filterBitsPerKey/64 + 1
	if wordCount > int64(b.MaxFilterBytes-b.filterBytes)/8 {
		return nil
	}
	b.filterBytes += 8 * int(wordCount)
	return make(filter, wordCount)
}

func (b *Budget) releaseFilter(f filter) { b.filterBytes -= 8 * len(f) }
