// Package access decides whether a replica may answer a request at a given consistency.
package access

import (
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
)

// Verifier holds the requests that wait for a read round or for a current catalog.
type Verifier struct {
	*process.Context
	Dependencies

	waiting []*group.Group // with confirmations
	spare   []*group.Group // the other buffer of waiting
	absence absenceCheck

	// probingReads wait for a round trip to their leader, for at most rounds.LivenessTimeout.
	probingReads map[uint64]func(error)
	probeCount   uint64
}

// Init must precede any other call.
func (v *Verifier) Init(context *process.Context, dependencies Dependencies) {
	v.Context, v.Dependencies = context, dependencies
	v.probingReads = map[uint64]func(error){}
}

// groupState is this package's state for one replica.
type groupState struct {
	confirmations []confirmation
	isConfirming  bool // listed in the node's read rounds
	// awaitedRound is that of the first confirmation, once none needs a check before a reply, or 0.
	awaitedRound uint64
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }
