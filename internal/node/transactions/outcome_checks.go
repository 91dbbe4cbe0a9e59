package transactions

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/replica"
)

// A recovery can lose a marker or a coordinator's records, and a restore has no coordinator's records. So that no
// transaction stays open for that reason, a leader asks for the outcomes of its own: after its election, and periodically.
// All groups of a node share the answer for a transaction, and each sweep has a limit of work, so the checks of many
// transactions take longer instead of delaying appends.

const (
	// outcomeCheckInterval follows the check of a group. An answer is shared for as long.
	outcomeCheckInterval = 5 * time.Second
	// outcomeRetryDelay follows a check that lacks an answer. It also ends the retries of each call.
	outcomeRetryDelay = time.Second

	// maxSweepVisitCount and maxSweepCallCount bound the transactions that one sweep looks at, and asks for.
	maxSweepVisitCount = 16384
	maxSweepCallCount  = 64
	// maxOpenCheckCount bounds the calls and markers in flight.
	maxOpenCheckCount = 128
)

// outcomeChecks is the node's side of the periodic checks.
type outcomeChecks struct {
	watched  []*group.Group // the led groups that may have an open transaction
	due      []*group.Group // those whose check has started, oldest first
	outcomes map[replica.Transaction]sharedOutcome

	visitCount, callCount int // in this sweep
	openCount             int
	isScheduled           bool
}

type sharedOutcome struct {
	result  outcomeReply
	isKnown bool // false during the call, and after its failure
	expiry  time.Duration
}

// groupCheck is the check of one group.
type groupCheck struct {
	isWatched, isDue bool
	term             uint64
	nextTime         time.Duration
	nextProducerID   int64 // at which the check continues
	needsRetry       bool
}

// WatchGroup is called periodically for each led group.
func (s *Service) WatchGroup(g *group.Group) {
	if check := &getState(g).check; !check.isWatched && hasOpenTransactions(g) {
		check.isWatched, s.checks.watched = true, append(s.checks.watched, g)
	}
}

func hasOpenTransactions(g *group.Group) bool {
	return !g.IsClosed && g.GetLeaderTerm() != 0 && len(g.ListProposedTransactions()) > 0
}

func (s *Service) checkWatchedGroups() {
	c, now := &s.checks, s.Now()
	maps.DeleteFunc(c.outcomes, func(_ replica.Transaction, shared sharedOutcome) bool { return now >= shared.expiry })
	c.watched = slices.DeleteFunc(c.watched, func(g *group.Group) bool {
		check := &getState(g).check
		if check.isWatched = hasOpenTransactions(g); check.isWatched && !check.isDue && (check.term != g.GetTerm() || now >= check.nextTime) {
			*check = groupCheck{isWatched: true, isDue: true, term: g.GetTerm()}
			c.due = append(c.due, g)
		}
		return !check.isWatched
	})
	c.visitCount, c.callCount = 0, 0
	s.checkDueGroups()
}

func (s *Service) checkDueGroups() {
	c := &s.checks
	for c.isScheduled = false; len(c.due) > 0 && s.continueGroupCheck(c.due[0]); {
		check := &getState(c.due[0]).check
		if check.isDue, check.nextTime = false, s.Now()+outcomeCheckInterval; check.needsRetry {
			check.nextTime = s.Now() + outcomeRetryDelay
		}
		c.due[0], c.due = nil, c.due[1:]
	}
}

// continueGroupCheck returns false if a limit has interrupted the check of g.
func (s *Service) continueGroupCheck(g *group.Group) (isFinished bool) {
	c, check := &s.checks, &getState(g).check
	for ; hasOpenTransactions(g); c.visitCount++ {
		open := g.ListProposedTransactions() // A marker changes the list.
		index, _ := slices.BinarySearchFunc(open, check.nextProducerID, compareProducerID)
		if index == len(open) {
			break
		}
		transaction := open[index].Transaction
		shared, isShared := c.outcomes[transaction]
		if transaction.ID == "" {
			shared, isShared = sharedOutcome{result: outcomeReply{outcome: outcomeAbort}, isKnown: true}, true
		}
		switch {
		case c.visitCount >= maxSweepVisitCount || c.openCount >= maxOpenCheckCount || !isShared && c.callCount >= maxSweepCallCount:
			return false
		case !isShared:
			s.fetchSharedOutcome(g, transaction)
		case !shared.isKnown:
			check.needsRetry = true
		case shared.result.outcome != outcomeOngoing:
			s.applyOutcome(g, g.GetTerm(), transaction, shared.result, s.startOpenCheck(g))
		}
		check.nextProducerID = transaction.ProducerID + 1
	}
	return true
}

func compareProducerID(open replica.OpenTransaction, producerID int64) int {
	return cmp.Compare(open.ProducerID, producerID)
}

// fetchSharedOutcome asks for the outcome of transaction, and applies it to g. Any result but outcomeOngoing is final, so
// another group may apply it later.
func (s *Service) fetchSharedOutcome(g *group.Group, transaction replica.Transaction) {
	c, term, deadline, finish := &s.checks, g.GetTerm(), s.Now()+outcomeRetryDelay, s.startOpenCheck(g)
	if c.callCount++; c.outcomes == nil {
		c.outcomes = map[replica.Transaction]sharedOutcome{}
	}
	c.outcomes[transaction] = sharedOutcome{expiry: deadline + callTimeout}
	s.fetchOutcome(transaction, nil, func() bool { return s.Now() >= deadline }, func(result outcomeReply, err error) {
		if err != nil {
			c.outcomes[transaction] = sharedOutcome{expiry: s.Now() + outcomeRetryDelay}
			finish(err)
			return
		}
		c.outcomes[transaction] = sharedOutcome{result: result, isKnown: true, expiry: s.Now() + outcomeCheckInterval}
		s.applyOutcome(g, term, transaction, result, finish)
	})
}

// startOpenCheck counts a call or marker for g until finish is called.
func (s *Service) startOpenCheck(g *group.Group) (finish func(error)) {
	c := &s.checks
	c.openCount++
	return func(err error) {
		if check := &getState(g).check; err != nil {
			check.needsRetry, check.nextTime = true, min(check.nextTime, s.Now()+outcomeRetryDelay)
		}
		if c.openCount--; len(c.due) > 0 && !c.isScheduled {
			c.isScheduled = true
			s.Loop.Post(s.checkDueGroups)
		}
	}
}
