package routing

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// GetIdleDeadline implements activity.Component.
func (t *Table) GetIdleDeadline(g *group.Group) time.Duration {
	entry := t.entries[g.ID]
	if g.LedTerm == 0 {
		if entry != nil && entry.View.Leader == t.Config.ID {
			return 0
		}
		return raft.NoDeadline
	}
	var buffer [8]ids.Node
	if entry == nil || entry.View.Term != g.LedTerm || entry.Membership != g.GetCommittedMembership() ||
		!slices.Equal(entry.View.InStep, t.listInStepNodes(buffer[:0], g, entry)) {
		return 0
	}
	deadline := g.GetInStepExpiry()
	if remaining := inheritedInStepAge - g.GetLeaderAge(); remaining > 0 {
		g.VisitProgress(func(progress raft.Progress) {
			if progress.IsAlive && !progress.WasInStep {
				deadline = min(deadline, t.Now()+remaining-1)
			}
		})
	}
	return deadline
}
