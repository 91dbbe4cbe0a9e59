// Package rpc matches the calls between nodes with their handlers, replies and timeouts.
package rpc

import (
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/process"
)

// Endpoint is one node's side of all calls.
type Endpoint struct {
	*process.Context
	Dependencies

	handlers    map[string]PeerHandler
	pending     map[uint64]pendingCall
	lastID      uint64
	servedCount int
}

// Init must precede any other call.
func (e *Endpoint) Init(context *process.Context, dependencies Dependencies) {
	e.Context, e.Dependencies = context, dependencies
	e.handlers, e.pending = map[string]PeerHandler{}, map[uint64]pendingCall{}
	e.lastID = e.Random.Uint64() >> 1 // so that a reply to an earlier process matches no call
}

// peerState is this package's state for one peer.
type peerState struct {
	outboxCallIDs []uint64 // of the calls in the live outbox
}

var peerKey = attachment.Register[peerState](&peers.Registry)

func getPeerState(p *peers.Peer) *peerState { return peerKey.Get(p.Attachments) }
