package iosched

import (
	"math"
	"slices"
	"time"

	"pacelog/internal/load"
)

const (
	// The shares of the commits that may be late, and that may miss the latency target, which is a p99.
	toleratedLateShare   = 0.01
	toleratedMissedShare = 0.005
	// During a backfill, those grow by these multiples of the shares before it.
	lateBaselineFactor   = 2
	missedBaselineFactor = 1.5
	// The late share also grows by toleranceFactor for each toleranceStep by which the latency share is below neutralLatencyShare, down to
	// minToleranceShare. A short WAL period gains little more latency, and costs much of the disk.
	toleranceFactor     = 4
	toleranceStep       = 0.15
	neutralLatencyShare = 0.55
	minToleranceShare   = 0.4
	// The baseline is the median of baselineCount periods, so that a failover does not raise it.
	baselinePeriod = time.Second
	baselineCount  = 5
)

// lateness judges the commits. A backfill yields only to the late ones that it adds: a load that is late by itself would
// otherwise hold it at its minimum, and gain nothing by that.
type lateness struct {
	periods       [baselineCount]load.CommitCounts // the latest without a backfill, oldest first
	current       load.CommitCounts
	periodEndTime time.Duration

	lateBaseline, missedBaseline float64
}

// getExcess takes the commits since its previous call, and returns 1 if as many were late as is tolerated.
func (l *lateness) getExcess(now time.Duration, commits load.CommitCounts, isBackfilling bool, latencyShare float64) float64 {
	lateShare, missedShare := getShare(commits.Late, commits), getShare(commits.Missed, commits)
	if isBackfilling {
		l.current = load.CommitCounts{}
		return max(lateShare/(getToleratedShare(latencyShare)+lateBaselineFactor*l.lateBaseline),
			missedShare/max(toleratedMissedShare, missedBaselineFactor*l.missedBaseline))
	}
	l.current = load.CommitCounts{Total: l.current.Total + commits.Total, Late: l.current.Late + commits.Late, Missed: l.current.Missed + commits.Missed}
	if now >= l.periodEndTime {
		l.finishPeriod()
		l.periodEndTime = now + baselinePeriod
	}
	return lateShare / toleratedLateShare
}

// getToleratedShare returns how many commits may be late during a backfill. It does not apply to those that miss the target.
func getToleratedShare(latencyShare float64) float64 {
	return toleratedLateShare * math.Pow(toleranceFactor, (neutralLatencyShare-max(latencyShare, minToleranceShare))/toleranceStep)
}

func (l *lateness) finishPeriod() {
	copy(l.periods[:], l.periods[1:])
	l.periods[baselineCount-1], l.current = l.current, load.CommitCounts{}
	var lateShares, missedShares [baselineCount]float64
	for index, commits := range l.periods {
		lateShares[index], missedShares[index] = getShare(commits.Late, commits), getShare(commits.Missed, commits)
	}
	slices.Sort(lateShares[:])
	slices.Sort(missedShares[:])
	l.lateBaseline, l.missedBaseline = lateShares[baselineCount/2], missedShares[baselineCount/2]
}

func getShare(count int, commits load.CommitCounts) float64 {
	return float64(count) / float64(max(commits.Total, 1))
}
