package retention

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
)

const decisionInterval = time.Second

// decisionSchedule lets a replica be idle while its decisions would be the same.
type decisionSchedule struct {
	startTime time.Duration // of the last attempt
	// settledTick is the tick count at the last decision that had every input and proposed nothing, or 0.
	settledTick uint64
	input       decisionInput // of that decision
	// agingTime is when the oldest record then reaches retention.ms.
	agingTime time.Duration
}

// decisionInput is all that a decision for a topic without compaction or transactions depends on, besides the time.
type decisionInput struct {
	logStart int64
	coverage *segment.Coverage
	config   controller.TopicConfig
}

func getDecisionInput(g *group.Group) decisionInput {
	return decisionInput{g.GetState().LogStart, g.GetCoverage(), *g.Config}
}

// startDecision reports whether a leader's decision, or a follower's sample, is due.
func (p *Planner) startDecision(g *group.Group) bool {
	schedule := &getState(g).schedule
	if !p.IsDue(decisionInterval, uint64(g.ID)) {
		return false
	}
	schedule.startTime, schedule.settledTick = p.Now(), 0
	return true
}

// settleDecision follows a decision without any work. now is the result of getAgeTime.
func (p *Planner) settleDecision(g *group.Group, now int64) {
	local := getState(g)
	if now == 0 {
		return
	}
	local.schedule.settledTick, local.schedule.input, local.schedule.agingTime = p.GetTickCount(), getDecisionInput(g), raft.NoDeadline
	if g.Config.Delete && g.Config.RetentionMillis >= 0 && hasStoredRecords(g) {
		remainingMillis := min(local.nextAppendTime-(now-g.Config.RetentionMillis), 2*group.SweepInterval.Milliseconds())
		local.schedule.agingTime = p.Now() + time.Duration(remainingMillis)*time.Millisecond
	}
}

// GetIdleDeadline implements activity.Component. Producers expire in the sweep.
func (p *Planner) GetIdleDeadline(g *group.Group) time.Duration {
	if local := getState(g); g.LedTerm != 0 && (!local.hasConfirmedTimes || local.isDeciding) {
		return 0
	}
	return max(p.getChangeTime(g), p.Now()+p.GetMinDelay(decisionInterval, uint64(g.ID)))
}

// getChangeTime returns from when a leader's decision, or a follower's sample, may differ from the last one.
func (p *Planner) getChangeTime(g *group.Group) time.Duration {
	local, state, config, changeTime := getState(g), g.GetState(), g.Config, raft.NoDeadline
	pollFor := func(isNeeded bool, periodMillis int64) {
		if isNeeded {
			changeTime = min(changeTime, local.schedule.startTime+group.GetPollInterval(periodMillis))
		}
	}
	hasSamples := state.NextOffset > state.LogStart && (len(local.logEnds.samples) > 0 || p.hasUnreliableTimes(g))
	pollFor(hasSamples && config.Delete && config.RetentionMillis >= 0, config.RetentionMillis)
	pollFor(hasSamples && config.Compact && config.MaxCompactionLagMillis > 0, config.MaxCompactionLagMillis/8)
	pollFor(config.Compact && config.MinCompactionLagMillis > 0 && state.NextOffset > state.CompactionPoint, config.MinCompactionLagMillis)
	switch schedule := &local.schedule; {
	case g.LedTerm == 0:
		return changeTime
	case config.Compact || len(g.ListProposedTransactions()) > 0:
		if schedule.settledTick <= g.GetChangeTick() {
			return 0
		}
	case !hasStoredRecords(g):
		return changeTime
	case schedule.settledTick == 0 || schedule.input != getDecisionInput(g):
		return 0
	}
	pollFor(config.Compact && state.PurgeCandidate > state.PurgePoint, config.DeleteRetentionMillis)
	if config.Compact && config.MaxCompactionLagMillis > 0 {
		changeTime = min(changeTime, local.erasureCheckTime+newLagPolicy(config, 0).checkInterval)
	}
	return min(changeTime, local.schedule.agingTime)
}
