package producers

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	FS        vfs.FS
	Scheduler Scheduler
	CatchUp   CatchUp
	Directory Directory
	WAL       WAL
	Disk      Disk
	Peers     Peers
	Calls     Calls
	Groups    Groups
	Rollback  Rollback
	Stores    Stores
	Metadata  Metadata
}

// Scheduler is implemented by iosched.Scheduler.
type Scheduler interface {
	GetWindowBytes(class iosched.Class) int64
	StartForegroundJob(job iosched.Job)
	SubmitJob(job iosched.Job)
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	RequestReceiveWindow(byteCount int64, send func(release func()))
	SendExternalReceipt(source ids.Node, group ids.Group)
	ReleaseExternalReply(peer ids.Node, group ids.Group)
	QueueExternalReply(peer ids.Node, group ids.Group, payload []byte, deadline time.Duration, send func([]byte))
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetIdentity() datadir.Identity
	GetIncarnationDirectory(incarnation ids.Incarnation) string
	ListQuarantined(current datadir.Identity) (quarantined []string, err error)
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	AfterSync(callback func())
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	HasBackfillSpace(isSnapshot bool) bool
}

// Peers is implemented by peers.Table.
type Peers interface {
	FindPeer(id ids.Node) *peers.Peer
	GetPublishedTimeBounds() peers.TimeBounds
	ListActivePeers() []*peers.Peer
	ListPeers() []*peers.Peer
}

// Calls is implemented by rpc.Endpoint.
type Calls interface {
	RegisterPeerHandler(method string, handler rpc.PeerHandler)
	StartCall(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration,
		done func(rpc.Result))
}

// Groups is implemented by group.Table.
type Groups interface {
	FindGroup(id ids.Group) *group.Group
	GetIdleTotals() group.IdleTotals
	ListActiveGroups() []*group.Group
	ListGroups() []*group.Group
}

// Rollback is implemented by rollback.Detector.
type Rollback interface {
	IsVerified(g *group.Group) bool
}

// Stores is implemented by stores.Manager.
type Stores interface {
	AcquireStore(g *group.Group) *segment.Store
	GetStoreDirectory(g *group.Group) string
	HasOpenStore(g *group.Group) bool
	IsStoreInUse(g *group.Group) bool
	NoteStoreError(g *group.Group, operation string, err error)
	ReleaseStore(g *group.Group)
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
}
