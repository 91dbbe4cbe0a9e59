// Package node constructs and connects the components that run all groups of one server on one event loop. It holds
// the order in which they start, tick and hear of events, and no logic of its own; see docs/architecture.md.
package node

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/loop"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
)

// Environment is everything outside the node that it can observe or affect.
type Environment struct {
	Loop    loop.Loop
	FS      vfs.FS
	Network transport.Network
	Random  *rand.Rand
	Logger  *slog.Logger
}

// Node is one server's groups. Its exported methods are safe to call from any goroutine. Callbacks run
// on the loop, possibly before the method returns, and must not block; use Await to wait for one.
type Node struct {
	components
	events       events
	producerScan process.Scan
	tickInput    tickInput

	failed    chan struct{}
	err       error // written before failed is closed
	onStopped func(error)
}

// Open recovers the node from its data directory, which blocks, and starts it.
func Open(config Config, environment Environment) (*Node, error) {
	if config.ID < 0 || config.ID > ids.MaxNode {
		return nil, fmt.Errorf("node ID %d is outside 0 to %d", config.ID, ids.MaxNode)
	}
	n := &Node{failed: make(chan struct{}), producerScan: process.Scan{Phase: 2}}
	disks, err := datadir.OpenDisks(&config, environment.FS, environment.Random, environment.Logger)
	if err != nil {
		return nil, err
	}
	config.DataDirectory = disks.Members[0].Path
	n.connectComponents(config, environment, disks)
	if err := n.recoverState(); err != nil {
		return nil, err
	}
	n.process.Loop.Post(n.start)
	return n, nil
}

// recoverState opens the data directory and replays its WAL. It blocks.
func (n *Node) recoverState() error {
	if err := n.directory.RecoverDataDirectory(n.rollback.CreateFirstMarker, n.replicas.ReplayWAL); err != nil {
		return err
	}
	if err := n.directory.UpgradeFormat(); err != nil {
		return errors.Join(err, n.wal.CloseLog())
	}
	n.directory.ReserveSpareSpace()
	n.directory.PublishIdentity()
	n.disk.MeasureDisks()
	n.process.ClearCachedTime()
	return nil
}

// start is the first task on the loop.
func (n *Node) start() {
	n.process.Loop.SetFlush(n.finishBatch) // not in Open, where the check of the peers' versions has already used the loop
	n.process.StartTicker(n.tick)
	n.applyCatchUpLimits()
	n.metadata.StartMetadata()
	n.indirect.StartIndirect()
	n.health.StartElectionBackoff()
	n.rollback.StartChecks()
	n.recovery.StartRecovery()
	n.snapshots.RegisterHandlers()
	n.reads.RegisterHandlers()
	n.stores.RegisterHandlers()
	n.transactions.RegisterHandlers()
	n.reuse.StartReuse()
	n.loads.StartCollector()
	n.producers.StartProducers()
	n.replicas.SaveNodeState()
	// Peers learn of this boot only once a later boot is certain to know of it too.
	n.wal.AfterSync(n.peers.StartNetwork)
	for _, g := range n.groups.ListGroups() {
		n.stores.OpenStore(g)
	}
	n.tick()
}

// GetID returns the node's ID.
func (n *Node) GetID() ids.Node { return n.process.Config.ID }

// WatchFailure returns a channel that is closed when the node has stopped by itself; Err gives the cause. The caller
// still calls Stop.
func (n *Node) WatchFailure() <-chan struct{} { return n.failed }

// Err returns ErrRestart or a fatal error, once the channel of WatchFailure is closed.
func (n *Node) Err() error { return n.err }

// Stop fails all pending and later requests, and calls done once the files are closed. The order of
// shutdown is Resign, Stop, close the front ends, close the network, close the loop.
func (n *Node) Stop(done func(error)) {
	n.process.Loop.Post(func() {
		n.metadata.AnnounceStop()
		n.peers.AnnounceDeparture()
		n.stopComponents()
		n.onStopped = done
		n.events.FinishStop()
	})
}

// stopComponents ends all activity: the node no longer votes, answers or starts disk work.
func (n *Node) stopComponents() {
	if n.process.IsStopped() {
		return
	}
	n.process.MarkStopped()
	n.replicas.CloseGroups()
	n.transactions.ClosePartitions()
	n.calls.FailCalls(func(ids.Node) bool { return true })
	n.metadata.ReleaseCatalogWaiters()
	n.access.ReleaseWaitingReads()
	n.access.FailProbingReads()
	n.leaders.FinishResign()
}

func (n *Node) applyCatchUpLimits() {
	settings := n.metadata.GetCatalog().Settings
	if len(n.metadata.GetCatalog().Nodes) == 0 {
		settings.CatchUpMaxInflightBytes = controller.MinCatchUpInflightBytes // the cluster's cap is not known yet
	}
	n.catchUp.SetMaxInflightBytes(settings.CatchUpMaxInflightBytes)
}
