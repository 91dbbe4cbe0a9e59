package catchup

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/iosched"
)

// readPosition is where a read starts.
type readPosition struct {
	group     ids.Group
	replicaID uint64
	offset    int64
}

// pendingRead is a submitted read that has not returned. It may outlive its stream.
type pendingRead struct {
	stream     *outboundStream
	submitTime time.Duration
}

// mustDelayRead reports that the read of a closed stream is pending at position. A repeat would probably hang too, and
// block the reads of other groups. The delay is finite, because the file may be replaced while that read never returns.
func (s *sender) mustDelayRead(position readPosition) bool {
	reads := s.pendingReads[position]
	if !slices.ContainsFunc(reads, func(read pendingRead) bool { return !slices.Contains(s.streams, read.stream) }) {
		return false
	}
	return !iosched.IsRereadDue(s.loop.Now(), reads[0].submitTime, reads[len(reads)-1].submitTime)
}

func (s *sender) removePendingRead(position readPosition, stream *outboundStream) {
	s.pendingReads[position] = slices.DeleteFunc(s.pendingReads[position], func(read pendingRead) bool { return read.stream == stream })
	if len(s.pendingReads[position]) == 0 {
		delete(s.pendingReads, position)
	}
}
