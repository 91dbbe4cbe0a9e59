// Package transport carries frames between nodes.
package transport

import (
	"pacelog/internal/ids"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// Lane is a traffic class with its own connection, so that one cannot queue behind another.
type Lane uint8

// The lanes.
const (
	Control Lane = iota // heartbeats, votes, leader announcements
	Live                // replication of the tail
	Bulk                // backfill and large calls
	LaneCount
)

// MaxFrameBytes is the largest payload.
const MaxFrameBytes = 64 << 20

// Cluster is what two nodes must agree on.
type Cluster struct {
	ID      ids.Cluster
	Version version.Cluster
}

// Handler receives a network's events, on the loop. Events of different lanes have no defined order.
type Handler interface {
	// HandleConnect reports that a lane to peer became usable. Frames sent before may have been lost.
	HandleConnect(peer ids.Node, lane Lane)
	// HandleFrame delivers a payload, which the handler may keep.
	HandleFrame(peer ids.Node, lane Lane, payload []byte)
	// HandleRefusal reports that peer's connection was closed and a new one has failed: its process is gone.
	// Until the first connection, it reports every refused dial.
	HandleRefusal(peer ids.Node)
}

// Network connects one node to its peers. Its methods are called on the loop and never block. A frame
// arrives intact or not at all.
type Network interface {
	// CheckPeerVersions returns an error if a node at one of addresses runs a release beside which this build cannot
	// run. Unlike the other methods, it precedes the loop's start, and blocks.
	CheckPeerVersions(addresses []string) error
	// Start begins to accept and dial. Seeds are peer addresses whose node IDs are not known yet.
	Start(handler Handler, seeds []string)
	// SetCluster makes the network refuse peers of any other cluster, and builds that lack its version. Peers with
	// cluster ID 0 are accepted.
	SetCluster(cluster Cluster)
	// GetMismatch returns why the process at peer's address is refused, if its cluster or version is the cause.
	GetMismatch(peer ids.Node) error
	// MayBeReachable reports that peer is connected, or is being dialed and no dial to it has failed yet.
	MayBeReachable(peer ids.Node) bool
	// IsRefusingDials reports that peer is not connected, and that its host has refused the latest dial. Unlike
	// HandleRefusal, it takes no timeout for a refusal.
	IsRefusingDials(peer ids.Node) bool
	// SetPeerAddress makes the network keep peer connected, or stop if address is empty. Seeds and nodes
	// that dial in are kept connected without this call.
	SetPeerAddress(peer ids.Node, address string)
	// SetKeepaliveMode applies to the current and all later connections of peer.
	SetKeepaliveMode(peer ids.Node, mode KeepaliveMode)
	// GetSeedNode returns the node that answered at a seed address, which may be this node, or ids.NoNode.
	GetSeedNode(address string) ids.Node
	// Send copies the concatenation of parts into the lane's bounded queue as one frame. It drops the
	// frame and returns false if the queue is full or the lane is down.
	Send(peer ids.Node, lane Lane, parts ...[]byte) bool
	// SendShared is Send of header and body. It does not copy the values that body shares.
	SendShared(peer ids.Node, lane Lane, header []byte, body *wire.Writer) bool
}
