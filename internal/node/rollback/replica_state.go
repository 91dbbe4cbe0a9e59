package rollback

import (
	"pacelog/internal/node/group"
)

// replicaState says what a replica may do, given that its disk may have lost writes. Each process starts every
// replica in stateUnverified.
type replicaState uint8

const (
	// stateUnverified neither votes, nor handles consensus messages, nor answers reads.
	stateUnverified replicaState = iota
	// statePolled is as stateUnverified, but all awaited voters have reported their logs, which set the vote floor.
	statePolled
	// stateFloored handles messages and answers reads. It votes for no log below its floor, and does not campaign.
	stateFloored
	// stateActive has no restriction.
	stateActive
	// stateDiverged is as stateUnverified, for the rest of the process: another replica has committed other entries.
	stateDiverged

	stateCount
)

type replicaEvent uint8

const (
	majorityConfirmed replicaEvent = iota // the directory is no copy, and a majority has confirmed this boot
	copyConfirmed                         // the directory is a copy, and all voters have confirmed this boot
	votersAnswered                        // all awaited voters have answered one poll
	floorReached                          // the log reaches the vote floor, or there is none
	forkFound

	eventCount
)

// transitions gives the next state. Its columns are majorityConfirmed, copyConfirmed, votersAnswered, floorReached
// and forkFound. A copy is polled before it handles a message, because it must first give up the votes that its
// original may have cast.
var transitions = [stateCount][eventCount]replicaState{
	stateUnverified: {stateFloored, stateUnverified, statePolled, stateUnverified, stateDiverged},
	statePolled:     {stateFloored, stateFloored, statePolled, statePolled, stateDiverged},
	stateFloored:    {stateFloored, stateFloored, stateFloored, stateActive, stateDiverged},
	stateActive:     {stateActive, stateActive, stateActive, stateActive, stateDiverged},
	stateDiverged:   {stateDiverged, stateDiverged, stateDiverged, stateDiverged, stateDiverged},
}

// getReplicaState includes floorReached, which consensus detects without telling its host.
func (d *Detector) getReplicaState(g *group.Group) replicaState {
	state := getState(g)
	if g.HasVoteFloor() {
		return state.verification
	}
	return transitions[state.verification][floorReached]
}

func (d *Detector) applyEvent(g *group.Group, event replicaEvent) {
	getState(g).verification = transitions[d.getReplicaState(g)][event]
}

// IsVerified reports whether the replica may handle consensus messages and answer reads.
func (d *Detector) IsVerified(g *group.Group) bool {
	state := getState(g)
	return !state.isSuspended && (state.verification == stateFloored || state.verification == stateActive)
}

func (d *Detector) IsDiverged(g *group.Group) bool { return getState(g).verification == stateDiverged }

// AdvanceVerification applies the confirmations that have arrived, and returns IsVerified.
func (d *Detector) AdvanceVerification(g *group.Group) bool {
	if d.IsVerified(g) {
		return true
	}
	state := getState(g)
	switch state.isSuspended = d.awaitsCatalog(g); {
	case d.IsVerified(g):
	case d.IsDiverged(g) || state.isSuspended || !d.isBootConfirmed(g):
		return false
	case d.marker.isCopy:
		d.applyEvent(g, copyConfirmed)
	default:
		d.applyEvent(g, majorityConfirmed)
	}
	return d.IsVerified(g)
}

// RestrictNewReplica gives a replica that a copied directory creates a vote floor: the original may have created it
// too. A restored device snapshot is not known to be a copy, so after any restart the same holds for a replica that
// starts from a checkpoint: it may have moved here before, and a deposed leader may have sent the checkpoint.
func (d *Detector) RestrictNewReplica(g *group.Group) {
	isFromCheckpoint := g.GetCommitIndex() > 0 && len(g.GetMembership().Members) > 1
	if d.marker.isCopy || isFromCheckpoint && d.Directory.GetBoot().Number > 1 {
		g.SuspendVoting()
	}
}

// IsUnconfirmedCopy reports that the replica is in a copied directory, and may still lack what the original wrote.
func (d *Detector) IsUnconfirmedCopy(g *group.Group) bool {
	return d.marker.isCopy && d.getReplicaState(g) != stateActive
}
