package access

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
)

const absencePollInterval = 50 * time.Millisecond

// While a node is absent, its replica may be removed, or its topic deleted and created again. A linearizable read
// finds that out by itself. This file guards the reads that no majority confirms.

// isCurrentReplica reports whether a leader has addressed the replica since this process started. A leader addresses
// only members, and a topic's name is not reused while one of its groups can have a leader.
func (v *Verifier) isCurrentReplica(g *group.Group) bool {
	return (g.HasHadLeader() || v.isAwaitingRecovery(g)) && !v.mayHaveMissedDeletion(g)
}

// mayHaveMissedDeletion reports that the group has no leader, as after its deletion, while a metadata leader is
// running whose changes this node does not have.
func (v *Verifier) mayHaveMissedDeletion(g *group.Group) bool {
	hasLeader := func(id ids.Group) bool { return v.Indirect.GetClientGroupView(id).Leader != ids.NoNode }
	// The last announcement of a directly linked leader outlives its replica.
	isLedIndirectly := hasLeader(g.ID) && v.Routes.GetGroupView(g.ID).Leader == ids.NoNode
	return g.GetLeader() == ids.NoNode && !isLedIndirectly && hasLeader(ids.MetadataGroup) &&
		!v.Metadata.IsCatalogFresh()
}

// isAwaitingRecovery reports that too many voters have lost their disks for the group to have a leader again.
func (v *Verifier) isAwaitingRecovery(g *group.Group) bool {
	mayElect := g.GetMembership().HasQuorum(func(member raft.Member) bool {
		incarnation := v.Rollback.GetConfirmingIncarnation(v.Peers.EnsurePeer(member.Node))
		return incarnation == 0 || incarnation == member.Incarnation
	})
	hasWaited := v.Now()-v.GetStartTime() > peers.PeerConnectTimeout
	return !mayElect && hasWaited && v.Metadata.IsCatalogCurrent() && v.Routes.GetGroupView(g.ID).Leader == ids.NoNode
}

// absenceCheck brings the catalog up to date after the process was paused or isolated. Contact with a leader proves
// nothing then, because its messages may have waited in a socket.
type absenceCheck struct {
	isOpen      bool
	wasIsolated bool
	startTime   time.Duration
	// waitingReads are answered within about ConfirmationTimeout. The front ends bound their number.
	waitingReads []func()
}

func (v *Verifier) TickAbsence(lateness time.Duration) {
	isIsolated := v.Routes.IsIsolated()
	if lateness > peers.SilenceTimeout || (v.absence.wasIsolated && !isIsolated) {
		v.startAbsenceCheck()
	}
	v.absence.wasIsolated = isIsolated
}

func (v *Verifier) startAbsenceCheck() {
	if check := &v.absence; check.startTime != v.Now() {
		check.isOpen, check.startTime = true, v.Now()
		v.pollAbsenceCheck(v.Now())
	}
}

// pollAbsenceCheck gives up if the metadata group does not answer, because local reads need no leader.
func (v *Verifier) pollAbsenceCheck(startTime time.Duration) {
	v.Metadata.ConfirmCatalog(func(isConfirmed, isBehind bool) {
		check, isExpired := &v.absence, v.Now()-startTime >= ConfirmationTimeout
		isLatest := startTime == check.startTime
		if isLatest && (isConfirmed || (isExpired && !isBehind)) {
			check.isOpen = false
		}
		if !check.isOpen || isExpired {
			v.ReleaseWaitingReads()
		}
		// A superseded check runs until its timeout, so that repeated pauses cannot delay a read without bound.
		if check.isOpen && (isLatest || !isExpired) && !v.IsStopped() {
			v.Loop.After(absencePollInterval, func() { v.pollAbsenceCheck(startTime) })
		}
	})
}

func (v *Verifier) ReleaseWaitingReads() {
	reads := v.absence.waitingReads
	v.absence.waitingReads = nil
	for _, answerRead := range reads {
		answerRead()
	}
}

// confirmCurrentReplica calls done once g may answer without a majority.
func (v *Verifier) confirmCurrentReplica(g *group.Group, done func(*group.Group, error)) {
	if !v.absence.isOpen {
		v.TickAbsence(v.GetTickLateness()) // a request can precede the first tick after a pause
	}
	answerRead := func() {
		if v.absence.isOpen || g.IsClosed || !v.Rollback.IsVerified(g) || !v.isCurrentReplica(g) {
			done(nil, nodeerr.ErrUnavailable)
		} else {
			done(g, nil)
		}
	}
	if v.absence.isOpen {
		v.absence.waitingReads = append(v.absence.waitingReads, answerRead)
	} else {
		answerRead()
	}
}
