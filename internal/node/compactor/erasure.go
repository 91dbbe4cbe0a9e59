package compactor

import (
	"cmp"
	"time"

	"pacelog/internal/node/group"
)

const (
	// A replica is urgent once it has been behind its target for this part of the time between the two compaction
	// lags, or for minErasureDelay if that is longer. The leader's last target leaves it three eighths of that time.
	erasureDelayDivisor = 32
	minErasureDelay     = 500 * time.Millisecond
	// Its debt then rises to 1 within erasureRampDelays of those delays.
	erasureRampDelays = 3
)

// erasureSurvey describes the urgent replicas. They take turns in one slot, whatever the debt of the others.
type erasureSurvey struct {
	next    *group.Group
	hasSlot bool
}

// surveyErasure raises the debt to urgentDebt while a replica with an erasure deadline is behind its target. Without
// a debt, compaction would yield to an overload or a backfill for as long as that lasts.
func (c *Runner) surveyErasure(g *group.Group, isReady bool, survey *Survey) {
	state := getState(g)
	// The last steps of a pass delete the files that it has replaced.
	if g.Config.MaxCompactionLagMillis == 0 || !c.isBehindTarget(g) && !state.isRewriting || c.isCompactionBlocked(g) {
		state.behindSince = 0
		return
	}
	state.behindSince = cmp.Or(state.behindSince, c.Now())
	delayMillis := (g.Config.MaxCompactionLagMillis - g.Config.MinCompactionLagMillis) / erasureDelayDivisor
	delayMillis = max(delayMillis, minErasureDelay.Milliseconds())
	urgency := float64((c.Now() - state.behindSince).Milliseconds()) / float64(delayMillis)
	survey.maxDebt = max(survey.maxDebt, urgentDebt*min(urgency, 1+max(urgency-1, 0)/erasureRampDelays))
	switch urgent := &survey.erasure; {
	case urgency < 1:
	case state.isCompacting:
		urgent.hasSlot = urgent.hasSlot || !c.isParked(g)
	case isReady && (urgent.next == nil || state.compactionTime < getState(urgent.next).compactionTime):
		urgent.next = g
	}
}
