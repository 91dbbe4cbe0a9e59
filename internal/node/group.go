package node

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// maxGroupTailBytes bounds the committed entries that one replica keeps for followers.
const maxGroupTailBytes = 32 << 20

// group is a local replica with the node's bookkeeping for it. It is the replica's host.
type group struct {
	*replica.Replica
	node *Node
	id   ids.Group
	// placement and config are nil while the local catalog does not know the group.
	placement *controller.Group
	config    *controller.TopicConfig // points into settings
	settings  effectiveSettings

	isConfirmed bool // by the witnesses; until then the replica neither votes nor answers
	isDiverged  bool // never confirmed again
	isClosed    bool
	isDirty     bool
	voteFloor   voteFloorState

	pin             walPin
	rebaseShare     float64
	baseBytes       int
	waitingSequence uint64
	skippedBytes    int64 // as counted in the WAL's position

	storeID        uint64
	store          *segment.Store
	storeUseCount  int
	isStoreOpening bool
	isStoreRemoved bool
	producerHost   producerStoreHost
	damageCount    int64
	flushing       flushState
	maintaining    groupMaintenance
	urgentUntil    time.Duration

	ledTerm          uint64 // the term in which this replica leads, or 0
	stepDownTerm     uint64 // the last term in which it led
	stepDownTime     time.Duration
	isLeaving        bool // a membership change waits for this leader to hand over
	uncommittedBytes int  // as counted in the node's total
	heldAppends      []*AppendRequest
	heldBytes        int
	isRetryScheduled bool
	isWindowWaiter   bool
	flow             leadership.Flow
	commitProgress   leadership.CommitProgress
	heldTransfer     string
	byteRate         rateMeter
	recordRate       rateMeter
	acknowledged     Traffic

	confirmations []confirmation
	isConfirming  bool // listed in the node's read rounds
	readers       []*pendingRead
	settledOffset int64
	settledBytes  int64
}

func (g *group) Now() time.Duration { return g.node.now() }

func (g *group) GetWallTime() time.Time { return g.node.getClusterTime().latest }

func (g *group) GetJitter(limit time.Duration) time.Duration {
	return time.Duration(g.node.random.Int64N(int64(limit)))
}

func (g *group) GetLink(node ids.Node) *raft.Link { return &g.node.getPeer(node).link }

func (g *group) GetElectionPriority() raft.ElectionPriority { return g.node.leading.fitness }

func (g *group) Send(to ids.Node, message *raft.Message) { g.node.sendRaftMessage(g.id, to, message) }

func (g *group) BeginRecord() *wire.Writer { return g.node.wal.beginRecord(recordRaft, uint64(g.id)) }

func (g *group) EndRecord(isLazy bool) uint64 {
	g.node.wal.endRecord(isLazy)
	g.node.noteActivity()
	return g.waitForSync()
}

func (g *group) waitForSync() uint64 {
	w := &g.node.wal
	if g.waitingSequence != w.openSequence {
		g.waitingSequence = w.openSequence
		w.openWaiters.groups = append(w.openWaiters.groups, g)
	}
	return w.openSequence
}

func (g *group) RequestFlush() {
	if !g.isDirty {
		g.isDirty = true
		g.node.dirtyGroups = append(g.node.dirtyGroups, g)
	}
}

func (n *Node) handleRaftMessage(p *peer, id ids.Group, message *raft.Message) {
	g := n.groups[id]
	if g == nil || g.GetSelf().ID < message.To {
		if g = n.handleMessageForMissingReplica(p, id, message); g == nil {
			return
		}
	}
	if message.Kind.IsElection() {
		n.noteActivity()
	}
	if g.GetSelf().ID != message.To || !g.checkConfirmed() {
		return
	}
	if g.ContradictsCommitted(message) {
		g.stopDiverged()
		return
	}
	// A follower that cannot keep up drops what it has no room for. The leader sends it again, or a checkpoint.
	if (len(message.Entries) > 0 || message.Checkpoint != nil) && !n.canSaveAsFollower() && !g.isExempt(message) {
		return
	}
	if g.mustDropRecords() && replica.HasRecords(message.Entries) {
		return
	}
	message.Entries = n.limitFollowerEntries(message.Entries)
	commit := g.GetCommitIndex()
	if g.Step(p.id, message); message.Checkpoint != nil && g.GetCommitIndex() != commit {
		n.counters.CheckpointInstallCount++
	}
	g.RequestFlush()
}

// isExempt lets small control entries through a full WAL, because they are what frees a full disk.
func (g *group) isExempt(message *raft.Message) bool {
	n := g.node
	if n.wal.err != nil || n.wal.getQueuedBytes() >= n.limits.walQueueBytes || message.Checkpoint != nil {
		return false
	}
	return g.id == ids.MetadataGroup || !replica.HasRecords(message.Entries)
}

func (g *group) checkConfirmed() bool {
	if !g.isConfirmed && !g.isDiverged {
		g.isConfirmed = g.isBootConfirmed() && (g.voteFloor.isKnown || !g.node.marker.isCopy)
	}
	return g.isConfirmed
}

// isBootConfirmed also tries the announced and the placed voters. The replica's own membership may be so old that
// its majority no longer exists, and without its vote there may be no leader to announce a newer one.
func (g *group) isBootConfirmed() bool {
	n := g.node
	entry := n.directory.entries[g.id]
	return n.isConfirmedBy(g.GetMembership()) || entry != nil && n.isConfirmedBy(entry.membership) ||
		g.placement != nil && n.isConfirmedBy(newPlacedMembership(g.placement))
}

func (n *Node) tickGroups() {
	n.isGroupTickPosted = false
	maxTailBytes := min(maxGroupTailBytes, n.limits.tailBytes)
	if n.tailBytes > n.limits.tailBytes && len(n.groups) > 0 {
		maxTailBytes = 2 * n.limits.tailBytes / len(n.groups)
		if n.tailBytes > n.limits.tailBytes*5/4 {
			maxTailBytes /= 2
		}
	}
	n.tailBytes, n.flushing.queuedBytes = 0, 0
	for _, g := range n.groupList {
		g.refreshFromStore()
		if g.checkConfirmed() {
			g.Tick(maxTailBytes)
		}
		n.tailBytes += g.GetTailBytes()
		if g.CanPropose() {
			g.ProposeClusterVersion(n.GetClusterVersion())
		}
		g.tickRequests()
		g.tickDiskless()
		g.tickFlush()
		if (g.GetRole() == raft.Leader) != (g.ledTerm != 0) || len(g.heldAppends) > 0 {
			g.RequestFlush()
		}
	}
}

// settleChanges acts on everything that happened to the replica during a batch of tasks.
func (g *group) settleChanges() {
	if g.isClosed {
		return
	}
	if g.NeedsRefresh() {
		g.refreshFromStore()
	}
	g.settleRole()
	g.refreshSettings()
	g.ResolveWaiters()
	g.countUncommittedBytes()
	g.node.releaseWindowWaiters()
	g.releaseHeldAppends()
	g.Flush()
	g.isDirty = false
	g.resolveConfirmations()
	if g.GetState().NextOffset != g.settledOffset {
		g.settledOffset = g.GetState().NextOffset
		g.wakeReaders()
		g.node.scheduleFlush(g)
	}
}

// refreshFromStore updates the replica's gaps from its store.
func (g *group) refreshFromStore() {
	if g.store == nil {
		g.RefreshGaps(nil)
		return
	}
	coverage := g.store.GetCoverage()
	hadGap := len(g.GetGaps()) > 0
	g.RefreshGaps(coverage)
	if coverage.DamageCount != g.damageCount {
		g.node.logger.Error("dropped a damaged range of segments; it will be fetched from another replica", "group", g.id,
			"file", coverage.LastDamage.Path, "offsets", coverage.LastDamage.Range, "gaps", g.GetGaps())
		g.node.counters.DamagedRangeCount += coverage.DamageCount - g.damageCount
		g.damageCount, g.maintaining.deletedThrough = coverage.DamageCount, -1
	}
	if hasGap := len(g.GetGaps()) > 0; hasGap && !hadGap {
		g.node.backfill.AddGroup(g.id)
	} else if hadGap && !hasGap {
		g.wakeReaders()
	}
}

// getLeaderTerm returns the term in which the replica leads, or 0. ledTerm follows only at the end of a batch.
func (g *group) getLeaderTerm() uint64 {
	if g.GetRole() != raft.Leader {
		return 0
	}
	return g.GetTerm()
}

func (g *group) settleRole() {
	term := g.getLeaderTerm()
	if term == g.ledTerm {
		return
	}
	wasLeader := g.ledTerm != 0
	g.ledTerm, g.heldTransfer = term, ""
	if wasLeader {
		g.node.handleStepDown(g)
		g.wakeReaders()
	}
	if term != 0 {
		g.node.handleElection(g)
	}
}
