package reads

import (
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/segment"
)

// ReadAheadTimeout is how long a range that was read ahead waits for its consumer.
const ReadAheadTimeout = 10 * time.Second

// readAhead starts the read that is expected next, if the memory for such reads has room.
func (s *Service) readAhead(g *group.Group, requested segment.Range, limitBytes int) {
	// The lower bound on their size keeps the list short enough to search.
	if !s.hasReadAheadRoom(limitBytes) || limitBytes < s.Limits.ColdReadBytes/512 || g.IsClosed ||
		s.isInMemory(g, requested.Start) ||
		min(requested.End, g.GetStoredEnd(requested.Start)) <= requested.Start {
		return
	}
	read := s.startColdRead(g, requested, limitBytes)
	s.addReadAhead(read)
	read.onDone = func() {
		if !s.hasReadAheadRoom(0) { // its first batch exceeds limitBytes
			s.removeReadAhead(read)
		}
	}
}

func (s *Service) hasReadAheadRoom(byteCount int) bool {
	for _, read := range s.readAheads {
		byteCount += max(read.limitBytes, read.bytes)
	}
	return byteCount <= s.Limits.ColdReadBytes
}

func (s *Service) addReadAhead(read *coldRead) {
	read.expiry = s.Now() + ReadAheadTimeout
	read.setDeadline(read.expiry)
	s.readAheads = append(s.readAheads, read)
}

func (s *Service) removeReadAhead(read *coldRead) {
	s.readAheads = slices.DeleteFunc(s.readAheads, func(other *coldRead) bool { return other == read })
}

// findReadAhead returns an unclaimed read that may serve part, or nil.
func (s *Service) findReadAhead(g *group.Group, part *GroupRead) *coldRead {
	index := slices.IndexFunc(s.readAheads, func(read *coldRead) bool {
		return read.group == g && read.requested.Start == part.NextOffset && !read.isClaimed
	})
	if index < 0 {
		return nil
	}
	read := s.readAheads[index]
	if read.requested.End > part.Position.LogEnd || read.predatesCompaction() {
		s.removeReadAhead(read)
		return nil
	}
	return read
}

// splitOffExcess shortens a finished read to limitBytes or its first batch, and returns the rest, or nil.
func (c *coldRead) splitOffExcess(limitBytes int) *coldRead {
	if c.bytes <= max(limitBytes, 0) || c.bytes == batch.Batch(c.chunks[0]).GetSize() {
		return nil
	}
	kept := make([]byte, 0, max(limitBytes, 0)) // a copy, because a response is accounted by its length
	for index, chunk := range c.chunks {
		for contained := range batch.Split(chunk) {
			if len(kept) > 0 && len(kept)+len(contained) > limitBytes {
				rest := *c
				rest.requested.Start, rest.isClaimed, rest.onDone = contained.GetBaseOffset(), false, nil
				rest.chunks, rest.bytes = append([][]byte{chunk}, c.chunks[index+1:]...), c.bytes-len(kept)
				c.chunks, c.bytes, c.nextOffset = [][]byte{kept}, len(kept), rest.requested.Start
				return &rest
			}
			kept, chunk = append(kept, contained...), chunk[len(contained):]
		}
	}
	return nil
}
