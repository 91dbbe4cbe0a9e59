// Package admission decides whether a leader takes a new batch now. Package appends decides whose batch is next.
// See journal/admission.md.
package admission

import (
	"time"

	"pacelog/internal/load"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
)

// Controller applies the hard bounds of the node and of each group, and then the node's window.
type Controller struct {
	*process.Context
	Dependencies

	window           window
	uncommittedBytes int
	processorTime    load.RateMeter // in nanoseconds
	commits          load.CommitCounts
	followerDelay    time.Duration // the highest of RecordFollowerDelay since UpdateLimits
}

// Init must precede any other call.
func (c *Controller) Init(context *process.Context, dependencies Dependencies) {
	c.Context, c.Dependencies = context, dependencies
	c.window = newWindow()
}

// groupState is this package's state for one replica.
type groupState struct {
	uncommittedBytes int // as counted in the node's total
	ticketBytes      int
	progressTime     time.Duration // when a ticket was last released, or the first was issued
	// An overdue group admits nothing, and its tickets have left the window, so that it blocks no other group.
	isOverdue bool
	lagExpiry time.Duration // 0 unless isLagging
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }

func (c *Controller) GetUncommittedBytes() int { return c.uncommittedBytes }

// TakeCommitCounts returns the commits since its previous call.
func (c *Controller) TakeCommitCounts() (counts load.CommitCounts) {
	counts, c.commits = c.commits, load.CommitCounts{}
	return counts
}
