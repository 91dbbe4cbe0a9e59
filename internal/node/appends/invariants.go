package appends

import (
	"errors"

	"pacelog/internal/invariant"
	"pacelog/internal/node/group"
)

// CheckInvariants compares the totals of the held appends with the flows of groups, which are all open replicas.
func (s *Service) CheckInvariants(groups []*group.Group) error {
	var heldBytes, queuedGroupCount, flowCount, senderCount int
	for _, g := range groups {
		state, isQueued, groupBytes := getState(g), false, 0
		for _, f := range state.flows {
			isQueued = isQueued || f.turn.IsQueued()
			for _, request := range f.requests {
				groupBytes += request.getCost()
			}
		}
		if err := invariant.CheckTotal("a group's heldBytes", state.heldBytes, groupBytes); err != nil {
			return err
		}
		heldBytes += groupBytes
		if isQueued {
			queuedGroupCount++
		}
		flowCount += len(state.flows)
		senderCount += len(state.flowsBySender)
	}
	return errors.Join(
		invariant.CheckTotal("appends.heldBytes", s.heldBytes, heldBytes),
		invariant.CheckTotal("the fair queue's groupCount", s.queue.GetGroupCount(), queuedGroupCount),
		invariant.CheckTotal("the length of flowsBySender", senderCount, flowCount),
		invariant.CheckTotal("the length of appends.checks", s.checks.GetLength(), flowCount),
	)
}
