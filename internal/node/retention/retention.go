// Package retention decides, on a group's leader, what the group deletes and compacts, and proposes those offsets.
package retention

import (
	"time"

	"pacelog/internal/load"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
)

// Planner makes one decision at a time for each group.
type Planner struct {
	*process.Context
	Dependencies

	exactSearchBudget load.TokenBucket

	peerClockTime time.Duration // when isClockConfirmed first found a peer's clock, or 0
	catalogCheck  catalogCheck
	ageSaveTime   time.Duration // the earliest for any replica
}

// Init must precede any other call.
func (p *Planner) Init(context *process.Context, dependencies Dependencies) {
	p.Context, p.Dependencies = context, dependencies
}

// groupState is this package's state for one replica.
type groupState struct {
	// finishedSizeSearch is the latest exact one whose result is committed.
	finishedSizeSearch sizeSearch
	isDeciding         bool
	schedule           decisionSchedule
	erasureCheckTime   time.Duration
	// nextAppendTime is that of the oldest record that the last search by age kept, or 0.
	nextAppendTime int64
	purgeWait      purgeWait
	logEnds        logEndHistory
	lagLogEnds     struct{ protected, due, covered logEndHistory } // see lagPolicy
	hasLoadedAges  bool
	ageSaveTime    time.Duration // of the next save, or 0

	isSavingTimeFloor, hasConfirmedTimes bool
	hasDelayedAppend                     bool // see AwaitsTimeFloor
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }
