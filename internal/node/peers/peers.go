// Package peers owns the frames between nodes, their heartbeats and liveness, and the cluster's clock. Only it sends to
// the network.
package peers

import (
	"sync"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/process"
	"pacelog/internal/wire"
)

// Table holds every node that this one knows of. It is the network's transport.Handler.
type Table struct {
	*process.Context
	Dependencies

	isRaising          bool
	raiseDeadline      time.Duration // for storing a cluster version; 0 if none is pending
	deferredFrames     []deferredFrame
	deferredFrameBytes int
	clusterClock       clusterClock
	divergenceExpiry   time.Duration // see HasDivergedPeer
	lineageLength      int           // see RepeatHandshakes

	livePeerCount int
	activePeers   []*Peer // visited in every tick, and the others once per SlowHeartbeatInterval
	sharingPeers  []*Peer
	successor     *Peer
	lastFullVisit time.Duration
	suspects      []*Peer // for the next report
	lastReport    time.Duration
	// sparseExpiry is the time until which other nodes may depend on reports, because heartbeats are sparse.
	sparseExpiry time.Duration

	peers            map[ids.Node]*Peer
	peerList         []*Peer
	reservedPeers    sync.Map // by ids.Node, the *Peer that an unmerged ShardOutbox has created
	sendQueue        []*Peer
	minRoundTrip     time.Duration // see TakeMinRoundTrip
	networkStartTime time.Duration // 0 until this boot is durable
	frameHeader      wire.Writer
	frameParts       [][]byte
}

// Init must precede any other call.
func (t *Table) Init(context *process.Context, dependencies Dependencies) {
	t.Context, t.Dependencies = context, dependencies
	t.peers = map[ids.Node]*Peer{}
}

// GetNetworkStartTime returns 0 until this boot is durable.
func (t *Table) GetNetworkStartTime() time.Duration { return t.networkStartTime }

// ListPeers returns the other nodes in a deterministic order. The caller does not modify the slice.
func (t *Table) ListPeers() []*Peer { return t.peerList }
