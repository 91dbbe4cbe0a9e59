package recovery

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/producers"
	"pacelog/internal/node/rollback"
	"pacelog/internal/node/routing"
	"pacelog/internal/node/rpc"
	"pacelog/internal/node/status"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	Deferral  Deferral
	FS        vfs.FS
	Directory Directory
	WAL       WAL
	Calls     Calls
	Groups    Groups
	Routes    Routes
	Rollback  Rollback
	Stores    Stores
	Producers Producers
	Access    Access
	Metadata  Metadata
	Replicas  Replicas
	Status    Status
	Reuse     Reuse
	Peers     Peers
	Events    Events
}

// Peers is implemented by peers.Table.
type Peers interface {
	EnsurePeer(id ids.Node) *peers.Peer
	GetMaxClusterVersions() map[ids.Node]version.Cluster
	RaiseClusterVersion(target version.Cluster)
}

// Events is implemented by the node.
type Events interface {
	FenceIncarnation(lineage datadir.Lineage, cause string)
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	ReadIdentity(directory string) (datadir.Identity, error)
	GetClusterVersion() version.Cluster
	GetCurrentDirectory() string
	GetIdentity() datadir.Identity
	GetIncarnation() ids.Incarnation
	GetIncarnationDirectory(incarnation ids.Incarnation) string
	GetStoresDirectory() string
	IsUpdatingIdentity() bool
	ListFenced() ([]datadir.FencedDirectory, error)
	ListQuarantined(current datadir.Identity) (quarantined []string, err error)
	ListStores(directory string) ([]string, error)
	StorePreparedRecovery(id string, done func(error))
	StoreRecovery(recovery datadir.Recovery, done func(error))
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	AfterSync(callback func())
}

// Calls is implemented by rpc.Endpoint.
type Calls interface {
	RegisterHandler(method string, handler rpc.Handler)
	StartCall(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration,
		done func(rpc.Result))
}

// Groups is implemented by group.Table.
type Groups interface {
	DecodeGroup(base walwriter.Record) (*group.Group, error)
	FindGroup(id ids.Group) *group.Group
	ListGroups() []*group.Group
	NewGroup(id ids.Group, storeID uint64, build func(replica.Host) (*replica.Replica, error)) (*group.Group, error)
}

// Routes is implemented by routing.Table.
type Routes interface {
	FindRoute(id ids.Group) *routing.Route
	GetGroupView(group ids.Group) controller.GroupView
}

// Rollback is implemented by rollback.Detector.
type Rollback interface {
	IsDiverged(g *group.Group) bool
	IsUnconfirmedCopy(g *group.Group) bool
	ListHiddenMembers(id ids.Group) []rollback.HiddenMember
	ObserveMembership(id ids.Group, membership *raft.Membership)
	StopReplica(g *group.Group)
}

// Stores is implemented by stores.Manager.
type Stores interface {
	DeferStoreOpen(g *group.Group)
	DeleteTree(directory string)
	GetStoreDirectory(g *group.Group) string
	HasOpenStore(g *group.Group) bool
	IsStoreInUse(g *group.Group) bool
	ListPendingDeletions() []string
	RefreshFromStore(g *group.Group)
	ResumeStoreOpen(g *group.Group)
	RunStoreJob(g *group.Group, class iosched.Class, estimatedBytes int, run func(*segment.Store) (vfs.Usage, error),
		done func(error))
	SwapStore(g *group.Group, store *segment.Store) (previous *segment.Store)
}

// Producers is implemented by producers.Manager.
type Producers interface {
	CollectProducers(g *group.Group, donors []producers.Donor, states []replica.SharedState, done func(error))
	RepairProducers(g *group.Group, donors []producers.Donor, done func(error))
	StartProducerStore(g *group.Group, directory string)
}

// Access is implemented by access.Verifier.
type Access interface {
	ConfirmLedGroups(payload []byte, condition func(*group.Group) bool, reply func([]byte))
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
	IsCatalogCurrent() bool
	IsCatalogCaughtUp() bool
	RecordRecovery(command *controller.RecordRecovery, timeout time.Duration, done func(error))
}

// Replicas is implemented by replicas.Driver.
type Replicas interface {
	AddGroup(g *group.Group)
	GetMinTerm(id ids.Group) uint64
	RemoveGroup(g *group.Group, deletesStore bool)
}

// Status is implemented by status.Reporter.
type Status interface {
	BuildReplicaReport(g *group.Group) status.ReplicaReport
}

// Deferral is implemented by deferral.Manager.
type Deferral interface {
	MayNeedQuarantinedWAL() bool
}

// Reuse is implemented by reuse.Service.
type Reuse interface {
	PostponeDeletion(directory string) bool
}
