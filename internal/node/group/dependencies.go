package group

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/wire"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	WAL       WAL
	Peers     Peers
	Rounds    Rounds
	Routes    Routes
	Producers Producers
	Health    Health
	Metadata  Metadata
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	RecordWriter
	GetErasurePosition() int64
	GetOpenPin() walwriter.Pin
	GetOpenSequence() uint64
	GetPosition() int64
	GetSyncedSequence() uint64
	GetTargetBytes() int64
	MergePart(part *walwriter.Part)
	OpenPart(part *walwriter.Part)
}

// RecordWriter is implemented by walwriter.Writer and walwriter.Part.
type RecordWriter interface {
	AddBaseBytes(byteCount int64)
	AddOmittedBytes(byteCount int)
	AddStalledBytes(byteCount int64)
	AddSyncWaiter(waiter walwriter.SyncWaiter)
	BeginRecord(kind byte, id uint64) *wire.Writer
	EndRecord(isLazy bool) (size int)
}

// Peers is implemented by peers.Table.
type Peers interface {
	MessageSender
	ClearSharedGroups()
	GetAppendTime() time.Time
	GetTimeBounds() peers.TimeBounds
	MarkSharedGroup(id ids.Node)
	MergeShardOutbox(outbox *peers.ShardOutbox)
	OpenShardOutbox(outbox *peers.ShardOutbox)
}

// MessageSender is implemented by peers.Table and peers.ShardOutbox.
type MessageSender interface {
	EnsurePeer(id ids.Node) *peers.Peer
	SendRaftMessage(id ids.Group, to ids.Node, message *raft.Message)
}

// Rounds is implemented by rounds.Tracker.
type Rounds interface {
	AdvanceEpoch()
	GetEpoch() uint64
}

// Routes is implemented by routing.Table.
type Routes interface {
	HasLiveRemoteLeader(id ids.Group) bool
}

// Producers is implemented by producers.Manager.
type Producers interface {
	ReserveTableMemory(g *Group, byteCount int) error
}

// Health is implemented by health.Monitor.
type Health interface {
	GetElectionPriority() raft.ElectionPriority
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
	GetCatalogVersion() replica.Version
	MayPrecedeRecovery() bool
}
