package kafka

import (
	"sync/atomic"
	"time"

	"pacelog/internal/ids"
)

// A connection that was open in a coordinator's earlier term may still deliver an EndTxn of that time, so the coordinator
// refuses its EndTxn. KafkaJS does not survive that. When such a term ends, the node therefore settles the connections that
// its producers have used: one that delivers a request is not stalled, and an idle one is closed, which KafkaJS does survive.

// coordinatorUse is the term in which a connection's producer last had its transaction coordinator on this node.
type coordinatorUse struct {
	group ids.Group
	term  uint64
	// hasRequest means that the connection has delivered a request since isTermOver was set.
	hasRequest atomic.Bool
	isTermOver bool // belongs to settleFormerCoordinators
}

// noteCoordinatorUse precedes each request to the coordinator of transactionalID.
func (c *connection) noteCoordinatorUse(transactionalID string) {
	if !c.hasTrait(mayNotRepeatEndTxn) {
		return
	}
	group := c.server.node.GetTransactions().FindCoordinatorGroup(transactionalID)
	if view := c.server.node.GetGroupView(group); group != 0 && view.Leader == c.server.node.GetID() {
		c.coordinatorUse.Store(&coordinatorUse{group: group, term: view.Term})
	}
}

// noteRequest follows the arrival of every request.
func (c *connection) noteRequest() {
	if use := c.coordinatorUse.Load(); use != nil {
		use.hasRequest.Store(true)
	}
}

// getLiveTime returns transactions.EndRequest.ProduceTime.
func (c *connection) getLiveTime() time.Duration {
	return max(c.transactionalProduceTime, time.Duration(c.settledTime.Load()))
}

// settleFormerCoordinators runs about once a second. It decides one run after it has noticed the end of a term.
func (s *Server) settleFormerCoordinators(connections []*connection) {
	for _, c := range connections {
		switch use := c.coordinatorUse.Load(); {
		case use == nil:
		case !use.isTermOver:
			view := s.node.GetGroupView(use.group)
			use.isTermOver = view.Term != use.term || view.Leader != s.node.GetID()
			use.hasRequest.Store(false)
		case !c.coordinatorUse.CompareAndSwap(use, nil):
		case use.hasRequest.Load():
			c.settledTime.Store(int64(s.config.Loop.Now()))
		default:
			s.metrics.countClose(closeOutdatedVersion)
			c.stopReading()
		}
	}
}
