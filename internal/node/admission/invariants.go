package admission

import (
	"errors"

	"pacelog/internal/invariant"
	"pacelog/internal/node/group"
)

// CheckInvariants compares the node's totals with the parts of groups, which are all open replicas.
func (c *Controller) CheckInvariants(groups []*group.Group) error {
	var uncommittedBytes, inflightBytes, laggingBytes int
	for _, g := range groups {
		state := getState(g)
		uncommittedBytes += state.uncommittedBytes
		if !state.isOverdue {
			inflightBytes += state.ticketBytes
		}
		if !state.isOverdue && state.isLagging() {
			laggingBytes += state.ticketBytes
		}
	}
	return errors.Join(
		invariant.CheckTotal("admission.uncommittedBytes", c.uncommittedBytes, uncommittedBytes),
		invariant.CheckTotal("admission.window.inflightBytes", c.window.inflightBytes, inflightBytes),
		invariant.CheckTotal("admission.window.laggingBytes", c.window.laggingBytes, laggingBytes),
	)
}
