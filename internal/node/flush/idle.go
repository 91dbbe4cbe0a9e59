package flush

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// GetIdleDeadline implements activity.Component. The age of the replica's pin has a timer of its own.
func (q *Flusher) GetIdleDeadline(g *group.Group) time.Duration {
	f, version := getState(g), g.GetNamedSnapshotVersion()
	version = f.getNeededSnapshot(version)
	switch {
	case len(f.writes) > 0 || f.needsSync || f.isQueued || f.isSnapshotDue && !f.isSyncQueued || f.removedEnd != version.RemovedEnd ||
		g.GetOptionalBytes() > 0 || g.IsDiskless() ||
		g.GetUnflushedBytes() > q.Limits.FlushBytes && !f.usesReferences:
		return 0
	case f.cachedOffset != g.GetState().NextOffset && int64(g.GetRecentBytes()) > q.CountUnsyncedBytes(g):
		return f.markTime + cacheRetention
	case !f.isSyncQueued && (g.GetRecentBytes() > 0 || f.snapshotVersion != version):
		return f.getAgedSyncDeadline()
	}
	return raft.NoDeadline
}
