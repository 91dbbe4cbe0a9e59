package node

import "pacelog/internal/raft"

// keptBytesDivisor keeps the batches that are flushed at once, when a disk has space again, below the backlog at
// which appends are throttled. Backfill fetches the others.
const keptBytesDivisor = 4

// updateDisklessMode makes a leader whose disk is full commit through its followers, if they are a majority with
// working disks. It reports whether the replica does so.
func (g *group) updateDisklessMode() bool {
	if g.GetRole() == raft.Leader {
		g.SetDiskless(g.node.disk.isFull() && g.CanFillDisk() && g.canOthersElect())
	}
	return g.IsDiskless()
}

// tickDiskless bounds the batches that only memory holds, and stores those that remain once the disk has space.
func (g *group) tickDiskless() {
	n, isDiskless := g.node, g.updateDisklessMode()
	if g.GetOptionalBytes() == 0 {
		return
	}
	// They take the memory of the batches that would be in the WAL.
	maxBytes := int(n.limits.walTargetBytes) / max(1, n.leading.health.LeaderCount)
	cachedOffset := g.flushing.cachedOffset
	switch {
	case isDiskless:
		// Compaction needs the range below its point in the store, where only backfill can put it.
		g.DropOptionalBatches(min(cachedOffset, g.GetState().CompactionPoint), 0)
		g.DropOptionalBatches(cachedOffset, maxBytes)
	case n.disk.isFull():
		g.DropOptionalBatches(cachedOffset, 0)
	default:
		g.DropOptionalBatches(cachedOffset, maxBytes/keptBytesDivisor)
		g.KeepOptionalBatches()
		g.syncEverything()
	}
}
