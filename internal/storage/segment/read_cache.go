package segment

import (
	"math/rand/v2"
	"sync"
)

// cacheEntryBytes is about the memory of an entry besides its blocks.
const cacheEntryBytes = 256

// ReadCache keeps the position and the current block of readers that take less than a span at a time, so that they
// read each stored byte once. Stores may share it.
type ReadCache struct {
	mutex sync.Mutex
	// A reader that has lost its entry in decoded usually still has one in buffered, and decodes one block again.
	// With only an entry in unbuffered, it also reads that block again.
	decoded, buffered, unbuffered cursorPool
}

// NewReadCache returns a cache that holds at most capacityBytes.
func NewReadCache(capacityBytes int) *ReadCache {
	return &ReadCache{
		decoded: newCursorPool(capacityBytes / 8 * 3), buffered: newCursorPool(capacityBytes / 2),
		unbuffered: newCursorPool(capacityBytes / 8),
	}
}

// cursorKey is where a reader is expected to continue. A file's blocks never change, so no entry becomes wrong.
type cursorKey struct {
	file   *segmentFile
	offset int64
}

func (c *ReadCache) putCursor(key cursorKey, cursor blockCursor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cursor.block.decoded != nil {
		c.decoded.putCursor(key, cursor)
		cursor.block.decoded = nil
	}
	c.buffered.putCursor(key, cursor)
	c.unbuffered.putCursor(key, cursor.dropBuffers())
}

func (c *ReadCache) takeCursor(key cursorKey) (best blockCursor, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, pool := range [...]*cursorPool{&c.unbuffered, &c.buffered, &c.decoded} {
		if cursor, isPresent := pool.takeCursor(key); isPresent {
			best, isFound = cursor, true
		}
	}
	return best, isFound
}

// cursorPool evicts at random. Readers take turns, so the least recently used entry is the one needed next.
type cursorPool struct {
	entries   []cursorEntry
	indexes   map[cursorKey]int // into entries
	freeBytes int
	random    rand.PCG
}

type cursorEntry struct {
	key         cursorKey
	cursor      blockCursor
	readerCount int
}

func newCursorPool(capacityBytes int) cursorPool {
	return cursorPool{indexes: map[cursorKey]int{}, freeBytes: capacityBytes}
}

func (e *cursorEntry) countBytes() int {
	return cacheEntryBytes + len(e.cursor.block.Encoded) + cap(e.cursor.block.decoded) + len(e.cursor.scanner.remaining)
}

func (p *cursorPool) putCursor(key cursorKey, cursor blockCursor) {
	if index, isFound := p.indexes[key]; isFound {
		p.entries[index].readerCount++
		return
	}
	added := cursorEntry{key: key, cursor: cursor, readerCount: 1}
	p.indexes[key], p.entries = len(p.entries), append(p.entries, added)
	for p.freeBytes -= added.countBytes(); p.freeBytes < 0; {
		p.removeEntry(int(p.random.Uint64() % uint64(len(p.entries))))
	}
}

func (p *cursorPool) takeCursor(key cursorKey) (blockCursor, bool) {
	index, isFound := p.indexes[key]
	if !isFound {
		return blockCursor{}, false
	}
	cursor := p.entries[index].cursor
	if p.entries[index].readerCount--; p.entries[index].readerCount == 0 {
		p.removeEntry(index)
	}
	return cursor, true
}

func (p *cursorPool) removeEntry(index int) {
	removed, last := p.entries[index], len(p.entries)-1
	p.indexes[p.entries[last].key] = index
	p.entries[index], p.entries[last] = p.entries[last], cursorEntry{}
	p.entries = p.entries[:last]
	delete(p.indexes, removed.key)
	p.freeBytes += removed.countBytes()
}
