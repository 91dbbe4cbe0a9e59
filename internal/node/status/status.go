// Package status describes a node and its replicas, and decides whether the node is ready. It changes no other
// component.
package status

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/process"
)

// Reporter builds reports.
type Reporter struct {
	*process.Context
	Dependencies

	lostVoters       lostVoterCheck
	foreignNodeTimes map[ids.Node]time.Duration
	duplicate        duplicateNode
	storeCheck       storeCheck
}

// Init must precede any other call.
func (r *Reporter) Init(context *process.Context, dependencies Dependencies) {
	r.Context, r.Dependencies = context, dependencies
	r.foreignNodeTimes = map[ids.Node]time.Duration{}
}
