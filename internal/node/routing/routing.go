// Package routing knows the leader and members of every group. Leaders tell each node directly, so it works while the
// metadata group is down.
package routing

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/process"
)

// Table holds the latest announcement of each group.
type Table struct {
	*process.Context
	Dependencies

	entries  map[ids.Group]*Route
	changed  []ids.Group // announced at the end of the batch
	topology topology

	byAnnouncer     map[ids.Node]routeSet
	repetitionQueue []*peers.Peer // those with needsAnnouncements
	ownDigest       uint64
	ownDigestTime   time.Duration // the heartbeats of one batch of tasks share ownDigest
}

// Init must precede any other call.
func (t *Table) Init(context *process.Context, dependencies Dependencies) {
	t.Context, t.Dependencies = context, dependencies
	t.entries = map[ids.Group]*Route{}
	t.byAnnouncer = map[ids.Node]routeSet{}
	t.topology.initialize()
}

// peerState is this package's state for one peer.
type peerState struct {
	needsAnnouncements bool
}

var peerKey = attachment.Register[peerState](&peers.Registry)

func getPeerState(p *peers.Peer) *peerState { return peerKey.Get(p.Attachments) }
