package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveRangeIncludesEveryAllowedMove(t *testing.T) {
	for _, fleet := range []struct {
		rackSizes    []int
		replicaCount int
	}{{[]int{20, 20, 20}, 3}, {[]int{20, 20, 20}, 5}, {[]int{20, 20, 20}, 1}, {[]int{40, 20, 2}, 3}, {[]int{15, 15, 15, 15}, 3}} {
		t.Run(fmt.Sprint(fleet), func(t *testing.T) {
			m := newModel(t, fleet.rackSizes...)
			m.createTopic("fleet", 200, fleet.replicaCount)
			for range 20 { // stretches the groups
				m.addNode(0)
			}
			l := newLayout(m.catalog, m.getView())
			for _, source := range l.ring {
				for _, group := range source.groups {
					source.moveRange = moveRange{}
					l.extendMoveRange(source, group)
					for _, target := range l.ring {
						if l.canMove(group, source, target) {
							require.True(t, l.isInMoveRange(source, target), "group %d from node %d to %d", group.ID, source.ID, target.ID)
						}
					}
				}
			}
		})
	}
}

func BenchmarkPlan48000GroupsInThreeRacks(b *testing.B) {
	m := newModel(b, 67, 67, 66)
	m.createTopic("events", 2000, 3)
	for b.Loop() {
		_, err := Plan(m.catalog, m.getView(), Command{CreateTopic: &CreateTopic{Name: "fleet", GroupCount: 48_000, ReplicaCount: 3}})
		require.Nil(b, err)
	}
}
