package reads

import (
	"slices"
	"time"

	"pacelog/internal/memory"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	// coldChunkBytes is about the most that one paced job reads from the disk.
	coldChunkBytes = 384 << 10
	// maxColdSlackBytes of unused capacity are left in a chunk. More remain if a large batch did not fit it.
	maxColdSlackBytes = 128 << 10
	// ReadAheadTimeout is how long a range that was read ahead waits for its consumer.
	ReadAheadTimeout = 2 * time.Second
)

// coldRead reads consecutive batches from segments, in paced chunks. A consumer sends its next fetch only
// after it has received the last, so each served range is followed by a read ahead: the disk then works
// while the network does. See journal/read-ahead.md.
type coldRead struct {
	service    *Service
	group      *group.Group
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

func (s *Service) startColdRead(g *group.Group, requested segment.Range, limitBytes int) *coldRead {
	read := &coldRead{
		service: s, group: g, requested: requested, limitBytes: limitBytes, coverage: g.GetCoverage(),
		nextOffset: requested.Start,
	}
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
	c.isDone = true
	if c.onDone != nil {
		c.onDone()
	}
}

func (c *coldRead) readChunk() {
	g := c.group
	if c.service.coldBytes >= c.service.Limits.ColdReadBytes {
		c.service.coldQueue = append(c.service.coldQueue, c.readChunk)
		return
	}
	requested := segment.Range{Start: c.nextOffset, End: min(c.requested.End, g.GetStoredEnd(c.nextOffset))}
	if g.IsClosed || requested.Start >= requested.End {
		c.finish()
		return
	}
	ratio := int(min(max(g.GetCoverage().RawBytes/max(g.GetCoverage().StoredBytes, 1), 1), 6))
	chunkBytes := max(1, min(c.limitBytes-c.bytes, coldChunkBytes*ratio))
	c.service.coldBytes += chunkBytes
	var data []byte
	var nextOffset int64
	c.service.Stores.RunStoreJob(g, iosched.ColdRead, chunkBytes/ratio,
		func(store *segment.Store) (usage vfs.Usage, err error) {
			data, nextOffset, usage, err = store.ReadBatches(requested, chunkBytes)
			memory.WaitForCollector(cap(data) - chunkBytes) // a batch above the limit has no reservation yet
			if cap(data)-len(data) > max(len(data)/2, maxColdSlackBytes) {
				data = slices.Clone(data) // a response is accounted by its length
			}
			return usage, err
		}, func(err error) {
			c.service.coldBytes -= chunkBytes
			for len(c.service.coldQueue) > 0 && c.service.coldBytes < c.service.Limits.ColdReadBytes {
				next := c.service.coldQueue[0]
				c.service.coldQueue[0] = nil // or the array would keep the records of every finished read
				c.service.coldQueue = c.service.coldQueue[1:]
				next()
			}
			c.err = err
			if err != nil || (c.bytes > 0 && c.bytes+len(data) > c.limitBytes) {
				c.finish()
				return
			}
			c.nextOffset = nextOffset
			if len(data) > 0 {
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
func (s *Service) readAhead(g *group.Group, requested segment.Range, limitBytes int) {
	totalBytes := s.countReadAheadBytes() + limitBytes
	// The lower bound on their size keeps the list short enough to search.
	if totalBytes > s.Limits.ColdReadBytes || limitBytes < s.Limits.ColdReadBytes/512 || g.IsClosed ||
		s.isInMemory(g, requested.Start) ||
		min(requested.End, g.GetStoredEnd(requested.Start)) <= requested.Start {
		return
	}
	read := s.startColdRead(g, requested, limitBytes)
	read.expiry = s.Now() + ReadAheadTimeout
	s.readAheads = append(s.readAheads, read)
	read.onDone = func() {
		if s.countReadAheadBytes() > s.Limits.ColdReadBytes { // its first batch exceeds limitBytes
			s.readAheads = slices.DeleteFunc(s.readAheads, func(other *coldRead) bool { return other == read })
		}
	}
}

func (s *Service) countReadAheadBytes() (byteCount int) {
	for _, read := range s.readAheads {
		byteCount += max(read.limitBytes, read.bytes)
	}
	return byteCount
}

// reserveColdPart reports whether the request's memory covers a read of up to limitBytes besides collectedBytes.
func (r *pendingRead) reserveColdPart(g *group.Group, part *GroupRead, collectedBytes, limitBytes int) bool {
	if r.request.Memory == nil {
		return true
	}
	storedBytes := int(r.service.Stores.GetStore(g).EstimateRange(segment.Range{
		Start: part.NextOffset, End: part.Position.LogEnd,
	}).RawBytes)
	isReserved := r.request.Memory.TryGrow(collectedBytes + min(limitBytes, storedBytes))
	r.isMemoryRefused = r.isMemoryRefused || !isReserved
	return isReserved
}

// readColdPart serves a part from segments, and returns about how many bytes that takes. limitBytes is the
// client's limit, and preferredBytes the size of a new read.
func (r *pendingRead) readColdPart(g *group.Group, part *GroupRead, limitBytes, preferredBytes int, isFirst bool) int {
	s := r.service
	var read *coldRead
	if i := slices.IndexFunc(s.readAheads, func(read *coldRead) bool {
		return read.group == g && read.requested.Start == part.NextOffset
	}); i >= 0 {
		read = s.readAheads[i]
		if read.limitBytes > limitBytes && !isFirst {
			return 0 // it will fit a later fetch
		}
		s.readAheads = slices.Delete(s.readAheads, i, i+1)
	}
	if read == nil || read.limitBytes > limitBytes || read.requested.End > part.Position.LogEnd ||
		read.predatesCompaction() {
		read = s.startColdRead(g, segment.Range{Start: part.NextOffset, End: part.Position.LogEnd}, preferredBytes)
	}
	size := min(read.limitBytes, int(s.Stores.GetStore(g).EstimateRange(read.requested).RawBytes))
	r.openCount++
	read.onDone = func() {
		defer r.finishPart()
		if read.err != nil && read.nextOffset == part.NextOffset {
			part.Err = nodeerr.ErrUnavailable
		}
		if read.nextOffset == part.NextOffset || (read.bytes > limitBytes && !isFirst) {
			return
		}
		// Compaction may meanwhile have dropped records for later ones, which the position must cover.
		current := g.GetPosition(part.Position.IsLeader)
		if current.CompactionPoint > part.Position.LogEnd && current.LogEnd > part.Position.LogEnd {
			part.Position.AppliedIndex, part.Position.LogEnd = current.AppliedIndex, current.LogEnd
		}
		part.Position.CompactionPoint = current.CompactionPoint
		part.Chunks, part.NextOffset = read.chunks, read.nextOffset
		r.hasEmptyRange = r.hasEmptyRange || read.bytes == 0
		s.Counters.ReadBytes += int64(read.bytes)
		s.readAhead(g, segment.Range{Start: read.nextOffset, End: part.Position.LogEnd}, preferredBytes)
	}
	if read.isDone {
		read.onDone()
	}
	return size
}
