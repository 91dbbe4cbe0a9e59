package retention

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// lagPolicy applies a topic's compaction lags at one moment. Its times are append times in Unix milliseconds.
type lagPolicy struct {
	hasMinLag bool
	// Records from protectedTime on are not compacted.
	protectedTime int64
	// An uncompacted record before dueTime starts a pass over the records before coveredTime.
	dueTime, coveredTime int64
	checkInterval        time.Duration
}

// newLagPolicy leaves time for two passes before the deadline: a file that the first one replaces in part is deleted
// by the second.
func newLagPolicy(config *controller.TopicConfig, now int64) lagPolicy {
	protectedTime := now - min(config.MinCompactionLagMillis, now)
	eighth := max(0, config.MaxCompactionLagMillis-config.MinCompactionLagMillis) / 8
	return lagPolicy{
		hasMinLag: config.MinCompactionLagMillis > 0, protectedTime: protectedTime,
		dueTime: protectedTime - 3*eighth, coveredTime: protectedTime - eighth,
		checkInterval: time.Duration(min(eighth/4, time.Minute.Milliseconds())) * time.Millisecond,
	}
}

// findErasurePoint returns the compaction point that the maximum lag requires, or 0 if currentPoint meets it.
func (l lagPolicy) findErasurePoint(store *segment.Store, currentPoint int64, total *vfs.Usage) (int64, error) {
	dueEnd, usage, err := store.FindOffsetByAge(l.dueTime)
	total.Add(usage)
	if err != nil || dueEnd <= currentPoint {
		return 0, err
	}
	point, usage, err := store.FindOffsetByAge(l.coveredTime)
	total.Add(usage)
	return point, err
}

// limitPoint lowers a compaction point to what the minimum lag allows.
func (l lagPolicy) limitPoint(store *segment.Store, point int64, total *vfs.Usage) (int64, error) {
	if !l.hasMinLag || point == 0 {
		return point, nil
	}
	limit, usage, err := store.FindOffsetByAge(l.protectedTime)
	total.Add(usage)
	return min(point, limit), err
}

// startErasureCheck reports whether it is time to call findErasurePoint. That sees only the segments, and the newest
// time of each block, so no record may stay in memory for much longer than the interval between checks.
func (p *Planner) startErasureCheck(g *group.Group, now int64, lags lagPolicy) bool {
	local := getState(g)
	if p.Now()-local.erasureCheckTime < lags.checkInterval {
		return false
	}
	local.erasureCheckTime = p.Now()
	oldestTime := g.GetRecentAppendTime(g.GetDurableEnd())
	if oldestTime != 0 && now-oldestTime > lags.checkInterval.Milliseconds()/2 || oldestTime > p.getMaxValidTime() {
		p.Flusher.SyncEverything(g)
	}
	return true
}
