package compactor

import (
	"math"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
	"pacelog/internal/storage/compaction"
	"pacelog/internal/version"
)

// A committed target cannot be withdrawn, because some replica may have reached it. A change of settings that protects
// more records therefore succeeds only once the passes that the previous settings caused have ended.

// followerTimeout ends the wait for followers after the compact policy has ended. One of an earlier build may start
// no further pass.
const followerTimeout = time.Minute

// settingsState is kept by followers too, because a repeated command may find another leader.
type settingsState struct {
	config    controller.TopicConfig
	hasConfig bool
	// keepsMoreRecords reports a change of config that previousTarget does not cover yet.
	keepsMoreRecords bool
	previousTarget   compaction.Target
	// compactPolicyTime is when this process last saw the compact policy, or 0.
	compactPolicyTime time.Duration
	// passPoint is the allowed compaction point of the last survey without a running pass. It bounds that pass's target.
	passPoint int64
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
	return compaction.Target{CompactionPoint: g.GetAllowedCompactionPoint(), PurgePoint: g.GetState().PurgePoint}
}

// observeConfig requires g.Config. The settings behind the target that a replica first learns are unknown.
func (s *settingsState) observeConfig(g *group.Group) {
	if g.Config.Compact && !g.IsCompactPolicyAheadOfLog() {
		s.compactPolicyTime = g.Now()
		g.SetOutlastsCompactPolicy(g.GetState().GetClusterVersion() >= version.Cluster4)
	} else if g.GetCompactionEnd().IsFinal {
		g.SetOutlastsCompactPolicy(false)
	}
	if !getState(g).isRewriting {
		s.passPoint = g.GetAllowedCompactionPoint()
	}
	switch {
	case s.hasConfig && s.config != *g.Config:
		s.keepsMoreRecords = s.keepsMoreRecords || keepsMoreRecords(&s.config, g.Config)
		s.config = *g.Config
	case !s.hasConfig && (g.IsInStep() || g.IsEstablishedLeader()):
		s.config, s.hasConfig, s.previousTarget = *g.Config, true, getCommittedTarget(g)
	}
}

// outlastsCompactPolicy reports whether passes toward the committed target still start after the compact policy has
// ended, so that all replicas serve the same records. They do not if the change may have succeeded already: after a
// restart, or if it came below version.Cluster4, where a leader may confirm it without waiting.
func outlastsCompactPolicy(g *group.Group) bool { return g.OutlastsCompactPolicy() }

// getMaxPassPoint returns the cleanup policy's bound on the compaction point of a new pass.
func getMaxPassPoint(g *group.Group) int64 {
	if g.Config == nil || g.Config.Compact || outlastsCompactPolicy(g) {
		return math.MaxInt64
	}
	return g.GetCompactionEnd().Point
}

// findHighestCompactedPoint returns how far this replica has compacted, or on a leader any member. It returns 0 if that
// is not above the log start.
func findHighestCompactedPoint(g *group.Group) int64 {
	point := g.GetCoverage().CompactedThrough
	if g.IsEstablishedLeader() {
		g.VisitProgress(func(progress raft.Progress) { point = max(point, progress.Status.CompactedThrough) })
	}
	if point = min(point, g.GetAllowedCompactionPoint()); point <= g.GetState().LogStart {
		return 0
	}
	return point
}

// IsRunningCancelledPass reports a pass that started before its target was cancelled, and still removes records.
func (c *Runner) IsRunningCancelledPass(g *group.Group) bool {
	return getState(g).isRewriting && getState(g).settings.passPoint > g.GetAllowedCompactionPoint()
}

// hasPendingPass reports whether this replica may still remove records on its way to target.
func hasPendingPass(g *group.Group, target compaction.Target) bool {
	target.LogStart = g.GetState().LogStart
	if !getState(g).isCompacting {
		target.CompactionPoint = min(target.CompactionPoint, getMaxPassPoint(g))
	}
	return compaction.IsNeeded(g.GetCoverage(), target)
}

// ConfirmCompactionEnd reports whether this replica lets a change of the settings succeed as far as the group's
// CompactionEnd is concerned. It requires HasFinishedPreviousPasses. With mayBePending, it suffices that the committed
// point covers this replica's passes. Otherwise the point must be final, which a leader proposes.
func (c *Runner) ConfirmCompactionEnd(g *group.Group, mayBePending bool) bool {
	switch end := g.GetCompactionEnd(); {
	case !end.IsPending:
		return true
	case !c.Stores.HasOpenStore(g) && g.GetState().CompactionPoint > g.GetState().LogStart: // its progress is unknown
	case mayBePending:
		return findHighestCompactedPoint(g) <= end.Point
	case g.CanPropose():
		g.ProposeCompactionEnd(findHighestCompactedPoint(g), true)
	}
	return false
}

// HasFinishedPreviousPasses reports that neither the leader nor a follower that could succeed it will remove a record
// which the current settings protect. It requires that the group has committed those. Once the compact policy has ended,
// only each replica knows whether it still compacts, so a follower then answers for itself.
func (c *Runner) HasFinishedPreviousPasses(g *group.Group) bool {
	if g.GetState().CompactionPoint <= g.GetState().LogStart {
		return true
	}
	if g.RefreshSettings(); g.Config == nil || c.IsRunningCancelledPass(g) {
		return false
	}
	if !g.IsEstablishedLeader() {
		return !g.Config.Compact && !hasPendingPass(g, getCommittedTarget(g))
	}
	settings := &getState(g).settings
	if settings.observeConfig(g); settings.keepsMoreRecords {
		settings.previousTarget, settings.keepsMoreRecords = getCommittedTarget(g), false
	}
	if !g.Config.Compact && hasPendingPass(g, getCommittedTarget(g)) {
		return false
	}
	if settings.compactPolicyTime == 0 {
		return true
	}
	target := settings.previousTarget
	target.CompactionPoint = min(target.CompactionPoint, g.GetAllowedCompactionPoint())
	isFinished := !hasPendingPass(g, target)
	if c.Now()-settings.compactPolicyTime > followerTimeout {
		return isFinished
	}
	g.VisitProgress(func(progress raft.Progress) {
		if progress.IsAlive && progress.WasInStep && progress.Status.CompactedThrough < target.CompactionPoint {
			isFinished = false
		}
	})
	return isFinished
}
