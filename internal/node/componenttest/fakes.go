package componenttest

import (
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// Peers records what a component sends. A method that it does not override panics.
type Peers struct {
	*peers.Table
	Outbox       wire.Writer // of all peers and lanes
	RaftMessages []raft.Message

	nodes []*peers.Peer // from node 1
}

// EnsurePeer takes an ID from 1 to 3.
func (p *Peers) EnsurePeer(id ids.Node) *peers.Peer { return p.nodes[id-1] }

// FindPeer is EnsurePeer.
func (p *Peers) FindPeer(id ids.Node) *peers.Peer { return p.EnsurePeer(id) }

// ListPeers returns nodes 2 and 3.
func (p *Peers) ListPeers() []*peers.Peer { return p.nodes[1:] }

// ListActivePeers is ListPeers.
func (p *Peers) ListActivePeers() []*peers.Peer { return p.ListPeers() }

// ListSharingPeers returns those of ListPeers with SharesGroup.
func (p *Peers) ListSharingPeers() []*peers.Peer {
	return slices.DeleteFunc(slices.Clone(p.ListPeers()), func(peer *peers.Peer) bool { return !peer.SharesGroup })
}

// OpenOutbox returns Outbox.
func (p *Peers) OpenOutbox(*peers.Peer, transport.Lane) *wire.Writer { return &p.Outbox }

// TakeMessage empties Outbox, and returns its content after the first message's kind.
func (p *Peers) TakeMessage() *wire.Reader {
	body := &wire.Reader{Buffer: p.Outbox.Buffer[1:]}
	p.Outbox.Buffer = nil
	return body
}

// SendRaftMessage adds to RaftMessages.
func (p *Peers) SendRaftMessage(_ ids.Group, _ ids.Node, message *raft.Message) {
	p.RaftMessages = append(p.RaftMessages, *message)
}

func (p *Peers) GetAppendTime() time.Time { return p.GetTimeBounds().Latest }

// GetTimeBounds returns a constant time.
func (p *Peers) GetTimeBounds() peers.TimeBounds {
	return peers.TimeBounds{Earliest: looptest.WallOrigin, Latest: looptest.WallOrigin}
}

// groupHost is the other dependencies of group.Table. Its WAL discards the records.
type groupHost struct {
	walwriter.Writer
	syncedSequence uint64
}

func (h *groupHost) GetOpenSequence() uint64   { return h.syncedSequence + 1 }
func (h *groupHost) GetSyncedSequence() uint64 { return h.syncedSequence }
func (h *groupHost) GetOpenPin() walwriter.Pin { return walwriter.Pin{Sequence: h.GetOpenSequence()} }

func (*groupHost) AddSyncWaiter(walwriter.SyncWaiter)         {}
func (*groupHost) BeginRecord(byte, uint64) *wire.Writer      { return &wire.Writer{} }
func (*groupHost) EndRecord(bool) int                         { return 0 }
func (*groupHost) AdvanceEpoch()                              {}
func (*groupHost) HasLiveRemoteLeader(ids.Group) bool         { return false }
func (*groupHost) GetEpoch() uint64                           { return 1 }
func (*groupHost) GetQuiescenceKey() uint64                   { return 0 }
func (*groupHost) ReserveTableMemory(*group.Group, int) error { return nil }
func (*groupHost) GetElectionPriority() raft.ElectionPriority { return raft.NormalPriority }
func (*groupHost) GetCatalog() *controller.Catalog            { return controller.NewCatalog() }
func (*groupHost) MayPrecedeRecovery() bool                   { return false }
func (*groupHost) GetCatalogVersion() replica.Version         { return replica.Version{} }
