// Package backfill connects the replicas to the catch-up engine, and decides which of them bypass the WAL meanwhile.
package backfill

import (
	"time"

	"pacelog/internal/load"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
)

// Coordinator is the engine's catchup.Host.
type Coordinator struct {
	*process.Context
	Dependencies

	redundancy load.Redundancy
	// isBypassAllowed lasts from when a large backfill moves until it has ended or stalled.
	isBypassAllowed bool
	bypassStartTime time.Duration
	hasRoomForAll   bool // see releasePlan
	releasingCount  int  // likewise
}

// Init must precede any other call.
func (c *Coordinator) Init(context *process.Context, dependencies Dependencies) {
	c.Context, c.Dependencies = context, dependencies
}

// GetRedundancy returns load.Load.Redundancy.
func (c *Coordinator) GetRedundancy() load.Redundancy { return c.redundancy }

// IsEndingBypass reports that replicas which have left the bypass of the WAL wait for a sync to be in step.
func (c *Coordinator) IsEndingBypass() bool { return c.releasingCount > 0 }

// groupState is this package's state for one replica.
type groupState struct {
	urgentUntil time.Duration
	engineView  backfillReplica
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }
