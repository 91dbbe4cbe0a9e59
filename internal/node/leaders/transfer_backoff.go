package leaders

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
)

// minTransferBackoff follows a group's first failed transfer. It doubles up to leadership.MinLeaderAge.
const minTransferBackoff = 2 * time.Second

// transferAttempt spaces the transfers of one term, because each holds the group's appends.
type transferAttempt struct {
	target             ids.Node
	isOpen             bool
	backoff, retryTime time.Duration
}

// settleTransferAttempt requires g.CanPropose, which means that any transfer has been abandoned. The target's backoff
// stops optional transfers of all groups to it, and the group's own spaces those that a drain or removal needs.
func (s *Supervisor) settleTransferAttempt(g *group.Group) {
	attempt := &getState(g).attempt
	if !attempt.isOpen {
		return
	}
	attempt.backoff = min(max(2*attempt.backoff, minTransferBackoff), leadership.MinLeaderAge)
	attempt.isOpen, attempt.retryTime = false, s.Now()+attempt.backoff
	s.Peers.RecordFailedTransfer(attempt.target)
	s.LogSummary.AddEvent("transfer abandoned", "timeout", g.ID)
}
