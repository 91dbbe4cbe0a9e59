package reads

import (
	"math"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/segment"
)

// maxTailAge is the age of a batch from which its reader counts as a replay.
const maxTailAge = 2 * time.Second

// coldSelection chooses the parts of old records that one response serves, when not all fit.
//
// Clients reorder their partitions between fetches, each in its own way. So the parts that a request lists first are
// read ahead, and the next response prefers what has been read ahead, wherever its request lists it.
type coldSelection struct {
	read        *pendingRead
	minTailTime int64 // maxTailAge ago, in Unix milliseconds
	maxBytes    int   // of a response, and of its read-aheads; 0 before the first part
	// isMostlyReady keeps further reads from delaying the response.
	isMostlyReady bool

	servedBytes int
	readyBytes  int // read ahead for parts that have not been visited
	aheadBytes  int
	// hasUnservedPart is set from the first part that is not served. A client may list that one first in its next fetch.
	hasUnservedPart bool
}

// initLimit precedes each part of old records. index is that part's.
func (c *coldSelection) initLimit(index int) {
	if c.maxBytes > 0 {
		return
	}
	r, s := c.read, c.read.service
	if c.maxBytes = max(r.request.MaxBytes, 1); !r.isInternal { // an internal read does not use the link
		c.maxBytes = s.CatchUp.TakeReplayBytes()
	}
	if len(r.parts) > 1 {
		// Earlier parts are read ahead while later ones still hold their read-aheads.
		c.maxBytes = min(c.maxBytes, s.Limits.ColdReadBytes/2)
	}
	for later := index; later < len(r.parts) && len(s.readAheads) > 0; later++ {
		c.readyBytes += c.getReadyBytes(later)
	}
	c.isMostlyReady = c.readyBytes > c.maxBytes/2
}

// collectMemoryPart serves the part at index from memory within limitBytes, and returns the size. Many quiet groups keep
// megabytes of old batches there, which would enter the link at once, so those count against maxBytes too.
func (c *coldSelection) collectMemoryPart(index, limitBytes int, isFirst bool) (size int) {
	r, s := c.read, c.read.service
	g, part := r.parts[index].group, &r.request.Groups[index]
	isReplay := false
	g.VisitRetained(part.NextOffset, func(first *segment.Batch) bool {
		isReplay = first.AppendTime < c.minTailTime
		return false
	})
	if isReplay {
		c.initLimit(index)
	}
	g.VisitRecentRanges(part.NextOffset, func(data batch.Batch, offsets segment.Range) bool {
		if offsets.Start >= r.request.getReadEnd(part) || (size+len(data) > limitBytes && (!isFirst || size > 0)) ||
			isReplay && c.servedBytes+size >= c.maxBytes {
			return false
		}
		part.Chunks, part.NextOffset, size = append(part.Chunks, data), offsets.End, size+len(data)
		return true
	})
	if s.Counters.ReadBytes += int64(size); isReplay {
		c.servedBytes += size
	}
	return size
}

// collectPart serves the part at index within limitBytes, reads it ahead, or both. It returns about how many bytes
// it serves. The first part of a response is always served, because only there may a batch exceed the limit.
func (c *coldSelection) collectPart(index, limitBytes, collectedBytes int, isFirst bool) (size int, isRefused bool) {
	r, s := c.read, c.read.service
	g, part := r.parts[index].group, &r.request.Groups[index]
	c.initLimit(index)
	readyBytes := c.getReadyBytes(index)
	c.readyBytes -= readyBytes
	isServed := isFirst || (readyBytes > 0 && c.servedBytes < c.maxBytes) ||
		(!c.isMostlyReady && c.servedBytes+c.readyBytes < c.maxBytes)
	isNext := c.aheadBytes < c.maxBytes || !isServed && !c.hasUnservedPart
	c.hasUnservedPart = c.hasUnservedPart || !isServed
	remaining := segment.Range{Start: part.NextOffset, End: r.request.getReadEnd(part)}
	readBytes := min(limitBytes, c.maxBytes)
	switch {
	case isServed && !r.reserveColdPart(g, part, collectedBytes, readBytes):
		return 0, true
	case isServed:
		size = r.readColdPart(g, part, coldLimits{limitBytes, readBytes, isFirst, isNext})
		c.servedBytes += size
	case isNext && readyBytes == 0:
		s.readAhead(g, remaining, readBytes)
	}
	if isNext {
		c.aheadBytes += min(readBytes, s.estimateRawBytes(g, remaining)-size)
	}
	return size, false
}

// getReadyBytes returns the size of the read-ahead for the part at index, or 0.
func (c *coldSelection) getReadyBytes(index int) int {
	s, g, part := c.read.service, c.read.parts[index].group, &c.read.request.Groups[index]
	if part.Err != nil || len(part.Chunks) > 0 || g.IsClosed {
		return 0
	}
	if read := s.findReadAhead(g, part); read != nil {
		return min(read.limitBytes, s.estimateRawBytes(g, read.requested))
	}
	return 0
}

func (s *Service) estimateRawBytes(g *group.Group, offsets segment.Range) int {
	if s.canReadGap(g, offsets.Start) {
		return math.MaxInt32 // Only the source knows the size, so a read counts with its whole limit.
	}
	return int(s.Stores.GetStore(g).EstimateRange(offsets).RawBytes)
}
