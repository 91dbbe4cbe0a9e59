// Package compactor runs key compaction toward each group's committed target, and bounds the uncompacted log.
package compactor

import (
	"time"

	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/compaction"
)

// Runner selects and runs the passes of all replicas.
type Runner struct {
	*process.Context
	Dependencies

	compactionCount int
	tasks           []*slotTask // those with a slot, and the abandoned ones
	maxDebt         float64     // of compaction, among the replicas
	replacement     replacement
}

// Init must precede any other call.
func (c *Runner) Init(context *process.Context, dependencies Dependencies) {
	c.Context, c.Dependencies = context, dependencies
}

// groupState is this package's state for one replica.
type groupState struct {
	isRewriting    bool          // a pass runs
	isCompacting   bool          // or sampling
	passRawBytes   int64         // an estimate of what the running pass has read
	compactionTime time.Duration // of the last attempt
	behindSince    time.Duration // see surveyErasure
	hasCatchUpDebt bool          // a catch-up has postponed its passes, and they have not made up for that
	writeError     error         // a media error of the last pass
	// maxStepDuration covers the last finished pass and all later steps.
	maxStepDuration time.Duration
	// earlierTarget is a committed target that a gap has kept the store from reaching.
	earlierTarget compaction.Target
	sampling      samplingState
	settings      settingsState
	round         replacementRound
	// protectedBytes estimates, and maxProtectedBytes bounds, the records within the minimum compaction lag.
	protectedBytes, maxProtectedBytes int64
	unstableBytes, maxUnstableBytes   int64 // see refreshUnstableBytes
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }

// IsRewriting reports a pass in progress.
func (c *Runner) IsRewriting(g *group.Group) bool { return getState(g).isRewriting }

// HasUrgentDebt reports that some replica is halfway to the bound at which its appends stop.
func (c *Runner) HasUrgentDebt() bool { return c.maxDebt > urgentDebt }
