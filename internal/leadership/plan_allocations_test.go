package leadership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestPlanAllocatesNothingForEachHeldGroup(t *testing.T) {
	const groupCount = 3000
	c := newClusterModel(groupCount)
	c.healths[0] = overloadedHealth
	input := PlannerInput{Now: c.now, Self: c.getHealth(0), GetHealth: c.getHealth}
	for _, group := range c.groups {
		group.InStep = []ids.Node{1, 2}
		input.Groups = append(input.Groups, group.Group)
	}
	require.Less(t, testing.AllocsPerRun(5, func() { require.Len(t, c.planners[0].PlanTransfers(input), groupCount) }), float64(groupCount/10))
}
