package node

import (
	"time"

	"pacelog/internal/load"
)

// tick runs all periodic work. Each stage reads what the earlier ones have updated in this tick, and what the later
// ones computed in the previous tick.
func (n *Node) tick() {
	if n.process.IsStopped() {
		return
	}
	isRecovering := n.health.GetHealth().IsFailed || n.catchUp.IsReceiving()
	lateness := n.process.BeginTick(isRecovering || n.catchUp.IsSending())

	// 1. Liveness and timeouts, also on an idle node. The loop's delay extends the peers' timeouts, which decide
	// isolation, whose end starts an absence check.
	n.health.ObserveLoopDelay(lateness)
	n.batching.TickBatching()
	n.peers.TickPeers(lateness)
	n.rounds.TickLinkDelays()
	n.routes.TickIsolation()
	n.access.TickAbsence(lateness)
	n.metadata.ExtendTickExpiry()
	n.reads.TickReads()
	n.transactions.TickTransactions()
	if !n.process.IsVisitDue(len(n.groups.ListActiveGroups())) {
		n.flusher.StartSyncs() // or rare visits would bound the syncs per second
		return
	}
	n.tickInput = tickInput{isRecovering: isRecovering, lateness: lateness}
	n.process.RunVisit(len(visitSteps), func(index int) { visitSteps[index](n) })
}

// tickInput is what a step of a visit takes from the tick that runs it.
type tickInput struct {
	isRecovering bool
	lateness     time.Duration
}

// visitSteps are the stages that visit the active replicas. With many of those, a step may run in a later tick than
// the one before it, after other tasks.
var visitSteps = []func(n *Node){
	func(n *Node) {
		n.process.CountReplicaMemory(len(n.groups.ListGroups()))
		n.activity.ActivateReplicas()
		n.groups.TickSharedGroups()
	},

	// 2. What the replicas may do: the WAL's room, and the verification of the data directory.
	func(n *Node) {
		n.replicas.TickWAL()
		n.rollback.TickChecks()
	},

	// 3. Consensus and the flush. Replicas that wait for a sync slot get the free ones before others ask.
	func(n *Node) {
		n.flusher.StartSyncs()
		n.replicas.TickConsensus()
	},
	func(n *Node) {
		n.replicas.TickStores(n.tickInput.isRecovering)
		n.activity.SendDigests()
		n.access.TickConfirmations()
	},

	// 4. The roles from stage 3 are announced and checked.
	func(n *Node) {
		n.routes.TickAnnouncements()
		n.indirect.TickIndirect()
	},
	func(n *Node) {
		n.appends.SampleStalls()
		n.status.TickReadiness()
	},

	// 5. Health, from the backlogs of stages 2 and 3, and then the decisions that read it.
	(*Node).measureLoad,
	func(n *Node) { n.leaders.TickTransfers() },

	// 6. Background work. Leaders propose decisions only if the metadata service finds the catalog current.
	func(n *Node) {
		n.metadata.TickCatalog()
		n.calls.TickCalls()
		n.loads.TickLoads()
		n.metadata.TickCommands()
		n.disk.PollDisk()
		n.prober.TickProbes()
		for disk := range n.costs {
			n.costs[disk].TickCosts()
		}
		n.replicas.TickMaintenance()
	},
	func(n *Node) {
		n.deferral.TickDeferral()
		n.stores.DeleteNextFile()
		n.scrubber.TickScrubber()
		n.reuse.StartTasks()
		n.recovery.TickQuarantine()
	},
	func(n *Node) {
		n.process.RunScan(&n.producerScan, len(n.groups.ListActiveGroups()), n.tickInput.isRecovering, n.producers.TickProducers)
		n.peers.RefreshClusterTime()
	},
	func(n *Node) { n.backfill.TickBackfill() },
	func(n *Node) {
		n.activity.DeactivateReplicas()
		n.process.TickLog(n.health.GetHealth())
	},
}

// measureLoad updates the WAL's priority before admission, which reads it.
func (n *Node) measureLoad() {
	latencyTarget := n.metadata.GetCatalog().Settings.LatencyTarget
	n.leaders.MeasureLeaders(max(latencyTarget, n.scheduler.GetLatencyTarget()))
	n.health.UpdateWALPriority(latencyTarget)
	n.process.Load = load.Load{
		Budget: load.DivideTarget(latencyTarget), LoopDelay: n.tickInput.lateness, QueueDelay: n.appends.GetQueueDelay(),
		Backlog: n.health.GetHealth().Pressure, RoundTrip: n.catchUp.GetBaseRoundTrip(), LinkDelay: n.catchUp.GetLinkDelay(),
		Redundancy: n.backfill.GetRedundancy(), Commits: n.admission.TakeCommitCounts(), Device: n.scheduler.GetDevice(),
		ClientBytes: n.process.Counters.AppendBytes + n.process.Counters.ReadBytes,
	}
	n.admission.UpdateLimits()
	n.scheduler.ObserveLoad(n.process.Load)
}

// finishBatch runs after each batch of tasks, so that all groups share frames and WAL writes. A busy node collects
// the replicas' work for a whole cycle, which gives its shards enough to run in parallel.
func (n *Node) finishBatch() {
	n.appends.ServeQueue()
	if n.batching.IsOutputDue() || n.replicas.IsShardRunDue() {
		n.settleReplicas()
		// A WAL write that has ended meanwhile would otherwise delay its acknowledgements and the next write by a cycle.
		if n.wal.IsWriting() && n.process.Loop.RunCompletions() {
			n.settleReplicas()
		}
	}
	n.routes.AnnounceChanges()
	n.batching.StartOutput()
	n.routes.PublishTopology()
	n.process.ClearCachedTime()
}

// settleReplicas repeats its steps until none has work, because each can give the others some.
func (n *Node) settleReplicas() {
	for n.groups.HasShardWork() || n.reads.HasWokenReads() || n.rounds.HasRoundWork() {
		n.replicas.RunShards()
		n.appends.ServeQueue()
		if n.rounds.HasRoundWork() {
			n.rounds.StartRound()
			n.access.ResolveAllConfirmations()
		}
		n.reads.ServeWokenReads()
	}
}
