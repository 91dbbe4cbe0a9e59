// Package admission decides whether a leader takes a new batch now.
package admission

import (
	"pacelog/internal/leadership"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
)

// Controller applies the node's hard bounds, and then the rates of leadership.Admission.
type Controller struct {
	*process.Context
	Dependencies

	rates            *leadership.Admission
	uncommittedBytes int
}

// Init must precede any other call.
func (c *Controller) Init(context *process.Context, dependencies Dependencies) {
	c.Context, c.Dependencies = context, dependencies
	c.rates = leadership.NewAdmission()
}

// groupState is this package's state for one replica.
type groupState struct {
	uncommittedBytes int // as counted in the node's total
	flow             leadership.Flow
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }

func (c *Controller) GetUncommittedBytes() int { return c.uncommittedBytes }
