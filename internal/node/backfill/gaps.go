package backfill

import (
	"fmt"
	"time"

	"pacelog/internal/catchup"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// RequireBackfill moves the replica's gaps to the front of the queue, because a read needs them.
func (c *Coordinator) RequireBackfill(g *group.Group) {
	getState(g).urgentUntil = c.Now() + 5*time.Second
	c.CatchUp.AddGroup(g.ID)
}

// IsOutOfSpace reports that the disk has no space for a backfill of the replica's entries.
func (c *Coordinator) IsOutOfSpace(g *group.Group) bool { return !c.HasDiskSpace(g.ID, false) }

// HasUnfillableGap reports that the replica leads with a gap that no live member offers.
func (c *Coordinator) HasUnfillableGap(g *group.Group) bool {
	if g.GetLeaderTerm() == 0 || !c.Stores.HasOpenStore(g) || len(g.GetGaps()) == 0 {
		return false
	}
	hasCompleteFollower := false
	g.VisitProgress(func(progress raft.Progress) {
		hasCompleteFollower = hasCompleteFollower || (progress.IsAlive && progress.IsInStep)
	})
	progress := c.CatchUp.GetProgress(g.ID)
	return !hasCompleteFollower && progress != nil && progress.Decision == catchup.NoOfferDecision
}

// DescribeUnfillableGaps returns at most one sentence.
func (c *Coordinator) DescribeUnfillableGaps() []string {
	var affected []*group.Group
	for _, g := range c.Groups.ListActiveGroups() {
		if g.Placement != nil && c.HasUnfillableGap(g) {
			affected = append(affected, g)
		}
	}
	if len(affected) == 0 {
		return nil
	}
	name := affected[0].Placement.GetName()
	return []string{fmt.Sprintf("no live replica of %s holds offset %d (groups with such a gap: %d); reads and compaction stop there, "+
		"and a compacted group refuses appends at its size bound; start the stopped nodes, or run `pacelog group recover %s`",
		name, affected[0].GetGaps()[0].Start, len(affected), name)}
}
