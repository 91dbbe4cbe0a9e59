package node

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

// While a node is absent, its replica may be removed, or its topic deleted and created again. A linearizable read
// finds that out by itself. This file guards the reads that no majority confirms.

// isCurrentReplica reports whether a leader has addressed the replica since this process started. A leader addresses
// only members, and a topic's name is not reused while one of its groups can have a leader.
func (g *group) isCurrentReplica() bool { return g.HasHadLeader() || g.isAwaitingRecovery() }

// isAwaitingRecovery reports that too many voters have lost their disks for the group to have a leader again.
func (g *group) isAwaitingRecovery() bool {
	n := g.node
	mayElect := g.GetMembership().HasQuorum(func(member raft.Member) bool {
		incarnation := n.getPeer(member.Node).confirmingIncarnation
		return incarnation == 0 || incarnation == member.Incarnation
	})
	hasWaited := n.now()-n.startTime > peerConnectTimeout
	return !mayElect && hasWaited && n.IsCatalogCurrent() && n.GetGroupView(g.id).Leader == ids.NoNode
}

// absenceCheck brings the catalog up to date after the process was paused or isolated. Contact with a leader proves
// nothing then, because its messages may have waited in a socket.
type absenceCheck struct {
	isOpen      bool
	wasIsolated bool
	startTime   time.Duration
	// waitingReads are answered within about confirmationTimeout. The front ends bound their number.
	waitingReads []func()
}

func (n *Node) tickAbsence(lateness time.Duration) {
	isIsolated := n.IsIsolated()
	if lateness > silenceTimeout || n.absence.wasIsolated && !isIsolated {
		n.startAbsenceCheck()
	}
	n.absence.wasIsolated = isIsolated
}

func (n *Node) startAbsenceCheck() {
	if check := &n.absence; check.startTime != n.now() {
		check.isOpen, check.startTime = true, n.now()
		n.pollAbsenceCheck(n.now())
	}
}

// pollAbsenceCheck gives up if the metadata group does not answer, because local reads need no leader.
func (n *Node) pollAbsenceCheck(startTime time.Duration) {
	n.ConfirmTopics(nil, false, func(result TopicConfirmation) {
		check, isExpired := &n.absence, n.now()-startTime >= confirmationTimeout
		isLatest := startTime == check.startTime
		if isLatest && (result.IsCatalogConfirmed || isExpired && !result.IsCatalogBehind) {
			check.isOpen = false
		}
		if !check.isOpen || isExpired {
			check.releaseReads()
		}
		// A superseded check runs until its timeout, so that repeated pauses cannot delay a read without bound.
		if check.isOpen && (isLatest || !isExpired) && !n.isStopped {
			n.loop.After(catalogRetryDelay, func() { n.pollAbsenceCheck(startTime) })
		}
	})
}

func (c *absenceCheck) releaseReads() {
	reads := c.waitingReads
	c.waitingReads = nil
	for _, answerRead := range reads {
		answerRead()
	}
}

// confirmCurrentReplica calls done once g may answer without a majority.
func (g *group) confirmCurrentReplica(done func(*group, error)) {
	n := g.node
	if !n.absence.isOpen {
		n.tickAbsence(n.now() - n.tickDeadline) // a request can precede the first tick after a pause
	}
	answerRead := func() {
		if n.absence.isOpen || g.isClosed || !g.isConfirmed || !g.isCurrentReplica() {
			done(nil, ErrUnavailable)
		} else {
			done(g, nil)
		}
	}
	if n.absence.isOpen {
		n.absence.waitingReads = append(n.absence.waitingReads, answerRead)
	} else {
		answerRead()
	}
}
