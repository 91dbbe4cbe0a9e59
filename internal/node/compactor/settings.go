package compactor

import (
	"pacelog/internal/controller"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
	"pacelog/internal/storage/compaction"
)

// A committed target cannot be withdrawn, because some replica may have reached it. A change of settings that protects
// more records therefore succeeds only once the passes that the previous settings caused have ended.

// settingsState is kept by followers too, because a repeated command may find another leader.
type settingsState struct {
	config    controller.TopicConfig
	hasConfig bool
	// keepsMoreRecords reports a change of config that previousTarget does not cover yet.
	keepsMoreRecords bool
	previousTarget   compaction.Target
}

// keepsMoreRecords reports whether next may protect a record that previous lets a pass remove.
func keepsMoreRecords(previous, next *controller.TopicConfig) bool {
	hasLaterDeadline := previous.MaxCompactionLagMillis != 0 &&
		(next.MaxCompactionLagMillis == 0 || next.MaxCompactionLagMillis > previous.MaxCompactionLagMillis)
	return previous.Compact && (!next.Compact || hasLaterDeadline ||
		next.CompactionRetainBytes > previous.CompactionRetainBytes ||
		next.MinCompactionLagMillis > previous.MinCompactionLagMillis ||
		next.DeleteRetentionMillis > previous.DeleteRetentionMillis)
}

func getCommittedTarget(g *group.Group) compaction.Target {
	return compaction.Target{LogStart: g.GetState().LogStart, CompactionPoint: g.GetAllowedCompactionPoint(), PurgePoint: g.GetState().PurgePoint}
}

// observeConfig requires g.Config. The settings behind the target that a replica first learns are unknown.
func (s *settingsState) observeConfig(g *group.Group) {
	switch {
	case s.hasConfig && s.config != *g.Config:
		s.keepsMoreRecords = s.keepsMoreRecords || keepsMoreRecords(&s.config, g.Config)
		s.config = *g.Config
	case !s.hasConfig && (g.IsInStep() || g.IsEstablishedLeader()):
		s.config, s.hasConfig, s.previousTarget = *g.Config, true, getCommittedTarget(g)
	}
}

// HasFinishedPreviousPasses reports that neither the leader nor a follower that is in step will remove a record which
// the current settings protect. It requires that the group has committed those. A follower answers only for itself.
func (c *Runner) HasFinishedPreviousPasses(g *group.Group) bool {
	if g.RefreshSettings(); g.Config == nil {
		return g.GetAllowedCompactionPoint() <= g.GetState().LogStart
	}
	settings := &getState(g).settings
	if settings.observeConfig(g); settings.keepsMoreRecords || !settings.hasConfig || !g.Config.Compact {
		settings.previousTarget, settings.keepsMoreRecords = getCommittedTarget(g), false
	}
	target := settings.previousTarget
	target.LogStart, target.CompactionPoint = g.GetState().LogStart, min(target.CompactionPoint, g.GetAllowedCompactionPoint())
	isFinished := !compaction.IsNeeded(g.GetCoverage(), target)
	if g.IsEstablishedLeader() {
		g.VisitProgress(func(progress raft.Progress) {
			if progress.IsAlive && progress.WasInStep && max(progress.Status.CompactedThrough, target.LogStart) < target.CompactionPoint {
				isFinished = false
			}
		})
	}
	return isFinished
}
