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
	// The records below these offsets precede the corresponding times by the monotonic clock, whatever their append times.
	protectedOffset, dueOffset, coveredOffset int64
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

// buildLagPolicy is newLagPolicy with the offsets that apply while the clocks disagree.
func (p *Planner) buildLagPolicy(g *group.Group, config *controller.TopicConfig, now int64) lagPolicy {
	lags, histories := newLagPolicy(config, now), &getState(g).lagLogEnds
	start, minLag := max(g.GetAllowedCompactionPoint(), g.GetState().LogStart), config.MinCompactionLagMillis
	if config.Compact && lags.hasMinLag {
		lags.protectedOffset = p.findElapsedOffset(g, &histories.protected, start, minLag)
	}
	if config.Compact && config.MaxCompactionLagMillis > 0 {
		lags.dueOffset = p.findElapsedOffset(g, &histories.due, start, minLag+lags.protectedTime-lags.dueTime)
		lags.coveredOffset = max(lags.dueOffset, p.findElapsedOffset(g, &histories.covered, start, minLag+lags.protectedTime-lags.coveredTime))
	}
	return lags
}

// findErasurePoint returns the compaction point that the maximum lag requires, or 0 if currentPoint meets it.
func (l lagPolicy) findErasurePoint(store *segment.Store, currentPoint int64, total *vfs.Usage) (int64, error) {
	dueEnd, usage, err := store.FindOffsetByAge(l.dueTime)
	total.Add(usage)
	if err != nil || max(dueEnd, l.dueOffset) <= currentPoint {
		return 0, err
	}
	point, usage, err := store.FindOffsetByAge(l.coveredTime)
	total.Add(usage)
	return max(point, l.coveredOffset), err
}

// limitPoint lowers a compaction point to what the minimum lag allows.
func (l lagPolicy) limitPoint(store *segment.Store, point int64, total *vfs.Usage) (int64, error) {
	if !l.hasMinLag || point == 0 {
		return point, nil
	}
	limit, usage, err := store.FindOffsetByAge(l.protectedTime)
	total.Add(usage)
	return min(point, max(limit, l.protectedOffset)), err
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
	if oldestTime != 0 && now-oldestTime > lags.checkInterval.Milliseconds()/2 || oldestTime > p.getMaxValidTime() ||
		lags.coveredOffset > g.GetDurableEnd() {
		p.Flusher.SyncEverything(g)
	}
	return true
}
