package flush

import (
	"math"
	"time"

	"pacelog/internal/node/group"
)

const (
	// MaxUnsyncedAge is when a quiet replica's batches become due for a segment, where retention can delete them.
	MaxUnsyncedAge = 30 * time.Second
	// agedSyncInterval separates the syncs that only MaxUnsyncedAge causes, after a burst of maxBatchStoreCount. Thousands
	// can be due at once, and each costs several disk operations however little it writes; see journal/aged-syncs.md.
	agedSyncInterval = 10 * time.Millisecond
	// Those syncs do not wait while idle and waiting replicas hold more than Limits.UnsyncedBytes divided by quietMemoryDivisor.
	quietMemoryDivisor = 4
)

// getAgedSyncDeadline returns the time until which isAgedSyncDue need not be called.
func (f *groupState) getAgedSyncDeadline() time.Duration {
	return max(f.syncTime+MaxUnsyncedAge, f.reservedSyncTime)
}

// isAgedSyncDue reserves a start time for a replica that has reached MaxUnsyncedAge, and reports whether the sync may start.
// The replica can be idle until then. It keeps the reservation after a sync for another reason, so no wait exceeds
// agedSyncInterval times the number of replicas.
func (q *Flusher) isAgedSyncDue(g *group.Group) bool {
	f, now := getState(g), q.Now()
	dueTime := f.syncTime + MaxUnsyncedAge
	if now <= dueTime {
		return false
	}
	if hasErasureDeadline(g) || q.unsynced.quietBytes > q.GetUnsyncedTargetBytes()/quietMemoryDivisor {
		return true
	}
	if f.reservedSyncTime <= dueTime {
		q.lastReservedSyncTime = max(q.lastReservedSyncTime, now-maxBatchStoreCount*agedSyncInterval) + agedSyncInterval
		f.reservedSyncTime = max(q.lastReservedSyncTime, now)
	}
	if now >= f.reservedSyncTime {
		return true
	}
	q.unsynced.quietBytes += q.CountUnsyncedBytes(g)
	return false
}

func hasErasureDeadline(g *group.Group) bool {
	return g.Config != nil && g.Config.Compact && g.Config.MaxCompactionLagMillis > 0
}

// requestErasure covers the batches that the WAL has got since the last call, or may still get with a base. The first call
// covers those of an earlier process, or from before the topic had this deadline.
func (q *Flusher) requestErasure(g *group.Group) {
	f, offset, lagMillis := getState(g), g.GetState().NextOffset, g.Config.MaxCompactionLagMillis
	if offset != f.erasureOffset || g.GetRecentBytes() > 0 || offset > 0 && lagMillis != f.erasureLagMillis {
		f.erasureOffset, f.erasureLagMillis = offset, lagMillis
		q.WAL.RequestErasure(time.Duration(min(lagMillis, math.MaxInt32)) * time.Millisecond)
	}
}
