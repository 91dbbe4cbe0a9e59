package catchup

import (
	"slices"
	"time"

	"pacelog/internal/ids"
)

// slowestLinkBytesPerSecond bounds how long the answer to a request may still be in the network.
const slowestLinkBytesPerSecond = 128 << 10

func getSlowestTransferTime(byteCount int64) time.Duration {
	return time.Duration(byteCount) * time.Second / slowestLinkBytesPerSecond
}

// abandonedRequest belongs to a closed stream. Its chunk may be in flight, so it still counts against the cap.
type abandonedRequest struct {
	reservation
	source ids.Node
	stream uint64
}

// abandonOldestRequest ignores the others: only a fast link has a window for several, so their source has stopped.
func (r *receiver) abandonOldestRequest(stream *inboundStream) {
	r.abandoned = append(r.abandoned, abandonedRequest{stream.requests[0], stream.source, stream.id})
	r.abandonedExpiry = r.loop.Now() + getSlowestTransferTime(r.getAbandonedBytes())
}

func (r *receiver) getAbandonedBytes() (total int64) {
	for _, request := range r.abandoned {
		total += request.bytes
	}
	return total
}

// releaseAbandoned follows a chunk or refusal from source, whose earlier chunks of that stream have then arrived or are lost.
func (r *receiver) releaseAbandoned(source ids.Node, answer *message) {
	r.abandoned = slices.DeleteFunc(r.abandoned, func(request abandonedRequest) bool {
		return request.source == source && request.stream == answer.stream && (answer.kind == kindRefusal || request.sequence <= answer.sequence)
	})
}
