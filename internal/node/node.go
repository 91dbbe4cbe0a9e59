package node

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/catchup"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/loop"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// Node is one server's groups. Its exported methods are safe to call from any goroutine. Callbacks run
// on the loop, possibly before the method returns, and must not block; use Await to wait for one.
type Node struct {
	config  Config
	limits  limits
	loop    loop.Loop
	fs      vfs.FS
	network transport.Network
	random  *rand.Rand
	logger  *slog.Logger

	// Shared with other goroutines.
	cluster          atomic.Uint64
	catalog          atomic.Pointer[controller.Catalog]
	isCatalogCurrent atomic.Bool
	isMetadataDown   atomic.Bool
	producers        producerState
	topology         topology
	version          versionState
	indirect         indirectRoutes
	newerConfigs     sync.Map // by ids.Group, the *controller.TopicConfig of a log that is ahead of the catalog
	failed           chan struct{}
	err              error // written before failed is closed

	// Everything below belongs to the loop.
	cachedNow      time.Duration
	clusterClock   clusterClock
	cachedWallTime time.Time
	ticker
	startTime       time.Duration
	identity        identity
	identityUpdates []identityUpdate // the first is being written
	boots           []boot
	marker          markerState
	isStopped       bool
	onStopped       func(error)
	counters        Counters
	decoded         raft.Message
	logSummary      logSummary

	groups           map[ids.Group]*group
	groupList        []*group // in a deterministic order
	dirtyGroups      []*group
	hasDiverged      bool // some replica has, in this boot
	recoveringGroups []ids.Group
	tombstones       map[ids.Group]raft.ReplicaID
	tailBytes        int

	peers             map[ids.Node]*peer
	peerList          []*peer
	sendQueue         []*peer
	directory         directory
	networkStartTime  time.Duration // 0 until this boot is durable
	isGroupTickPosted bool
	voterPolling      voterPolling
	batching          batching
	frameHeader       wire.Writer
	frameParts        [][]byte
	calls             callTable
	control           controlPlane
	reads             readQueues
	absence           absenceCheck
	lostVoters        lostVoterCheck
	livenessChecks    []livenessCheck
	rounds            readRounds
	leading           leadingState
	appendMonitor     appendMonitor

	wal           walWriter
	disk          diskState
	scheduler     *iosched.Scheduler
	backfill      *catchup.Engine
	isNetworkSlow bool // round trips take a quarter of the latency target
	flushing      flushQueue
	maintenance   maintenanceState
}

// Open recovers the node from its data directory, which blocks, and starts it.
func Open(config Config, environment Environment) (*Node, error) {
	if config.ID < 0 || config.ID > ids.MaxNode {
		return nil, fmt.Errorf("node ID %d is outside 0 to %d", config.ID, ids.MaxNode)
	}
	n := &Node{
		config: config, limits: newLimits(config.MemoryLimitBytes), loop: environment.Loop, fs: environment.FS,
		network: environment.Network, random: environment.Random, logger: environment.Logger, failed: make(chan struct{}),
		counters: Counters{LeaderChanges: map[string]int64{}, HeldTransfers: map[string]int64{}},
	}
	n.topology.initialize()
	n.catalog.Store(controller.NewCatalog())
	n.producers.counter.Store(n.random.Int64())
	n.rounds.epoch = n.random.Uint64()>>1 | 1
	n.calls.initialize(n.random.Uint64())
	n.leading.admission = leadership.NewAdmission()
	n.leading.links = leadership.NewLinkProber(config.ID, (*probeHost)(n))
	n.leading.planner.DisableSuccessorChoice = config.Experiments.DisableSuccessorChoice
	n.scheduler = iosched.New(n.loop)
	n.backfill = catchup.NewEngine(n.loop, (*backfillHost)(n), n.scheduler, n.logger, config.Experiments.CatchUp)
	if err := n.recoverDataDirectory(); err != nil {
		return nil, err
	}
	n.publishIdentity()
	n.cachedNow = 0
	n.loop.SetFlush(n.flush)
	n.loop.Post(n.start)
	return n, nil
}

func (n *Node) start() {
	n.startTime, n.tickDeadline = n.now(), n.now()
	n.noteActivity()
	n.applySettings()
	n.startControlPlane()
	n.indirect.start(n)
	n.startQuarantine()
	n.calls.handlers[methodGetWitness] = n.serveWitness
	n.calls.handlers[methodGetVoterStates] = n.serveVoterStates
	n.calls.handlers[methodCompareHistories] = n.compareHistories
	n.calls.handlers[methodReadCopy] = n.serveCopyRead
	n.calls.handlers[methodReadState] = n.serveStateRead
	n.calls.handlers[methodConfirmMajorities] = n.serveMajorityConfirmations
	n.startProducers()
	n.saveNodeState()
	// Peers learn of this boot only once a later boot is certain to know of it too.
	n.afterSync(n.startNetwork)
	for _, g := range n.groupList {
		g.openStore()
	}
	n.tick()
}

// now returns the same time for a whole batch of tasks.
func (n *Node) now() time.Duration {
	if n.cachedNow == 0 {
		n.cachedNow = n.loop.Now()
	}
	return n.cachedNow
}

func (n *Node) getWallTime() time.Time {
	if n.cachedWallTime.IsZero() {
		n.cachedWallTime = n.loop.GetWallTime()
	}
	return n.cachedWallTime
}

// flush runs after each batch of tasks, so that all groups share frames and WAL writes.
func (n *Node) flush() {
	for len(n.dirtyGroups) > 0 || len(n.reads.woken) > 0 || n.rounds.isNeeded || n.rounds.hasProgress {
		for i := 0; i < len(n.dirtyGroups); i++ {
			n.dirtyGroups[i].settleChanges()
		}
		n.dirtyGroups = n.dirtyGroups[:0]
		if n.rounds.isNeeded || n.rounds.hasProgress {
			n.advanceRounds()
		}
		n.serveWokenReads()
	}
	n.announceChanges()
	n.startOutput()
	n.topology.publish()
	n.cachedNow, n.cachedWallTime = 0, time.Time{}
}

// Await starts a callback operation and waits for its result or for ctx.
func Await[T any](ctx context.Context, start func(done func(T))) (T, error) {
	results := make(chan T, 1)
	start(func(result T) { results <- result })
	select {
	case result := <-results:
		return result, nil
	case <-ctx.Done():
		var zero T
		return zero, ctx.Err()
	}
}

// GetID returns the node's ID.
func (n *Node) GetID() ids.Node { return n.config.ID }

// GetCluster returns the cluster's ID, or 0 before the node has joined one.
func (n *Node) GetCluster() ids.Cluster { return ids.Cluster(n.cluster.Load()) }

// WatchFailure returns a channel that is closed when the node has stopped by itself; Err gives the cause. The caller still calls Stop.
func (n *Node) WatchFailure() <-chan struct{} { return n.failed }

// Err returns ErrRestart or a fatal error, once the channel of WatchFailure is closed.
func (n *Node) Err() error { return n.err }

// Stop fails all pending and later requests, and calls done once the files are closed. The order of
// shutdown is Resign, Stop, close the front ends, close the network, close the loop.
func (n *Node) Stop(done func(error)) {
	n.loop.Post(func() {
		n.halt()
		n.onStopped = done
		n.finishStop()
	})
}

// halt ends all activity: the node no longer votes, answers or starts disk work.
func (n *Node) halt() {
	if n.isStopped {
		return
	}
	n.isStopped = true
	for _, g := range n.groupList {
		g.close()
	}
	clear(n.groups)
	n.groupList = nil
	n.failCalls(func(ids.Node) bool { return true })
	n.releaseCatalogWaiters()
	n.absence.releaseReads()
	n.finishResign()
}

// haltWithError stops a running node by itself; see WatchFailure.
func (n *Node) haltWithError(err error) {
	n.halt()
	n.err = err
	close(n.failed)
}

func (n *Node) finishStop() {
	if n.onStopped == nil || n.wal.isWriting || n.disk.openStoreCount > 0 || len(n.identityUpdates) > 0 {
		return
	}
	done := n.onStopped
	n.onStopped = nil
	var err error
	n.loop.Go(func() { err = n.wal.log.Close() }, func() { done(err) })
}
