package node

import (
	"pacelog/internal/catchup"
	"pacelog/internal/node/access"
	"pacelog/internal/node/activity"
	"pacelog/internal/node/admission"
	"pacelog/internal/node/appends"
	"pacelog/internal/node/backfill"
	"pacelog/internal/node/batching"
	"pacelog/internal/node/compactor"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/deferral"
	"pacelog/internal/node/devices"
	"pacelog/internal/node/diskcosts"
	"pacelog/internal/node/diskspace"
	"pacelog/internal/node/flush"
	"pacelog/internal/node/group"
	"pacelog/internal/node/grouploads"
	"pacelog/internal/node/health"
	"pacelog/internal/node/indirect"
	"pacelog/internal/node/leaders"
	"pacelog/internal/node/metadata"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/process"
	"pacelog/internal/node/producers"
	"pacelog/internal/node/reads"
	"pacelog/internal/node/recovery"
	"pacelog/internal/node/replicas"
	"pacelog/internal/node/retention"
	"pacelog/internal/node/reuse"
	"pacelog/internal/node/rollback"
	"pacelog/internal/node/rounds"
	"pacelog/internal/node/routing"
	"pacelog/internal/node/rpc"
	"pacelog/internal/node/scrub"
	"pacelog/internal/node/snapshots"
	"pacelog/internal/node/status"
	"pacelog/internal/node/stores"
	"pacelog/internal/node/transactions"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/version"
)

// components are the parts of a node, in the order in which their packages may import each other.
type components struct {
	process   *process.Context
	scheduler *devices.Schedulers
	catchUp   *catchup.Engine

	directory datadir.Directory
	wal       walwriter.Writer
	disk      diskspace.Monitor
	peers     peers.Table
	calls     rpc.Endpoint
	rounds    rounds.Tracker
	batching  batching.Pacer
	groups    group.Table
	routes    routing.Table
	indirect  indirect.Router
	rollback  rollback.Detector
	stores    stores.Manager
	flusher   flush.Flusher
	deferral  deferral.Manager
	compactor compactor.Runner
	scrubber  scrub.Scrubber
	costs     []diskcosts.Keeper // one per data directory
	prober    devices.Prober
	backfill  backfill.Coordinator
	producers producers.Manager
	health    health.Monitor
	access    access.Verifier
	admission admission.Controller
	appends   appends.Service
	reads     reads.Service
	retention retention.Planner
	leaders   leaders.Supervisor
	metadata  metadata.Service
	replicas  replicas.Driver
	activity  activity.Scheduler
	status    status.Reporter
	recovery  recovery.Service
	reuse     reuse.Service
	loads     grouploads.Collector
	snapshots snapshots.Service

	transactions transactions.Service
}

// connectComponents gives each component its dependencies. No Init calls another component. Those that touch no store get
// environment.FS, so that they do not wait for the other disks.
func (n *Node) connectComponents(config Config, environment Environment, disks *datadir.Disks) {
	n.events = events{n}
	n.process = process.NewContext(config, environment.Loop, environment.Random, environment.Logger)
	n.process.Limits.Segments.AllowsColumnar = func() bool { return true }
	n.process.Limits.Segments.AllowsMarker = func() bool { return n.GetClusterVersion() >= version.Cluster5 }
	n.process.Limits.Segments.OnCodecError = func(err error) {
		environment.Logger.Error("stored a block with zstd because its columnar form failed verification", "error", err)
	}
	n.process.Limits.Segments.GetWALDirectory = n.directory.GetWALDirectory
	n.scheduler = devices.NewSchedulers(environment.Loop, len(disks.Members))
	n.catchUp = catchup.NewEngine(environment.Loop, &n.backfill, n.scheduler.Scheduler, environment.Logger,
		config.Experiments.CatchUp)

	n.producers.Init(n.process, producers.Dependencies{
		FS: disks.FS, Scheduler: n.scheduler, Directory: &n.directory, WAL: &n.wal, Disk: &n.disk,
		Peers: &n.peers, Calls: &n.calls, Groups: &n.groups, Rollback: &n.rollback, Stores: &n.stores,
		Metadata: &n.metadata, CatchUp: n.catchUp,
	})
	n.rounds.Init(n.process, rounds.Dependencies{Directory: &n.directory, Peers: &n.peers})
	n.calls.Init(n.process, rpc.Dependencies{Peers: &n.peers})
	n.directory.Init(n.process, datadir.Dependencies{Disks: disks, Network: environment.Network, Events: n.events})
	n.wal.Init(n.process, walwriter.Dependencies{CatchUp: n.catchUp, Scheduler: n.scheduler, Events: n.events})
	n.disk.Init(n.process, diskspace.Dependencies{Disks: disks, WAL: &n.wal, CatchUp: n.catchUp, Stores: &n.stores, Replicas: &n.replicas})
	n.prober.Init(n.process, devices.Dependencies{
		Schedulers: n.scheduler, Directory: &n.directory, WAL: &n.wal, Disk: &n.disk, Health: &n.health, Events: n.events,
	})
	n.peers.Init(n.process, peers.Dependencies{
		CatchUp: n.catchUp, Network: environment.Network, Directory: &n.directory, WAL: &n.wal, Disk: &n.disk,
		Rollback: &n.rollback, Producers: &n.producers, Health: &n.health, Metadata: &n.metadata, Routes: &n.routes,
		Events: n.events,
	})
	n.batching.Init(n.process, batching.Dependencies{WAL: &n.wal, Peers: &n.peers})
	n.groups.Init(n.process, group.Dependencies{
		WAL: &n.wal, Routes: &n.routes, Peers: &n.peers, Rounds: &n.rounds, Producers: &n.producers, Health: &n.health,
		Metadata: &n.metadata,
	})
	n.routes.Init(n.process, routing.Dependencies{
		Directory: &n.directory, Peers: &n.peers, Groups: &n.groups, Metadata: &n.metadata, Events: n.events,
	})
	n.indirect.Init(n.process, indirect.Dependencies{
		Peers: &n.peers, Calls: &n.calls, Groups: &n.groups, Routes: &n.routes, Metadata: &n.metadata,
	})
	n.rollback.Init(n.process, rollback.Dependencies{
		FS: environment.FS, Directory: &n.directory, WAL: &n.wal, Peers: &n.peers, Calls: &n.calls, Groups: &n.groups,
		Routes: &n.routes, Metadata: &n.metadata, Network: environment.Network, Health: &n.health,
	})
	n.stores.Init(n.process, stores.Dependencies{
		Disks: disks, Schedulers: n.scheduler.ListSchedulers(),
		Directory: &n.directory, WAL: &n.wal, Disk: &n.disk, Routes: &n.routes, Events: n.events,
		Calls: &n.calls, Groups: &n.groups,
	})
	n.flusher.Init(n.process, flush.Dependencies{
		WAL: &n.wal, Disk: &n.disk, Groups: &n.groups, Stores: &n.stores, Health: &n.health,
	})
	n.deferral.Init(n.process, deferral.Dependencies{
		CatchUp: n.catchUp,
		FS:      environment.FS, Scheduler: n.scheduler, Directory: &n.directory, WAL: &n.wal, Disk: &n.disk,
		Peers: &n.peers, Groups: &n.groups, Stores: &n.stores, Flusher: &n.flusher, Compactor: &n.compactor,
		Replicas: &n.replicas,
	})
	n.compactor.Init(n.process, compactor.Dependencies{
		Scheduler: n.scheduler, Disk: &n.disk, Stores: &n.stores, Flusher: &n.flusher, Backfill: &n.backfill,
		Health: &n.health, Peers: &n.peers, Deferral: &n.deferral, CatchUp: n.catchUp, Reuse: &n.reuse,
	})
	n.costs = make([]diskcosts.Keeper, len(disks.Members))
	for disk, scheduler := range n.scheduler.ListSchedulers() {
		n.costs[disk].Init(n.process, diskcosts.Dependencies{
			FS: environment.FS, FileSuffix: disks.GetFileSuffix(disk), Scheduler: scheduler, Directory: &n.directory,
			Disk: &n.disk, Events: n.events,
		})
	}
	n.scrubber.Init(n.process, scrub.Dependencies{
		CatchUp: n.catchUp, FS: environment.FS, Directory: &n.directory, WAL: &n.wal, Disk: &n.disk, Groups: &n.groups,
		Stores: &n.stores,
	})
	n.backfill.Init(n.process, backfill.Dependencies{
		CatchUp: n.catchUp, Scheduler: n.scheduler, Disk: &n.disk, Peers: &n.peers, Groups: &n.groups,
		Routes: &n.routes, Rollback: &n.rollback, Stores: &n.stores, Flusher: &n.flusher, Compactor: &n.compactor,
		Reuse: &n.reuse,
	})
	n.health.Init(n.process, health.Dependencies{
		Scheduler: n.scheduler, Directory: &n.directory, WAL: &n.wal, Disk: &n.disk, Peers: &n.peers,
		Groups: &n.groups, Flusher: &n.flusher, Admission: &n.admission, Metadata: &n.metadata, Deferral: &n.deferral,
	})
	n.access.Init(n.process, access.Dependencies{
		Peers: &n.peers, Rounds: &n.rounds, Groups: &n.groups, Routes: &n.routes, Rollback: &n.rollback,
		Indirect: &n.indirect, Metadata: &n.metadata,
	})
	n.admission.Init(n.process, admission.Dependencies{
		Queue: &n.appends, Retention: &n.retention,
		WAL: &n.wal, Disk: &n.disk, Peers: &n.peers, Flusher: &n.flusher, Compactor: &n.compactor, Health: &n.health,
	})
	n.appends.Init(n.process, appends.Dependencies{
		Directory: &n.directory, WAL: &n.wal, Peers: &n.peers, Groups: &n.groups,
		Routes: &n.routes, Compactor: &n.compactor, Backfill: &n.backfill, Health: &n.health, Admission: &n.admission,
		Access: &n.access, Reads: &n.reads, Metadata: &n.metadata, Transactions: &n.transactions,
	})
	n.reads.Init(n.process, reads.Dependencies{
		Rounds: &n.rounds, CatchUp: n.catchUp, Groups: &n.groups, Stores: &n.stores, Flusher: &n.flusher, Backfill: &n.backfill,
		Health: &n.health, Access: &n.access, Calls: &n.calls,
	})
	n.retention.Init(n.process, retention.Dependencies{
		Peers: &n.peers, Routes: &n.routes, Stores: &n.stores, Compactor: &n.compactor, Producers: &n.producers,
		Access: &n.access, Metadata: &n.metadata, Flusher: &n.flusher, Disk: &n.disk, Transactions: &n.transactions,
	})
	n.leaders.Init(n.process, leaders.Dependencies{
		Directory: &n.directory, Peers: &n.peers, Groups: &n.groups, Routes: &n.routes, Health: &n.health,
		Access: &n.access, Admission: &n.admission, Appends: &n.appends, Metadata: &n.metadata, Indirect: &n.indirect,
	})
	n.loads.Init(n.process, grouploads.Dependencies{Calls: &n.calls, Groups: &n.groups, Metadata: &n.metadata})
	n.metadata.Init(n.process, metadata.Dependencies{
		Network: environment.Network, Directory: &n.directory, WAL: &n.wal, Peers: &n.peers, Calls: &n.calls,
		Groups: &n.groups, Routes: &n.routes, Indirect: &n.indirect, Producers: &n.producers, Access: &n.access,
		Appends: &n.appends, Reads: &n.reads, Loads: &n.loads, Replicas: &n.replicas, Events: n.events,
		Compactor: &n.compactor, Disk: &n.disk,
	})
	n.replicas.Init(n.process, replicas.Dependencies{
		CatchUp: n.catchUp, FS: environment.FS, Scheduler: n.scheduler, Directory: &n.directory, WAL: &n.wal,
		Disk: &n.disk, Peers: &n.peers, Batching: &n.batching, Groups: &n.groups, Routes: &n.routes,
		Rollback: &n.rollback, Stores: &n.stores, Flusher: &n.flusher, Compactor: &n.compactor, Health: &n.health,
		Access: &n.access, Admission: &n.admission, Appends: &n.appends, Reads: &n.reads, Retention: &n.retention,
		Leaders: &n.leaders, Metadata: &n.metadata, Recovery: &n.recovery,
	})
	n.activity.Init(n.process, activity.Dependencies{
		Directory: &n.directory, Disk: &n.disk, Peers: &n.peers, Groups: &n.groups, Flusher: &n.flusher, Metadata: &n.metadata,
		Replicas: &n.replicas, Components: []activity.Component{
			&n.stores, &n.flusher, &n.appends, &n.deferral, &n.producers, &n.compactor, &n.retention, &n.routes, &n.leaders,
		},
	})
	n.status.Init(n.process, status.Dependencies{
		CatchUp: n.catchUp, Network: environment.Network, Scheduler: n.scheduler, Directory: &n.directory,
		WAL: &n.wal, Disk: &n.disk, Peers: &n.peers, Groups: &n.groups, Routes: &n.routes, Indirect: &n.indirect,
		Rollback: &n.rollback, Stores: &n.stores, Backfill: &n.backfill, Producers: &n.producers, Health: &n.health,
		Admission: &n.admission, Appends: &n.appends, Leaders: &n.leaders, Metadata: &n.metadata,
		Replicas: &n.replicas, Deferral: &n.deferral,
	})
	n.snapshots.Init(n.process, snapshots.Dependencies{
		WAL: &n.wal, Groups: &n.groups, Stores: &n.stores, Replicas: &n.replicas, Access: &n.access,
		Metadata: &n.metadata, Disk: &n.disk, CatchUp: n.catchUp, Backfill: &n.backfill, Calls: &n.calls, Routes: &n.routes,
	})
	n.recovery.Init(n.process, recovery.Dependencies{
		FS: disks.FS, Directory: &n.directory, WAL: &n.wal, Calls: &n.calls, Groups: &n.groups,
		Routes: &n.routes, Rollback: &n.rollback, Stores: &n.stores, Producers: &n.producers, Access: &n.access,
		Metadata: &n.metadata, Replicas: &n.replicas, Status: &n.status, Deferral: &n.deferral, Reuse: &n.reuse,
		Peers: &n.peers, Events: n.events,
	})
	n.transactions.Init(n.process, transactions.Dependencies{
		Directory: &n.directory, Peers: &n.peers, Calls: &n.calls, Groups: &n.groups, Indirect: &n.indirect,
		Producers: &n.producers, Access: &n.access, Appends: &n.appends, Reads: &n.reads, Metadata: &n.metadata,
	})
	n.reuse.Init(n.process, reuse.Dependencies{
		FS: disks.FS, CatchUp: n.catchUp, Scheduler: n.scheduler, Directory: &n.directory, Disk: &n.disk,
		Calls: &n.calls, Groups: &n.groups, Stores: &n.stores, Backfill: &n.backfill, Metadata: &n.metadata,
		Recovery: &n.recovery,
	})
}
