package backfill

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/load"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/version"
)

// Experiments.AlternateWALBypass bypasses for alternationPeriod at a time, until alternationLength after the start.
const (
	alternationPeriod = 1500 * time.Millisecond
	alternationLength = 30 * time.Second
)

// The batches that bypassed the WAL and wait for a full block shrink with the backfill, to its remainder divided by
// unflushedDivisor. Fewer than minEarlyFlushBytes of one replica are not worth an extra request.
const (
	unflushedDivisor   = 2
	minEarlyFlushBytes = 32 << 10
)

// tickBypass decides which replicas keep live records out of the WAL, and how redundant the node is.
func (c *Coordinator) tickBypass() {
	movingBytes := c.CatchUp.GetMovingBytes()
	if !c.isBypassAllowed {
		c.bypassStartTime = c.Now()
	}
	c.isBypassAllowed = movingBytes > c.Limits.WALTargetBytes/4 || c.isBypassAllowed && movingBytes > 0
	isAllowed := c.isBypassAllowed
	if isAllowed {
		c.flushSkippedBatches(movingBytes / unflushedDivisor)
	}
	isForced := c.Config.Experiments.AlternateWALBypass && c.Now()-c.GetStartTime() < alternationLength &&
		c.Now()%(alternationPeriod*time.Duration(2+c.Config.ID%2)) < alternationPeriod
	var totalRate, promptRate, blockedPressure float64
	isFillingGaps, groups := c.CatchUp.IsReceiving() || c.Reuse.IsReusing(), c.Groups.ListActiveGroups()
	plan := c.planRelease(groups, movingBytes)
	isFillingGaps = isFillingGaps || plan.releasingCount > 0 && c.redundancy != load.Needed
	for _, g := range groups {
		isPossible := (isAllowed || isForced || g.IsBypassingWAL()) && c.Stores.HasOpenStore(g) &&
			g.GetRole() != raft.Leader && c.Disk.GetStoreError() == nil && allowsBypass(g)
		c.setWALBypass(g, isPossible && (isForced || c.canBypassWAL(g) && plan.shouldBypass(g, isAllowed)))
		isFillingGaps = isFillingGaps || g.IsBypassingWAL() && !isForced
		if g.Config != nil && g.Config.Compact && g.HasGapBelow(g.GetState().CompactionPoint) {
			blockedPressure = max(blockedPressure, c.Compactor.GetCompactionPressure(g))
		}
		totalRate += g.ByteRate.PerSecond
		if g.IsVoter() && !g.IsBypassingWAL() {
			promptRate += g.ByteRate.PerSecond
		}
	}
	c.releasingCount = plan.releasingCount
	switch {
	case !isFillingGaps || slices.ContainsFunc(groups, c.IsPartOfEveryQuorum):
		c.redundancy, blockedPressure = load.Needed, 0
	case slices.ContainsFunc(groups, (*group.Group).IsCommitWaiting):
		c.redundancy, blockedPressure = load.Awaited, 0
	case !isAllowed || promptRate > totalRate/100: // other nodes may be redundant because of these replicas
		c.redundancy = load.Redundant
	default:
		c.redundancy = load.Unused
	}
	// Live records alone can fill a slow disk, and would pile up behind gaps that are never filled.
	c.Scheduler.SetPressure(iosched.BackfillWrite, blockedPressure)
}

// flushSkippedBatches writes the largest remainders in memory until the others take at most maxBytes. The replicas are in
// step only once all are written, and the disk may be waiting for the sources until then.
func (c *Coordinator) flushSkippedBatches(maxBytes int64) {
	var candidates []*group.Group
	for _, g := range c.Groups.ListActiveGroups() {
		if g.IsBypassingWAL() && g.GetUnflushedBytes() >= minEarlyFlushBytes {
			candidates = append(candidates, g)
		}
	}
	flushLargest(candidates, maxBytes, c.Flusher.FlushEverything)
}

// flushLargest selects before it calls flush, because one replica's flush also starts the queued writes of others.
func flushLargest[R interface{ GetUnflushedBytes() int }](replicas []R, maxBytes int64, flush func(R)) {
	var totalBytes int64
	for _, replica := range replicas {
		totalBytes += int64(replica.GetUnflushedBytes())
	}
	if totalBytes <= maxBytes {
		return
	}
	slices.SortStableFunc(replicas, func(a, b R) int { return b.GetUnflushedBytes() - a.GetUnflushedBytes() })
	selectedCount := 0
	for ; selectedCount < len(replicas) && totalBytes > maxBytes; selectedCount++ {
		totalBytes -= int64(replicas[selectedCount].GetUnflushedBytes())
	}
	for _, replica := range replicas[:selectedCount] {
		flush(replica)
	}
}

// allowsBypass reports that every possible leader of the group accepts a follower's loss of acknowledged, committed entries.
func allowsBypass(g *group.Group) bool { return g.GetState().GetClusterVersion() >= version.Cluster5 }

// canBypassWAL never takes a replica out of step, because others may count on it. A voter goes on after its
// own gap is filled, while a learner must become complete to be promoted.
func (c *Coordinator) canBypassWAL(g *group.Group) bool {
	return g.ID != ids.MetadataGroup && !c.IsPartOfEveryQuorum(g) &&
		(len(g.GetGaps()) > 0 || (g.IsBypassingWAL() && g.IsVoter()))
}

func (c *Coordinator) setWALBypass(g *group.Group, isEnabled bool) {
	isChanged := isEnabled != g.IsBypassingWAL()
	if isChanged {
		g.SetWALBypass(isEnabled)
	}
	if !isEnabled && g.HasSkippedBatches() && (isChanged || len(g.GetGaps()) == 0) {
		c.Flusher.SyncEverything(g)
	}
}

// IsPartOfEveryQuorum reports that the replica leads, or that too few others are in step.
func (c *Coordinator) IsPartOfEveryQuorum(g *group.Group) bool {
	if g.ID == ids.MetadataGroup {
		return false // off the data path
	}
	return g.GetRole() == raft.Leader || g.Placement == nil || c.countOthersInStep(g) <= len(g.Placement.Voters)/2
}
