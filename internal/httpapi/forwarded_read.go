package httpapi

import (
	"errors"
	"fmt"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// maxForwardedWaitCount bounds other nodes' reads that wait here for a record, to half of the calls that a node serves.
const maxForwardedWaitCount = 1 << 14

var errTooManyWaits = errors.New("too many forwarded reads wait for a record")

// runSharedRead forwards one read for all tails that wait at the same offset. They must not modify its chunks.
func (s *Server) runSharedRead(request *groupRequest, target ids.Node, timeout time.Duration) groupResponse {
	response, _, _ := s.sharedReads.Do(fmt.Sprintf("%d %s", target, request.encode()), func() (any, error) {
		return s.runRemotely(request, target, timeout, true), nil
	})
	return response.(groupResponse)
}

// serveForwardedRead holds no goroutine while the read waits. Past maxForwardedWaitCount, it serves only existing records.
func (s *Server) serveForwardedRead(request *groupRequest, reply func([]byte)) {
	reserved := s.newExchange(s.config.Memory.ForwardedReads, nodeOwner, nil, minAttemptTimeout)
	request.memory = reserved
	mayWait := request.timeout > 0
	isWaitRefused := mayWait && s.forwardedWaitCount.Add(1) > maxForwardedWaitCount
	if isWaitRefused {
		request.timeout = 0
	}
	request.start(s.node, func(response groupResponse) {
		if mayWait {
			s.forwardedWaitCount.Add(-1)
		}
		if isWaitRefused && response.err == nil && request.offset >= request.kind.getReadEnd(response.position.LogEnd, response.position.StableEnd) {
			reply(s.encodeOverload(errTooManyWaits))
			reserved.Release()
			return
		}
		go s.finishForwardedRead(request, response, reserved, reply)
	})
}

// finishForwardedRead reserves the records and their encoding until the transport, which is bounded, has taken them.
func (s *Server) finishForwardedRead(request *groupRequest, response groupResponse, reserved *exchange, reply func([]byte)) {
	defer reserved.Release()
	for request.timeout = 0; response.isMemoryRefused || !reserved.TryGrow(2*response.countChunkBytes()); response = s.runLocally(request) {
		if _, err := reserved.RetryRefused(); err != nil {
			reply(s.encodeOverload(err))
			return
		}
	}
	reply(response.encode())
}

func (s *Server) encodeOverload(cause error) []byte {
	return (&groupResponse{err: fmt.Errorf("%w: node %d: %w", node.ErrOverloaded, s.node.GetID(), cause)}).encode()
}
