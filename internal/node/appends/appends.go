// Package appends takes an append through its steps: validate, deduplicate, admit, propose, answer.
package appends

import (
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/node/stats"
)

// Service runs the appends of all groups, and holds those that must wait.
type Service struct {
	*process.Context
	Dependencies

	heldBytes     int
	windowWaiters []*group.Group // with appends that wait for the window of heavy appends, in turn
	appendMonitor appendMonitor
}

// Init must precede any other call.
func (s *Service) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
}

// groupState is this package's state for one replica.
type groupState struct {
	heldAppends      []*Request
	heldBytes        int
	isRetryScheduled bool
	isWindowWaiter   bool
	acknowledged     stats.Traffic
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }

func (s *Service) GetAcknowledged(g *group.Group) stats.Traffic { return getState(g).acknowledged }
