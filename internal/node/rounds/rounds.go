// Package rounds exchanges read rounds with peers: the node's side of the protocol in raft/reads.go.
package rounds

import (
	"pacelog/internal/node/peers"
	"pacelog/internal/node/process"
	"time"
)

// Tracker numbers the rounds, and records the replies in each raft.Link.
type Tracker struct {
	*process.Context
	Dependencies

	startedRound      uint64
	answeredRound     uint64 // the highest that any peer has answered
	isNeeded          bool
	hasProgress       bool
	epoch             uint64 // starts at a random value in each process
	nextLivenessRound time.Duration
	lastDelayTick     time.Duration
	livenessPeers     []*peers.Peer // of the requested round
	livenessChecks    []livenessCheck
}

// Init must precede any other call.
func (t *Tracker) Init(context *process.Context, dependencies Dependencies) {
	t.Context, t.Dependencies = context, dependencies
	t.epoch = t.Random.Uint64()>>1 | 1
}

func (t *Tracker) GetEpoch() uint64 { return t.epoch }

func (t *Tracker) GetStartedRound() uint64 { return t.startedRound }

func (t *Tracker) GetAnsweredRound() uint64 { return t.answeredRound }
