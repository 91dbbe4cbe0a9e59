// Package health measures whether a node is fit to lead, and whether its WAL takes other leaders' entries.
package health

import (
	"time"

	"pacelog/internal/leadership"
	"pacelog/internal/node/process"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

// Monitor computes the health that heartbeats carry.
type Monitor struct {
	*process.Context
	Dependencies

	monitor           leadership.Monitor
	health            leadership.Health
	electionPriority  raft.ElectionPriority
	diskProblem       string
	prefersLedGroups  bool
	flushProgressTime time.Duration
	flushedBytes      int64
	rateTime          time.Duration // a starved loop has few ticks, so rateInterval goes by the clock
	outcomeTime       time.Duration // of the last judgeOutcome
	// usages is the background work completed so far, which last changed at diskProgressTime.
	usages           [iosched.ClassCount]vfs.Usage
	diskProgressTime time.Duration

	isResigning        bool
	isCutOffFromQuorum bool // of any group, as of rateTime
}

// Init must precede any other call.
func (m *Monitor) Init(context *process.Context, dependencies Dependencies) {
	m.Context, m.Dependencies = context, dependencies
}

func (m *Monitor) GetDiskProblem() string { return m.diskProblem }

func (m *Monitor) GetElectionPriority() raft.ElectionPriority { return m.electionPriority }

func (m *Monitor) GetHealth() leadership.Health { return m.health }

func (m *Monitor) IsResigning() bool { return m.isResigning }

func (m *Monitor) PrefersLedGroups() bool { return m.prefersLedGroups }
