package transactions

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	methodJoin    = "txn.join"    // from a group's leader to the coordinator
	methodMarker  = "txn.marker"  // from the coordinator to a group's leader
	methodOutcome = "txn.outcome" // from a group's leader to the coordinator
	methodFence   = "txn.fence"   // likewise, from version.Cluster6

	callTimeout   = requestTimeout + time.Second
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 200 * time.Millisecond
)

// replyErrors is indexed by the first byte of a reply, so its order is part of the peer protocol. The caller repeats
// a call after any other error.
var replyErrors = []error{nil, replica.ErrFencedEpoch, nodeerr.ErrTransactionState, nodeerr.ErrUnknownTransactionalID, ErrTooManyGroups, ErrInvalidID}

// retryCode is the first byte of a reply with any other error.
const retryCode = 0xff

func beginReply(err error) wire.Writer {
	var w wire.Writer
	if code := slices.IndexFunc(replyErrors, func(known error) bool { return errors.Is(err, known) }); code >= 0 {
		w.PutByte(byte(code))
	} else {
		w.PutByte(retryCode)
	}
	return w
}

// leaderCall is a call that may be repeated. It follows the leader of a group until one gives a final answer.
type leaderCall struct {
	service *Service
	group   ids.Group
	method  string
	payload []byte
	// shouldStop is checked before each attempt, and ends the call with nodeerr.ErrCoordinatorUnavailable.
	shouldStop func() bool
	done       func(reply *wire.Reader, err error)
	retryDelay time.Duration
}

func (c *leaderCall) startAttempt() {
	s := c.service
	if s.IsStopped() || c.shouldStop() {
		c.done(nil, nodeerr.ErrCoordinatorUnavailable)
		return
	}
	leader := s.Indirect.GetClientGroupView(c.group).Leader
	if leader == ids.NoNode {
		c.scheduleRetry()
		return
	}
	s.callLeader(leader, c.method, c.payload, func(reply *wire.Reader, err error) {
		if reply == nil {
			c.scheduleRetry()
		} else {
			c.done(reply, err)
		}
	})
}

// callLeader makes one attempt. reply is nil unless the answer is final.
func (s *Service) callLeader(leader ids.Node, method string, payload []byte, done func(reply *wire.Reader, err error)) {
	s.Indirect.CallByAnyRoute(leader, transport.Live, method, payload, callTimeout, func(result rpc.Result) {
		reply := wire.Reader{Buffer: result.Payload}
		if code := int(reply.GetByte()); result.Err == nil && reply.Err == nil && code < len(replyErrors) {
			done(&reply, replyErrors[code])
		} else {
			done(nil, nil)
		}
	})
}

func getNextRetryDelay(previous time.Duration) time.Duration {
	return min(max(2*previous, minRetryDelay), maxRetryDelay)
}

func (c *leaderCall) scheduleRetry() {
	if c.service.IsStopped() {
		c.startAttempt() // ends the call
		return
	}
	c.retryDelay = getNextRetryDelay(c.retryDelay)
	c.service.Loop.After(c.retryDelay, c.startAttempt)
}
