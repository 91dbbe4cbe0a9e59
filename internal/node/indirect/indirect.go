// Package indirect finds the nodes that answer only through a peer. Clients can usually reach such a node too. Its
// routes serve clients only: consensus and the safety checks use direct links.
package indirect

import (
	"sync/atomic"

	"pacelog/internal/ids"
	"pacelog/internal/node/process"
)

// Router holds a proxy for each such node.
type Router struct {
	*process.Context
	Dependencies

	routes       map[ids.Node]*indirectRoute // of the nodes without a direct link
	searchCursor int
	published    atomic.Pointer[indirectTopology] // nil without any route
}

// Init must precede any other call.
func (t *Router) Init(context *process.Context, dependencies Dependencies) {
	t.Context, t.Dependencies = context, dependencies
}
