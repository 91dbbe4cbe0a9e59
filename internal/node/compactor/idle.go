package compactor

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/raft"
	"pacelog/internal/storage/compaction"
)

// GetIdleDeadline implements activity.Component.
func (c *Runner) GetIdleDeadline(g *group.Group) time.Duration {
	state := getState(g)
	switch {
	case !state.settings.hasConfig || state.settings.config != *g.Config || compaction.IsNeeded(g.GetCoverage(), getCommittedTarget(g)):
		return 0
	case !g.Config.Compact:
		return raft.NoDeadline
	case state.sampling.sampler == nil || state.isCompacting || state.writeError != nil || c.isBehindTarget(g) ||
		c.getDebtAfterReading(g, 0) > 0 || c.needsSampling(g):
		return 0
	}
	deadline := raft.NoDeadline
	// needsSampling can become true at these times.
	for _, changeTime := range [...]time.Duration{state.compactionTime, state.sampling.startTime + samplingInterval} {
		if changeTime >= c.Now() {
			deadline = min(deadline, changeTime)
		}
	}
	if state.maxProtectedBytes > 0 {
		deadline = min(deadline, c.Now()+max(time.Second/2, group.GetPollInterval(g.Config.MinCompactionLagMillis)))
	}
	return deadline
}
