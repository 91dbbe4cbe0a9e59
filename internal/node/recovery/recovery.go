// Package recovery rebuilds a group that has lost its majority from current and quarantined copies, and deletes
// quarantined data that no group needs.
package recovery

import (
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node/process"
)

// Service runs one recovery at a time for each group.
type Service struct {
	*process.Context
	Dependencies

	isQuarantineListed bool
	isQuarantineEmpty  bool
	recoveringGroups   []ids.Group
}

// Init must precede any other call.
func (s *Service) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
}

func (s *Service) StartRecovery() {
	s.Calls.RegisterHandler(methodReadCopy, s.serveCopyRead)
	s.Calls.RegisterHandler(methodReadState, s.serveStateRead)
	s.Calls.RegisterHandler(methodConfirmMajorities, s.serveMajorityConfirmations)
}

// IsRecovering reports that a recovery on this node may be using the group's quarantined stores.
func (s *Service) IsRecovering(id ids.Group) bool { return slices.Contains(s.recoveringGroups, id) }
