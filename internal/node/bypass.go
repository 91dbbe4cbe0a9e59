package node

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
)

// Experiments.AlternateWALBypass bypasses for alternationPeriod at a time, until alternationLength after the start.
const (
	alternationPeriod = 1500 * time.Millisecond
	alternationLength = 30 * time.Second
)

// tickBypass decides which replicas keep live records out of the WAL, and whether the WAL still limits
// background writes.
func (n *Node) tickBypass() {
	// The bypass ends just before the backfill, so that the last transfers overlap the syncs that it owes.
	isAllowed := !n.isNetworkSlow && !n.config.Experiments.DisableWALBypass && n.backfill.GetMovingBytes() > n.limits.walTargetBytes/4
	isForced := n.config.Experiments.AlternateWALBypass && n.now()-n.startTime < alternationLength && n.now()%(alternationPeriod*time.Duration(2+n.config.ID%2)) < alternationPeriod
	var totalRate, promptRate, blockedPressure float64
	for _, g := range n.groupList {
		g.setWALBypass((isForced || isAllowed && g.canBypassWAL()) && g.store != nil && g.GetRole() != raft.Leader && n.disk.storeErr == nil)
		if g.config != nil && g.config.Compact && g.hasGapBelow(g.GetState().CompactionPoint) {
			blockedPressure = max(blockedPressure, g.getCompactionPressure())
		}
		totalRate += g.byteRate.perSecond
		if g.IsVoter() && !g.IsBypassingWAL() {
			promptRate += g.byteRate.perSecond
		}
	}
	isNeeded := !n.backfill.IsReceiving() || slices.ContainsFunc(n.groupList, (*group).isNeededForQuorum)
	if isNeeded {
		blockedPressure = 0
	}
	// Live records alone can fill a slow disk, and would pile up behind gaps that are never filled.
	n.scheduler.SetPressure(iosched.BackfillWrite, blockedPressure)
	isRedundant := !n.isNetworkSlow && !isNeeded
	n.scheduler.SetRedundant(isRedundant)
	// Late commits are common on a jittery network, where the link most needs this allowance.
	n.backfill.SetRedundant(isAllowed && !slices.ContainsFunc(n.groupList, (*group).isPartOfEveryQuorum))
	// Other nodes may be redundant because of the replicas that are in step here, so those must be idle.
	n.scheduler.SetWALIgnored(isRedundant && isAllowed && promptRate <= totalRate/100)
}

// canBypassWAL never takes a replica out of step, because others may count on it. A voter goes on after its
// own gap is filled, while a learner must become complete to be promoted.
func (g *group) canBypassWAL() bool {
	return g.id != ids.MetadataGroup && !g.isPartOfEveryQuorum() && (len(g.GetGaps()) > 0 || g.IsBypassingWAL() && g.IsVoter())
}

func (g *group) setWALBypass(isEnabled bool) {
	isChanged := isEnabled != g.IsBypassingWAL()
	if isChanged {
		g.SetWALBypass(isEnabled)
	}
	if !isEnabled && g.HasSkippedBatches() && (isChanged || len(g.GetGaps()) == 0) {
		g.syncEverything()
	}
	// Skipped bytes count as WAL bytes, which bounds their memory and schedules their syncs in the same way.
	skippedBytes := g.GetSkippedBytes()
	g.node.wal.position += skippedBytes - g.skippedBytes
	g.skippedBytes = skippedBytes
}

// isNeededForQuorum reports whether commits may have to wait for this replica's WAL.
func (g *group) isNeededForQuorum() bool { return g.isPartOfEveryQuorum() || g.IsCommitWaiting() }

// isPartOfEveryQuorum reports that the replica leads, or that too few others are in step.
func (g *group) isPartOfEveryQuorum() bool {
	if g.id == ids.MetadataGroup {
		return false // off the data path
	}
	return g.GetRole() == raft.Leader || g.placement == nil || (*backfillReplica)(g).GetRedundancy() <= len(g.placement.Voters)/2
}
