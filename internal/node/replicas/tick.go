package replicas

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/compactor"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

const (
	// maxGroupTailBytes bounds the committed entries that one replica keeps for followers.
	maxGroupTailBytes   = 32 << 20
	maintenanceInterval = 100 * time.Millisecond
	// ticksPerWork ticks of replicas take about as long as one message; see group.Shard.AddWork.
	ticksPerWork = 4
	// storeScanDivisor times the growth of the WAL that makes the scan of the stores urgent is the WAL's target.
	storeScanDivisor = 16
)

// consensusTick is the input of one tick of all active replicas.
type consensusTick struct {
	maxTailBytes   int
	clusterVersion version.Cluster
}

// PostGroupTick runs prepare, TickConsensus and TickStores before the next tick.
func (d *Driver) PostGroupTick(prepare func()) {
	if !d.isGroupTickPosted {
		d.isGroupTickPosted = true
		d.Loop.Post(func() {
			prepare()
			d.TickConsensus()
			d.TickStores(true)
		})
	}
}

// TickConsensus advances the timers of consensus, on the shards.
func (d *Driver) TickConsensus() {
	d.isGroupTickPosted = false
	tick := &consensusTick{d.getMaxTailBytes(), d.Directory.GetClusterVersion()}
	d.tailBytes = 0
	for _, w := range d.workers {
		if count := len(w.shard.ListActiveGroups()); count > 0 {
			w.tick = tick
			w.shard.AddWork(count / ticksPerWork)
		}
	}
	d.RunShards()
}

// TickStores advances the timers of requests and of the flush. isUrgent keeps it from skipping a tick.
func (d *Driver) TickStores(isUrgent bool) {
	// The scan releases the WAL, so a fast node cannot wait for it.
	isUrgent = isUrgent || d.WAL.GetPosition()-d.storeScanPosition > d.WAL.GetTargetBytes()/storeScanDivisor
	d.RunScan(&d.storeScan, len(d.Groups.ListActiveGroups()), isUrgent, d.scanStores)
}

func (d *Driver) getMaxTailBytes() int {
	groupCount := len(d.Groups.ListActiveGroups())
	switch {
	case d.tailBytes <= d.Limits.TailBytes || groupCount == 0:
		return min(maxGroupTailBytes, d.Limits.TailBytes)
	case d.tailBytes <= d.Limits.TailBytes*5/4:
		return 2 * d.Limits.TailBytes / groupCount
	}
	return d.Limits.TailBytes / groupCount
}

// tickGroups follows the shard's messages, so that no timeout overtakes one that has arrived.
func (w *shardWorker) tickGroups() {
	w.result.tick = w.tick
	for _, g := range w.shard.ListActiveGroups() {
		if g.ID == ids.MetadataGroup || w.deferredGroups[g.ID] || !w.Rollback.IsVerified(g) {
			w.result.untickedGroups = append(w.result.untickedGroups, g)
			continue
		}
		g.Tick(w.tick.maxTailBytes)
		w.result.tailBytes += finishTick(g, w.tick, w.Appends)
	}
	w.tick = nil
}

// tickOnLoop is for the replicas that tickGroups has skipped.
func (d *Driver) tickOnLoop(g *group.Group, tick *consensusTick) {
	if g.IsClosed {
		return
	}
	if d.Stores.RefreshFromStore(g); d.Rollback.AdvanceVerification(g) {
		g.Tick(tick.maxTailBytes)
	}
	d.tailBytes += finishTick(g, tick, d.Appends)
}

func finishTick(g *group.Group, tick *consensusTick, appends ShardAppends) (tailBytes int) {
	if g.CanPropose() {
		g.ProposeClusterVersion(tick.clusterVersion)
	}
	if (g.GetRole() == raft.Leader) != (g.LedTerm != 0) || appends.HasParkedAppends(g) {
		g.MarkDirty()
	}
	return g.GetTailBytes()
}

func (d *Driver) scanStores() {
	d.storeScanPosition = d.WAL.GetPosition()
	d.Flusher.ResetFlushBacklog()
	for _, g := range d.Groups.ListActiveGroups() {
		d.Stores.RefreshFromStore(g)
		d.Appends.ExpireAppends(g)
		d.Admission.MarkIfOverdue(g)
		d.Admission.RecordFollowerDelay(g)
		d.Reads.DropFinishedReads(g)
		d.Flusher.TickDiskless(g)
		d.Flusher.TickFlush(g)
	}
	d.Flusher.SyncForMemory()
}

// TickMaintenance starts the background work of each replica that is due.
func (d *Driver) TickMaintenance() {
	d.Leaders.TickMembershipChanges(&d.membershipChanges)
	for _, g := range d.Groups.ListActiveGroups() {
		if d.IsDue(maintenanceInterval, uint64(g.ID)) {
			d.Metadata.NotifyInitialVoters(g)
			d.maintainGroup(g)
		}
	}
	d.RunScan(&d.compactionScan, len(d.Groups.ListActiveGroups()), d.hasCompactionCandidate, d.scanCompaction)
}

func (d *Driver) scanCompaction() {
	var survey compactor.Survey
	for _, g := range d.Groups.ListActiveGroups() {
		d.Compactor.SurveyCompaction(g, &survey)
	}
	d.hasCompactionCandidate = survey.HasCandidate()
	d.Compactor.StartNextCompaction(&survey)
}

func (d *Driver) maintainGroup(g *group.Group) {
	d.Retention.ProtectUnconfirmedTimes(g)
	if g.CanPropose() && g.IsEstablishedLeader() && g.Placement != nil && g.Config != nil &&
		d.Metadata.IsCatalogCurrent() {
		if d.Leaders.AdmitMembershipChange(&d.membershipChanges, g) {
			d.Leaders.AdvanceMembership(g)
		}
		d.Retention.ProposeDecisions(g)
		d.Metadata.ReplaceForgottenGroupCount(g)
	}
	if d.Stores.HasOpenStore(g) {
		d.Stores.StartDeletion(g)
	}
	if len(g.GetGaps()) > 0 && d.IsDue(time.Second, uint64(g.ID)) {
		d.CatchUp.AddGroup(g.ID)
	}
}
