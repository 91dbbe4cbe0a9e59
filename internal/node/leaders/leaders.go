// Package leaders moves the leadership and the members of the groups that a node leads.
package leaders

import (
	"slices"
	"sync/atomic"
	"time"

	"pacelog/internal/leadership"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
)

// Supervisor describes those groups to leadership.Planner, and carries out its decisions.
type Supervisor struct {
	*process.Context
	Dependencies

	planner         leadership.Planner
	describedGroups []leadership.Group // the buffer of each plan
	links           *leadership.LinkProber
	planTime        time.Duration // a starved loop has few ticks, so plans go by the clock
	resignDeadline  time.Duration
	// handoverDeadline is when the last unscheduled transfer of a resignation begins.
	handoverDeadline time.Duration
	onResigned       func(error)
	isDeparting      bool // see scheduleHandovers
	lastHandoverTime time.Duration
	confirmations    catalogConfirmations
	// lastTransferTime is when the last planned transfer began or the last leadership ended, or 0.
	lastTransferTime time.Duration
	hasLeftAsUnfit   atomic.Bool
}

// Init must precede any other call.
func (s *Supervisor) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
	s.links = leadership.NewLinkProber(s.Config.ID, s)
}

// groupState is this package's state for one replica.
type groupState struct {
	isLeaving      bool // a membership change waits for this leader to hand over
	commitProgress leadership.CommitProgress
	heldTransfer   string
	handoverTime   time.Duration // see scheduleHandovers
	fallback       fallbackState
	attempt        transferAttempt

	observedPlacement observedPlacement
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }

// MeasureLeaders updates the state of the links, the progress of commits and the node's health.
func (s *Supervisor) MeasureLeaders(latencyTarget time.Duration) {
	if s.links.CheckDegraded(s.Now()) {
		s.Health.RecordLeaderFailure()
	}
	wasFailed := s.Health.GetHealth().IsFailed
	s.measureCommits(latencyTarget)
	if !wasFailed && s.Health.GetHealth().IsFailed {
		// The failure must precede this node's transfers, or a successor that has failed too hands the groups back.
		s.Peers.SendHeartbeats()
	}
}

func (s *Supervisor) measureCommits(latencyTarget time.Duration) {
	for _, g := range s.Groups.ListActiveGroups() {
		if g.LedTerm != 0 {
			getState(g).commitProgress.Observe(s.Now(), g.GetCommitIndex(), g.GetLastIndex(), latencyTarget)
		}
	}
	s.Health.UpdateHealth(latencyTarget)
}

// TickTransfers moves leaderships, and completes Resign.
func (s *Supervisor) TickTransfers() {
	if (s.Health.GetHealth().IsFailed && s.Health.GetHealth().LeaderCount > 0) ||
		s.Now()-s.planTime >= leadership.PlanInterval {
		s.planTime = s.Now()
		s.planTransfers()
	}
	sinceTransfer := s.Now() - s.lastTransferTime
	s.hasLeftAsUnfit.Store(s.Health.GetHealth().IsUnfit() && s.lastTransferTime != 0 &&
		sinceTransfer > 2*leadership.PlanInterval && sinceTransfer < leadership.MinLeaderAge)
	if s.onResigned != nil && (s.Now() >= s.resignDeadline ||
		!slices.ContainsFunc(s.Groups.ListGroups(), s.isHandingOver)) {
		s.FinishResign()
	}
}

// HasLeftAsUnfit reports that this node is unfit, and has finished handing over groups within the last minute. Any
// goroutine may call it.
func (s *Supervisor) HasLeftAsUnfit() bool { return s.hasLeftAsUnfit.Load() }

func (s *Supervisor) GetHeldTransfer(g *group.Group) string { return getState(g).heldTransfer }
