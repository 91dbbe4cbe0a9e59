package load

import "time"

// Redundancy is how little the commits of a node's groups depend on it while it catches up.
type Redundancy uint8

// The levels, in rising order.
const (
	Needed    Redundancy = iota // the node is in step, or some group has no quorum without it
	Awaited                     // every group has a quorum without it, but a commit has recently been late
	Redundant                   // no commit waits for it
	Unused                      // nearly all live records also bypass its WAL
)

// budgetFactors multiply the budgets of a node's own disk, and of the link on which it receives.
var budgetFactors = [...]struct{ disk, ingress float64 }{
	Needed:    {1, 1},
	Awaited:   {1, 3}, // late commits are common on a link with jitter, which most needs the allowance
	Redundant: {2.5, 3},
	Unused:    {5, 3},
}

// GetDiskFactor returns by how much the node's redundancy multiplies its disk's budget.
func (l Load) GetDiskFactor() float64 { return budgetFactors[l.Redundancy].disk }

// GetDiskBudget divides what the network leaves of the target. An append makes two round trips: the client's and
// the leader's. None waits for a redundant node.
func (l Load) GetDiskBudget() Budget {
	if l.Redundancy >= Redundant {
		return DivideTarget(time.Duration(float64(l.Budget.Target) * l.GetDiskFactor()))
	}
	return DivideTarget(max(l.Budget.Target-2*l.RoundTrip, l.Budget.Target/2))
}

// GetIngressBudget is Budget.Network for the backfill that the node receives.
func (l Load) GetIngressBudget() time.Duration {
	return time.Duration(float64(l.Budget.Network) * budgetFactors[l.Redundancy].ingress)
}
