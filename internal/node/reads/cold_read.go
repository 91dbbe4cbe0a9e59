package reads

import (
	"cmp"
	"math"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	// coldChunkBytes is about the most that one paced job reads from the disk, or up to fastChunkBytes if the disk's window
	// holds two such jobs. Each job costs an open and several wakeups, or about as much as copying 200 kB.
	coldChunkBytes = 384 << 10
	fastChunkBytes = 1 << 20
	// maxColdSlackBytes of unused capacity are left in a chunk. More remain if a large batch did not fit it.
	maxColdSlackBytes = 128 << 10

	// Under overload, the oldest read in a queue is always about to time out, so all I/O would be for reads without a client.
	// A read therefore starts no I/O after chunkStartTimeout, which leaves the rest of diskWaitTimeout for the I/O itself.
	chunkStartTimeout = diskWaitTimeout * 3 / 4
	// A read returns its batches if another chunk, as slow as its last, would end after maxContinuedReadAge.
	maxContinuedReadAge = 2 * time.Second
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
	readsGap   bool              // see gap_read.go
	passesGaps bool
	startTime  time.Duration
	deadline   time.Duration // for the start of a chunk's I/O
	job        *chunkJob     // the latest, or nil

	chunks     [][]byte
	bytes      int
	nextOffset int64
	err        error
	isDone     bool
	isClaimed  bool // by a fetch
	onDone     func()
}

func (s *Service) startColdRead(g *group.Group, requested segment.Range, limitBytes int) *coldRead {
	return s.startColdReadAcrossGaps(g, requested, limitBytes, false)
}

// startColdReadAcrossGaps takes Request.passesGaps.
func (s *Service) startColdReadAcrossGaps(g *group.Group, requested segment.Range, limitBytes int, passesGaps bool) *coldRead {
	read := &coldRead{
		service: s, group: g, requested: requested, limitBytes: limitBytes, coverage: g.GetCoverage(),
		nextOffset: requested.Start, startTime: s.Now(), deadline: s.Now() + chunkStartTimeout,
	}
	canReadGap := requested.Start < requested.End && s.canReadGap(g, requested.Start)
	read.passesGaps, read.readsGap = passesGaps || canReadGap, canReadGap && g.GetWrittenEnd(requested.Start) <= requested.Start
	read.readChunk()
	return read
}

// predatesCompaction reports whether the read may hold records that the store has since removed.
func (c *coldRead) predatesCompaction() bool {
	current := c.group.GetCoverage()
	return c.requested.Start < current.CompactedThrough &&
		(current.CompactedThrough != c.coverage.CompactedThrough || current.PurgedThrough != c.coverage.PurgedThrough)
}

func (c *coldRead) setDeadline(deadline time.Duration) {
	if c.deadline = deadline; c.job != nil {
		c.job.deadline.Store(int64(deadline))
	}
}

func (c *coldRead) finish() {
	c.isDone = true
	if c.onDone != nil {
		c.onDone()
	}
}

func (c *coldRead) readChunk() {
	g := c.group
	if c.service.Now() >= c.deadline {
		c.err = nodeerr.ErrUnavailable
		c.finish()
		return
	}
	if c.service.coldBytes >= c.service.Limits.ColdReadBytes {
		c.service.coldQueue = append(c.service.coldQueue, c.readChunk)
		return
	}
	requested := segment.Range{Start: c.nextOffset, End: min(c.requested.End, getStoredEnd(g, c.nextOffset, c.passesGaps))}
	if c.readsGap {
		c.readGapChunk()
		return
	}
	if g.IsClosed || requested.Start >= requested.End {
		c.finish()
		return
	}
	ratio := int(max(g.GetCoverage().RawBytes/max(g.GetCoverage().StoredBytes, 1), 1))
	windowBytes := c.service.Stores.GetWindowBytes(g, iosched.ColdRead)
	maxChunkBytes := max(coldChunkBytes*min(ratio, 6), int(min(windowBytes/2, fastChunkBytes)))
	chunkBytes := max(1, min(c.limitBytes-c.bytes, maxChunkBytes))
	c.service.coldBytes += chunkBytes
	chunkStartTime := c.service.Now()
	finishChunk := func(data [][]byte, nextOffset int64, err error) {
		c.service.releaseColdBytes(chunkBytes)
		if c.addChunk(data, nextOffset, err) && (c.bytes == 0 || c.limitBytes-c.bytes >= coldChunkBytes*min(ratio, 6)/2) &&
			c.hasTimeForChunk(c.service.Now()-chunkStartTime) {
			c.readChunk()
		} else {
			c.finish()
		}
	}
	var stored *segment.StoredRead
	var payloads [][]byte
	var payloadsEnd int64
	job := &chunkJob{group: g, requested: requested, maxBytes: chunkBytes}
	c.job, c.service.chunkJobs = job, append(c.service.chunkJobs, job)
	c.setDeadline(c.deadline)
	c.service.Stores.RunStoreJob(g, iosched.ColdRead, chunkBytes/ratio,
		func(store *segment.Store) (usage vfs.Usage, err error) {
			now := int64(c.service.Loop.Now())
			if now >= job.deadline.Load() {
				return usage, nodeerr.ErrUnavailable
			}
			job.startTime.Store(now)
			if stored, usage, err = store.ReadStored(requested, chunkBytes); err == nil && stored.IsWithinLimit() {
				payloads, payloadsEnd = stored.TakePayloads() // which saves the handoff to decodeChunk
			}
			return usage, err
		}, func(err error) {
			if job.isSettled = true; err != nil {
				finishChunk(nil, 0, err)
				return
			}
			if payloads != nil {
				finishChunk(payloads, payloadsEnd, nil)
				return
			}
			c.service.Stores.AcquireStore(g) // a stopping node waits for its stores, and so for this read's answer
			minOffset := int64(0)            // the first batch is served whole
			if c.bytes > 0 {
				minOffset = requested.Start
			}
			c.service.decodeChunk(stored, chunkBytes, minOffset, requested.Start, func(data [][]byte, nextOffset int64, err error) {
				finishChunk(data, nextOffset, err)
				c.service.Stores.ReleaseStore(g)
			})
		})
}

func (c *coldRead) hasTimeForChunk(duration time.Duration) bool {
	return c.service.Now()+duration < c.startTime+maxContinuedReadAge
}

func (s *Service) releaseColdBytes(byteCount int) {
	s.coldBytes -= byteCount
	for len(s.coldQueue) > 0 && s.coldBytes < s.Limits.ColdReadBytes {
		next := s.coldQueue[0]
		s.coldQueue[0] = nil // or the array would keep the records of every finished read
		s.coldQueue = s.coldQueue[1:]
		next()
	}
}

// addChunk reports whether the chunk, which consists of parts, was read and fits the limit.
func (c *coldRead) addChunk(parts [][]byte, nextOffset int64, err error) bool {
	totalBytes := c.bytes
	for _, part := range parts {
		totalBytes += len(part)
	}
	if c.err = err; err != nil || (c.bytes > 0 && totalBytes > c.limitBytes) {
		return false
	}
	c.nextOffset, c.bytes = nextOffset, totalBytes
	for _, part := range parts {
		if len(part) > 0 {
			c.chunks = append(c.chunks, part)
		}
	}
	return true
}

// reserveColdPart reports whether the request's memory covers a read of up to limitBytes besides collectedBytes.
func (r *pendingRead) reserveColdPart(g *group.Group, part *GroupRead, collectedBytes, limitBytes int) bool {
	if r.request.Memory == nil {
		return true
	}
	storedBytes := r.service.estimateRawBytes(g, segment.Range{Start: part.NextOffset, End: part.Position.LogEnd})
	isReserved := r.request.Memory.TryGrow(collectedBytes + min(limitBytes, storedBytes))
	r.isMemoryRefused = r.isMemoryRefused || !isReserved
	return isReserved
}

type coldLimits struct {
	clientBytes     int
	readBytes       int  // of a new read
	isFirst         bool // the first batch may exceed clientBytes
	shouldReadAhead bool
}

// readColdPart serves a part from segments, and returns about how many bytes that takes.
func (r *pendingRead) readColdPart(g *group.Group, part *GroupRead, limits coldLimits) int {
	s := r.service
	read := s.findReadAhead(g, part)
	if read == nil {
		endOffset := min(r.request.getReadEnd(part), cmp.Or(r.request.searchEnd, math.MaxInt64))
		read = s.startColdReadAcrossGaps(g, segment.Range{Start: part.NextOffset, End: endOffset}, limits.readBytes, r.request.passesGaps)
	}
	size := min(read.limitBytes, limits.clientBytes, s.estimateRawBytes(g, read.requested))
	r.openCount++
	read.isClaimed = true
	read.setDeadline(s.Now() + chunkStartTimeout)
	wait := s.startDiskWait(g, r.request.Consistency, func() {
		read.onDone, part.Err = nil, nodeerr.ErrUnavailable
		read.setDeadline(0)
		s.removeReadAhead(read)
		r.finishPart()
	})
	read.onDone = func() {
		wait.finish()
		defer r.finishPart()
		s.removeReadAhead(read)
		rest := read.splitOffExcess(limits.clientBytes) // fetches shrink as memory for responses runs out
		if read.err != nil && read.nextOffset == part.NextOffset {
			part.Err = nodeerr.ErrUnavailable
		}
		if read.nextOffset == part.NextOffset || (read.bytes > limits.clientBytes && !limits.isFirst) {
			return
		}
		part.Chunks, part.NextOffset = read.chunks, read.nextOffset
		r.hasEmptyRange = r.hasEmptyRange || read.bytes == 0
		s.Counters.ReadBytes += int64(read.bytes)
		if r.request.searchEnd != 0 {
			return // another request could claim the read-ahead, and take a cut batch for the stored one
		}
		if rest != nil && s.hasReadAheadRoom(rest.limitBytes) {
			s.addReadAhead(rest)
		} else if limits.shouldReadAhead {
			s.readAhead(g, segment.Range{Start: read.nextOffset, End: r.request.getReadEnd(part)}, limits.readBytes)
		}
	}
	if read.isDone {
		read.onDone()
	}
	return size
}
