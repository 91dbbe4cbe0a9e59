package replicas

import (
	"pacelog/internal/catchup"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/compactor"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/leaders"
	"pacelog/internal/node/rollback"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// Dependencies is everything outside this package that it may call.
type Dependencies struct {
	CatchUp   CatchUp
	FS        vfs.FS
	Scheduler Scheduler
	Directory Directory
	WAL       WAL
	Disk      Disk
	Peers     Peers
	Batching  Batching
	Groups    Groups
	Routes    Routes
	Rollback  Rollback
	Stores    Stores
	Flusher   Flusher
	Compactor Compactor
	Health    Health
	Access    Access
	Admission Admission
	Appends   Appends
	Reads     Reads
	Retention Retention
	Leaders   Leaders
	Metadata  Metadata
	Recovery  Recovery
}

// Recovery is implemented by recovery.Service.
type Recovery interface {
	RemoveExcluded(g *group.Group, membership *raft.Membership) (isRemoved bool)
}

// CatchUp is implemented by catchup.Engine.
type CatchUp interface {
	AddGroup(group ids.Group)
	GetProgress(group ids.Group) *catchup.Progress
}

// Scheduler is implemented by iosched.Scheduler.
type Scheduler interface {
	SetPressure(class iosched.Class, pressure float64)
}

// Directory is implemented by datadir.Directory.
type Directory interface {
	GetCluster() ids.Cluster
	GetClusterVersion() version.Cluster
	GetCurrentDirectory() string
	GetIdentity() datadir.Identity
	GetIncarnation() ids.Incarnation
}

// WAL is implemented by walwriter.Writer.
type WAL interface {
	AfterSync(callback func())
	BeginRecord(kind byte, id uint64) *wire.Writer
	CanSaveEntries() bool
	EndRecord(isLazy bool) (size int)
	GetNodePin() walwriter.Pin
	GetOpenSequence() uint64
	GetSyncedSequence() uint64
	GetPosition() int64
	GetPressure() float64
	GetTargetBytes() int64
	GetQueuedBytes() int
	GetWriteError() error
	IsNodeStateDue() bool
	MoveNodePin()
	ProbeIfIdle(hasLazyState bool)
	SampleRates()
	StartWriter(log *wal.Log, decoder *walwriter.Decoder, nodePin walwriter.Pin)
	SetRebaseBytes(byteCount int64)
	TickErasure()
	UpdateLimits(oldestPin walwriter.Pin, unsyncedBytes int64, isDiskFull bool)
}

// Disk is implemented by diskspace.Monitor.
type Disk interface {
	IsFull() bool
}

// Peers is implemented by peers.Table.
type Peers interface {
	SendRaftMessage(id ids.Group, to ids.Node, message *raft.Message)
}

// Batching is implemented by batching.Pacer.
type Batching interface {
	CountMessage(kind raft.MessageKind)
}

// Groups is implemented by group.Table.
type Groups interface {
	ShardGroups
	DecodeGroup(base walwriter.Record) (*group.Group, error)
	GetShard(id ids.Group) *group.Shard
	GetOldestIdlePin() walwriter.Pin
	ListActiveGroups() []*group.Group
	ListGroups() []*group.Group
	ListShards() []*group.Shard
	NewGroup(id ids.Group, storeID uint64, build func(replica.Host) (*replica.Replica, error)) (*group.Group, error)
	RegisterGroup(g *group.Group)
	RunShards(run func(*group.Shard)) []*group.Shard
	UnregisterAllGroups()
	UnregisterGroup(g *group.Group)
}

// Routes is implemented by routing.Table.
type Routes interface {
	UpdateAnnouncement(g *group.Group)
}

// Rollback is implemented by rollback.Detector.
type Rollback interface {
	ShardRollback
	AdvanceVerification(g *group.Group) bool
	HasUnsavedPositions() bool
	IsConfirmedBy(membership *raft.Membership) bool
	IsDiverged(g *group.Group) bool
	RestoreState(directory string, lastSequence uint64, replayed *rollback.Records) error
	RestrictNewReplica(g *group.Group)
	SaveState()
	StopDiverged(g *group.Group)
	StopReplica(g *group.Group)
}

// Stores is implemented by stores.Manager.
type Stores interface {
	CloseUnusedStore(g *group.Group)
	DeleteStore(g *group.Group)
	HasOpenStore(g *group.Group) bool
	OpenStore(g *group.Group)
	RefreshFromStore(g *group.Group)
	StartDeletion(g *group.Group)
}

// Flusher is implemented by flush.Flusher.
type Flusher interface {
	ShardFlusher
	EndSync(g *group.Group)
	GetFlushPressure() float64
	GetRebaseBytes() int64
	GetUnsyncedBytes() int64
	ResetFlushBacklog()
	ScheduleFlush(g *group.Group)
	SyncForMemory()
	TickDiskless(g *group.Group)
	TickFlush(g *group.Group)
}

// Compactor is implemented by compactor.Runner.
type Compactor interface {
	ShardCompactor
	MustDropRecords(g *group.Group) bool
	StartNextCompaction(survey *compactor.Survey)
	SurveyCompaction(g *group.Group, survey *compactor.Survey)
}

// Health is implemented by health.Monitor.
type Health interface {
	ShardHealth
}

// Access is implemented by access.Verifier.
type Access interface {
	ShardAccess
	ResolveConfirmations(g *group.Group)
}

// Admission is implemented by admission.Controller.
type Admission interface {
	ShardAdmission
	AddUncommittedBytes(addedBytes int)
	CountUncommittedBytes(g *group.Group)
	MarkIfOverdue(g *group.Group)
	RecordFollowerDelay(g *group.Group)
}

// Appends is implemented by appends.Service.
type Appends interface {
	ShardAppends
	AttemptReturnedAppends(shards []*group.Shard)
	ExpireAppends(g *group.Group)
	ReleaseHeldAppends(g *group.Group)
}

// Reads is implemented by reads.Service.
type Reads interface {
	ShardReads
	DropFinishedReads(g *group.Group)
	WakeReaders(g *group.Group)
}

// Retention is implemented by retention.Planner.
type Retention interface {
	ProposeDecisions(g *group.Group)
	ProtectUnconfirmedTimes(g *group.Group) (isPending bool)
}

// Leaders is implemented by leaders.Supervisor.
type Leaders interface {
	AdmitMembershipChange(w *leaders.ChangeWindow, g *group.Group) bool
	TickMembershipChanges(w *leaders.ChangeWindow)
	AdvanceMembership(g *group.Group)
	HandleElection(g *group.Group)
	HandleStepDown(g *group.Group)
}

// Metadata is implemented by metadata.Service.
type Metadata interface {
	GetCatalog() *controller.Catalog
	IsCatalogCurrent() bool
	IsCatalogFromPeer() bool
	NotifyInitialVoters(g *group.Group)
	ReplaceForgottenGroupCount(g *group.Group)
	RestartCatalog()
}
