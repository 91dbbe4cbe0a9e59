package coordinator

import (
	"maps"
	"math"
	"slices"
	"time"

	"pacelog/internal/memory"
)

// sweepGroups starts a sweep if one is due, and continues it for up to maxSweepWriteCount deletions.
func (p *offsetsPartition) sweepGroups(now time.Time) {
	interval := sweepInterval
	if p.usedBytes > maxPartitionBytes/4 || p.usedBytes > guaranteedPartitionBytes/2 && memory.IsExhausted() {
		interval = urgentSweepInterval
	}
	if len(p.sweepQueue) == 0 && now.Sub(p.sweepTime) > interval {
		p.sweepTime, p.sweepQueue = now, slices.Collect(maps.Keys(p.groups))
	}
	for writeCount := 0; writeCount < maxSweepWriteCount && len(p.sweepQueue) > 0; p.sweepQueue = p.sweepQueue[1:] {
		// A tombstone must not follow a commit that memory does not show yet.
		if g := p.groups[p.sweepQueue[0]]; g != nil && g.pendingWriteCount == 0 {
			g.expireOffsets(interval)
			writeCount += g.pendingWriteCount
		}
	}
}

// unknownTime is the stateTime of an empty consumer group that was last used under an unconfirmed clock, which may have
// been slow. It is in the future, so that no release expires the group.
var unknownTime = time.UnixMilli(math.MaxInt64)

func (p *offsetsPartition) isClockConfirmed() bool { return !p.node.GetClusterTime().IsZero() }

// getStateTime dates a state. A group with members needs no unknownTime: it is dated again when the last one leaves.
func (p *offsetsPartition) getStateTime(state groupState) time.Time {
	if state == stateEmpty && !p.isClockConfirmed() {
		return unknownTime
	}
	return p.node.GetLatestClusterTime()
}

// renewEmptyState records a use of a consumer group without members.
func (g *group) renewEmptyState() {
	if g.consumers != nil {
		g.consumers.markDirty()
		g.consumers.flushState()
		return
	}
	g.setState(stateEmpty)
	g.storeState(func(int16) {})
}

// expireOffsets deletes the offsets of deleted topics. It deletes a consumer group without members after
// offsetRetention, or after emptyRetention if it has no offsets either.
//
// Uses are dated by the upper median of the nodes' clocks and aged by the lower, so one wrong clock deletes nothing
// early. The end of a restore counts as a use, because no consumer could commit between it and the backup.
func (g *group) expireOffsets(emptyRetention time.Duration) {
	catalog := g.partition.node.GetCatalog()
	lastUse, retention := max(g.stateTime.UnixMilli(), catalog.Restore.FinishMillis), emptyRetention
	var obsolete []topicPartition
	for key, offset := range g.offsets.iterateOffsets() {
		lastUse, retention = max(lastUse, offset.commitMillis), offsetRetention
		if catalog.IsDeleted(offset.logGroup) { // an undeletion needs the offsets of a hidden topic
			obsolete = append(obsolete, key)
		}
	}
	obsolete = append(obsolete, g.listExpiredFallbacks()...)
	isUnused := g.state == stateEmpty && len(g.invitedMembers) == 0 && !catalog.Restore.IsRunning()
	if isUnused && g.partition.node.GetClusterTime().Sub(time.UnixMilli(lastUse)) > retention {
		g.writeDeletion(func() {})
	} else if isUnused && g.stateTime.Equal(unknownTime) && g.partition.isClockConfirmed() {
		g.renewEmptyState()
	} else if len(obsolete) > 0 {
		g.writeOffsetDeletion(obsolete, func() {})
	}
}
