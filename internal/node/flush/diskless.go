package flush

import (
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// keptBytesDivisor keeps the batches that are flushed at once, when a disk has space again, below the backlog at
// which appends are throttled. Backfill fetches the others.
const keptBytesDivisor = 4

// UpdateDisklessMode makes a leader whose disk is full commit through its followers, if they are a majority with
// working disks. It reports whether the replica does so.
func (q *Flusher) UpdateDisklessMode(g *group.Group) bool {
	if g.GetRole() == raft.Leader {
		g.SetDiskless(q.Disk.IsFull() && g.CanFillDisk() && g.CanOthersElect())
	}
	return g.IsDiskless()
}

// TickDiskless bounds the batches that only memory holds, and stores those that remain once the disk has space.
func (q *Flusher) TickDiskless(g *group.Group) {
	isDiskless := q.UpdateDisklessMode(g)
	if g.GetOptionalBytes() == 0 {
		return
	}
	// They take the memory of the batches that would be in the WAL.
	maxBytes := int(q.Limits.WALTargetBytes) / max(1, q.Health.GetHealth().LeaderCount)
	cachedOffset := getState(g).cachedOffset
	switch {
	case isDiskless:
		// Compaction needs the range below its point in the store, where only backfill can put it.
		g.DropOptionalBatches(min(cachedOffset, g.GetState().CompactionPoint), 0)
		g.DropOptionalBatches(cachedOffset, maxBytes)
	case q.Disk.IsFull():
		g.DropOptionalBatches(cachedOffset, 0)
	default:
		g.DropOptionalBatches(cachedOffset, maxBytes/keptBytesDivisor)
		g.KeepOptionalBatches()
		q.SyncEverything(g)
	}
}
