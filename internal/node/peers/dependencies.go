package peers

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/process"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	CatchUp   CatchUp
	Network   Network
	Directory Directory
	WAL       WAL
	Disk      Disk
	Rollback  Rollback
	Producers Producers
	Health    Health
	Metadata  Metadata
	Routes    Routes
	Events    Events
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	ObserveRoundTrip(peer ids.Node, roundTrip time.Duration)
}

// Network is implemented by transport.Network.
type Network interface {
	IsRefusingDials(peer ids.Node) bool
	GetMismatch(peer ids.Node) error
	GetSeedNode(address string) ids.Node
	Send(peer ids.Node, lane transport.Lane, parts ...[]byte) bool
	SendShared(peer ids.Node, lane transport.Lane, header []byte, body *wire.Writer) bool
	SetCluster(cluster transport.Cluster)
	SetKeepaliveMode(peer ids.Node, mode transport.KeepaliveMode)
	SetPeerAddress(peer ids.Node, address string)
	Start(handler transport.Handler, seeds []string)
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	DescribeSelf() controller.Node
	GetBoot() datadir.Boot
	GetCluster() ids.Cluster
	GetClusterVersion() version.Cluster
	GetExpectedCluster() ids.Cluster
	GetIdentity() datadir.Identity
	IsForeignCluster(cluster ids.Cluster) bool
	StoreClusterVersion(target version.Cluster, done func(error))
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	GetSyncedSequence() uint64
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	IsFull() bool
}

// Rollback is implemented by rollback.Detector.
type Rollback interface {
	CheckBoot(p *Peer, incarnation ids.Incarnation, boots []datadir.Boot) bool
	GetContradictedBootID(p *Peer) uint64
	GetKnownAddress(p *Peer) string
	GetKnownIncarnation(p *Peer) ids.Incarnation
	EncodeRequirement(p *Peer) []byte
	ApplyRequirement(encoded []byte)
	IsAnnouncingRequirement(p *Peer) bool
	GetKnownMount(p *Peer) process.Mount
	IsEarlierDisk(p *Peer, incarnation ids.Incarnation, boots []datadir.Boot) bool
	IsVerifyingBoot(p *Peer) bool
	ListBootsFor(p *Peer) []datadir.Boot
	ObserveSequence(p *Peer, sequence uint64)
	RecordConfirmation(p *Peer)
	RecordMount(p *Peer, mount process.Mount)
	VerifyBoot(p *Peer, boots []datadir.Boot, isCopy bool)
	WasCopy() bool
}

// Producers is implemented by producers.Manager.
type Producers interface {
	IsProducerMemoryFull() bool
}

// Health is implemented by health.Monitor.
type Health interface {
	CanSaveAsFollower() bool
	GetHealth() leadership.Health
	GetTimeoutExtension() time.Duration
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
	JoinCluster(joined datadir.Bootstrap, clusterVersion version.Cluster)
	MayShareBootstrap(p *Peer) bool
}

// Routes is implemented by routing.Table.
type Routes interface {
	GetAnnouncementDigest() uint64
	HandleAnnouncementDigest(p *Peer, digest uint64)
}

// Events is implemented by the node, which passes each event to the components that act on it.
type Events interface {
	HandleControlConnect(p *Peer)
	HandleLaterLineage(peer ids.Node, lineage datadir.Lineage)
	HandleLiveFrameEnd(p *Peer, isSent bool)
	HandleLivenessChange(p *Peer)
	HandlePeerMessage(p *Peer, lane transport.Lane, kind byte, r *wire.Reader)
	HandlePeerRestart(p *Peer)
	RefuseStart(err error)
	ResetIncarnation(cause string)
}
