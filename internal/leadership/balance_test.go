package leadership

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// fleetModel is three racks. Each group has a replica in each, and all nodes plan from the same reports.
type fleetModel struct {
	now           time.Duration
	random        *rand.Rand
	planners      []Planner
	groups        []*fleetGroup
	transferCount int
}

type fleetGroup struct {
	replicas       [3]ids.Node
	leader         ids.Node
	bytesPerSecond int64
	changeTime     time.Duration
}

// newFleetModel puts every leader in the first rack.
func newFleetModel(nodeCount, groupCount int, getRate func(index int) int64) *fleetModel {
	f := &fleetModel{now: time.Hour, random: rand.New(rand.NewPCG(1, 0)), planners: make([]Planner, nodeCount)}
	for index := range groupCount {
		f.groups = append(f.groups, &fleetGroup{bytesPerSecond: getRate(index)})
	}
	for rack := range 3 {
		for position, index := range f.random.Perm(groupCount) {
			f.groups[index].replicas[rack] = ids.Node(position%(nodeCount/3)*3 + rack)
			f.groups[index].leader = f.groups[index].replicas[0]
		}
	}
	return f
}

// runFor measures each rate with an error of up to 20%.
func (f *fleetModel) runFor(duration time.Duration) {
	inputs := make([]PlannerInput, len(f.planners))
	getHealth := func(node ids.Node) Health { return inputs[node].Self }
	for end := f.now + duration; f.now < end; f.now += PlanInterval {
		for node := range inputs {
			inputs[node] = PlannerInput{Now: f.now, Self: wellHealth, MayBalance: true, GetHealth: getHealth, Groups: inputs[node].Groups[:0]}
		}
		for index, group := range f.groups {
			input, rate := &inputs[group.leader], group.bytesPerSecond*(80+f.random.Int64N(41))/100
			input.Self.LeaderCount++
			input.Self.BytesPerSecond += rate
			input.Groups = append(input.Groups, Group{
				ID: ids.Group(index), BytesPerSecond: rate, MayMove: f.now-group.changeTime >= MinLeaderAge,
				InStep: []ids.Node{group.replicas[(group.leader+1)%3], group.replicas[(group.leader+2)%3]},
			})
		}
		for node := range inputs {
			for _, decision := range f.planners[node].PlanTransfers(inputs[node]) {
				f.groups[decision.Group].leader, f.groups[decision.Group].changeTime = decision.Target, f.now
				f.transferCount++
			}
		}
	}
}

// getPeakRatio returns the busiest node's traffic as a multiple of the mean.
func (f *fleetModel) getPeakRatio() float64 {
	rates, sum := make([]int64, len(f.planners)), int64(0)
	for _, group := range f.groups {
		rates[group.leader] += group.bytesPerSecond
		sum += group.bytesPerSecond
	}
	return float64(slices.Max(rates)) * float64(len(rates)) / float64(sum)
}

func TestTrafficOfOneRackSpreadsWithinAMinuteAndStays(t *testing.T) {
	t.Parallel()
	for nodeCount, groupCount := range map[int]int{6: 280, 60: 2000, 600: 10_000} {
		f := newFleetModel(nodeCount, groupCount, func(index int) int64 { return 50_000 * int64(1+index%5) })
		f.runFor(time.Minute)
		t.Logf("%d nodes: peak ratio %.2f after %d transfers", nodeCount, f.getPeakRatio(), f.transferCount)
		require.Less(t, f.getPeakRatio(), 1.35, "%d nodes", nodeCount)
		transferCount := f.transferCount
		require.Less(t, transferCount, groupCount*5/6, "two thirds of the groups must move")
		if nodeCount > 60 {
			continue // a simulated minute of this size takes seconds
		}
		f.runFor(90 * time.Second)
		t.Logf("%d nodes: peak ratio %.2f after %d transfers", nodeCount, f.getPeakRatio(), f.transferCount)
		require.Less(t, f.transferCount-transferCount, groupCount/20, "%d nodes", nodeCount)
	}
}

func TestIdleLeadersDoNotOffsetBusyOnes(t *testing.T) {
	t.Parallel()
	f := newFleetModel(3, 90, func(int) int64 { return 0 })
	for index, group := range f.groups {
		group.leader = ids.Node(index / 30)
		if index%30 < []int{2, 14, 14}[group.leader] {
			group.bytesPerSecond = 150_000
		}
	}
	f.runFor(time.Minute)
	require.LessOrEqual(t, f.getPeakRatio(), 1.1)
	transferCount := f.transferCount
	f.runFor(10 * time.Minute)
	require.Equal(t, transferCount, f.transferCount)
}

func TestQuietGroupsStayIfTheyCannotEvenTheTrafficOfHotOnes(t *testing.T) {
	t.Parallel()
	const hotCount = 4
	f := newFleetModel(6, 2500, func(index int) int64 { return 500_000 / int64(index+50) })
	for index, group := range f.groups {
		if group.leader = group.replicas[index%3]; index < hotCount {
			group.bytesPerSecond = 6_000_000
		}
	}
	f.runFor(time.Minute)
	require.LessOrEqual(t, f.transferCount, hotCount)
}

func TestQuietGroupsStayOnNodesThatAreAlmostIdleBesideBusyOnes(t *testing.T) {
	t.Parallel()
	f := newFleetModel(6, 2500, func(int) int64 { return 200 })
	hasHotGroup := map[ids.Node]bool{0: true, 1: true}
	for index, group := range f.groups {
		switch group.leader = group.replicas[index%3]; {
		case !hasHotGroup[group.leader]:
			group.bytesPerSecond, hasHotGroup[group.leader] = 5_000_000, true
		case group.leader == 0:
			group.bytesPerSecond *= 3
		}
	}
	f.runFor(time.Minute)
	require.Zero(t, f.transferCount)
}

func TestQuietGroupsDoNotMoveTogetherWithAHotOne(t *testing.T) {
	t.Parallel()
	const hotCount = 4
	f := newFleetModel(3, 300, func(int) int64 { return 9_000 })
	for index, group := range f.groups {
		if group.leader = group.replicas[index%3]; index < hotCount {
			group.leader, group.bytesPerSecond = 0, 6_000_000
		}
	}
	f.runFor(time.Minute)
	require.LessOrEqual(t, f.transferCount, hotCount)
}
