package node

import (
	"slices"
	"time"

	"pacelog/internal/memory"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	// coldChunkBytes is about the most that one paced job reads from the disk.
	coldChunkBytes = 384 << 10
	// maxColdSlackBytes of unused capacity are left in a chunk. More remain if a large batch did not fit it.
	maxColdSlackBytes = 128 << 10
	// readAheadTimeout is how long a range that was read ahead waits for its consumer.
	readAheadTimeout = 2 * time.Second
)

// coldRead reads consecutive batches from segments, in paced chunks. A consumer sends its next fetch only
// after it has received the last, so each served range is followed by a read ahead: the disk then works
// while the network does. See journal/read-ahead.md.
type coldRead struct {
	group      *group
	requested  segment.Range
	limitBytes int // only the first batch may exceed it
	expiry     time.Duration
	coverage   *segment.Coverage // at the start

	chunks     [][]byte
	bytes      int
	nextOffset int64
	err        error
	isDone     bool
	onDone     func()
}

func (g *group) startColdRead(requested segment.Range, limitBytes int) *coldRead {
	read := &coldRead{group: g, requested: requested, limitBytes: limitBytes, coverage: g.GetCoverage(), nextOffset: requested.Start}
	read.readChunk()
	return read
}

// predatesCompaction reports whether the read may hold records that the store has since removed.
func (c *coldRead) predatesCompaction() bool {
	current := c.group.GetCoverage()
	return c.requested.Start < current.CompactedThrough &&
		(current.CompactedThrough != c.coverage.CompactedThrough || current.PurgedThrough != c.coverage.PurgedThrough)
}

func (c *coldRead) finish() {
	if c.isDone = true; c.onDone != nil {
		c.onDone()
	}
}

func (c *coldRead) readChunk() {
	g, n := c.group, c.group.node
	if n.reads.coldBytes >= n.limits.coldReadBytes {
		n.reads.coldQueue = append(n.reads.coldQueue, c.readChunk)
		return
	}
	requested := segment.Range{Start: c.nextOffset, End: min(c.requested.End, g.GetStoredEnd(c.nextOffset))}
	if g.isClosed || requested.Start >= requested.End {
		c.finish()
		return
	}
	ratio := int(min(max(g.GetCoverage().RawBytes/max(g.GetCoverage().StoredBytes, 1), 1), 6))
	chunkBytes := max(1, min(c.limitBytes-c.bytes, coldChunkBytes*ratio))
	n.reads.coldBytes += chunkBytes
	var data []byte
	var nextOffset int64
	g.runStoreJob(iosched.ColdRead, chunkBytes/ratio, func(store *segment.Store) (usage vfs.Usage, err error) {
		data, nextOffset, usage, err = store.ReadBatches(requested, chunkBytes)
		memory.WaitForCollector(cap(data) - chunkBytes) // a batch above the limit has no reservation yet
		if cap(data)-len(data) > max(len(data)/2, maxColdSlackBytes) {
			data = slices.Clone(data) // a response is accounted by its length
		}
		return usage, err
	}, func(err error) {
		n.reads.coldBytes -= chunkBytes
		for len(n.reads.coldQueue) > 0 && n.reads.coldBytes < n.limits.coldReadBytes {
			next := n.reads.coldQueue[0]
			n.reads.coldQueue[0] = nil // or the array would keep the records of every finished read
			n.reads.coldQueue = n.reads.coldQueue[1:]
			next()
		}
		if c.err = err; err != nil || c.bytes > 0 && c.bytes+len(data) > c.limitBytes {
			c.finish()
			return
		}
		if c.nextOffset = nextOffset; len(data) > 0 {
			c.chunks, c.bytes = append(c.chunks, data), c.bytes+len(data)
		}
		if c.bytes == 0 || c.limitBytes-c.bytes >= coldChunkBytes*ratio/2 {
			c.readChunk()
		} else {
			c.finish()
		}
	})
}

// readAhead starts the read that is expected next, if the memory for such reads has room.
func (g *group) readAhead(requested segment.Range, limitBytes int) {
	n := g.node
	totalBytes := n.reads.countReadAheadBytes() + limitBytes
	// The lower bound on their size keeps the list short enough to search.
	if totalBytes > n.limits.coldReadBytes || limitBytes < n.limits.coldReadBytes/512 || g.isClosed || g.isInMemory(requested.Start) ||
		min(requested.End, g.GetStoredEnd(requested.Start)) <= requested.Start {
		return
	}
	read := g.startColdRead(requested, limitBytes)
	read.expiry = n.now() + readAheadTimeout
	n.reads.readAheads = append(n.reads.readAheads, read)
	read.onDone = func() {
		if n.reads.countReadAheadBytes() > n.limits.coldReadBytes { // its first batch exceeds limitBytes
			n.reads.readAheads = slices.DeleteFunc(n.reads.readAheads, func(other *coldRead) bool { return other == read })
		}
	}
}

func (q *readQueues) countReadAheadBytes() (byteCount int) {
	for _, read := range q.readAheads {
		byteCount += max(read.limitBytes, read.bytes)
	}
	return byteCount
}

// reserveColdPart reports whether the request's memory covers a read of up to limitBytes besides collectedBytes.
func (r *pendingRead) reserveColdPart(g *group, part *GroupRead, collectedBytes, limitBytes int) bool {
	if r.request.Memory == nil {
		return true
	}
	storedBytes := int(g.store.EstimateRange(segment.Range{Start: part.NextOffset, End: part.Position.LogEnd}).RawBytes)
	isReserved := r.request.Memory.TryGrow(collectedBytes + min(limitBytes, storedBytes))
	r.isMemoryRefused = r.isMemoryRefused || !isReserved
	return isReserved
}

// readColdPart serves a part from segments, and returns about how many bytes that takes. limitBytes is the
// client's limit, and preferredBytes the size of a new read.
func (r *pendingRead) readColdPart(g *group, part *GroupRead, limitBytes, preferredBytes int, isFirst bool) int {
	n := r.node
	var read *coldRead
	if i := slices.IndexFunc(n.reads.readAheads, func(read *coldRead) bool { return read.group == g && read.requested.Start == part.NextOffset }); i >= 0 {
		read = n.reads.readAheads[i]
		if read.limitBytes > limitBytes && !isFirst {
			return 0 // it will fit a later fetch
		}
		n.reads.readAheads = slices.Delete(n.reads.readAheads, i, i+1)
	}
	if read == nil || read.limitBytes > limitBytes || read.requested.End > part.Position.LogEnd || read.predatesCompaction() {
		read = g.startColdRead(segment.Range{Start: part.NextOffset, End: part.Position.LogEnd}, preferredBytes)
	}
	size := min(read.limitBytes, int(g.store.EstimateRange(read.requested).RawBytes))
	r.openCount++
	read.onDone = func() {
		defer r.finishPart()
		if read.err != nil && read.nextOffset == part.NextOffset {
			part.Err = ErrUnavailable
		}
		if read.nextOffset == part.NextOffset || read.bytes > limitBytes && !isFirst {
			return
		}
		// Compaction may meanwhile have dropped records for later ones, which the position must cover.
		current := g.getPosition(part.Position.IsLeader)
		if current.CompactionPoint > part.Position.LogEnd && current.LogEnd > part.Position.LogEnd {
			part.Position.AppliedIndex, part.Position.LogEnd = current.AppliedIndex, current.LogEnd
		}
		part.Position.CompactionPoint = current.CompactionPoint
		part.Chunks, part.NextOffset = read.chunks, read.nextOffset
		r.hasEmptyRange = r.hasEmptyRange || read.bytes == 0
		n.counters.ReadBytes += int64(read.bytes)
		g.readAhead(segment.Range{Start: read.nextOffset, End: part.Position.LogEnd}, preferredBytes)
	}
	if read.isDone {
		read.onDone()
	}
	return size
}
