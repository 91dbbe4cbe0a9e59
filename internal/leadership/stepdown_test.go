package leadership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

type modelGroup struct {
	Group
	leader     ids.Node
	changeTime time.Duration
}

// clusterModel is three nodes that hold every group, and carry out each other's plans at once.
type clusterModel struct {
	now       time.Duration
	planners  [3]Planner
	healths   [3]Health
	forced    [3]string
	groups    []*modelGroup
	transfers []Decision
	holds     map[string]int
}

var (
	wellHealth       = Health{HeadroomAge: maxHeadroomAge, Delay: 2 * time.Millisecond}
	overloadedHealth = Health{IsOverloaded: true, WasOverloaded: true, Delay: 100 * time.Millisecond, UnfitShare: 0.5}
	sheddingHealth   = Health{IsShedding: true, WasOverloaded: true, Delay: 2 * time.Millisecond}
)

func newClusterModel(groupCount int) *clusterModel {
	c := &clusterModel{now: time.Hour, healths: [3]Health{wellHealth, wellHealth, wellHealth}, holds: map[string]int{}}
	for i := range groupCount {
		c.groups = append(c.groups, &modelGroup{Group: Group{ID: ids.Group(i), BytesPerSecond: 150_000}, leader: ids.Node(i % 3)})
	}
	return c
}

func (c *clusterModel) getHealth(node ids.Node) Health {
	health := c.healths[node]
	for _, group := range c.groups {
		if group.leader == node {
			health.LeaderCount++
			health.BytesPerSecond += group.BytesPerSecond
		}
	}
	return health
}

func (c *clusterModel) getLeaderCounts() []int {
	return []int{c.getHealth(0).LeaderCount, c.getHealth(1).LeaderCount, c.getHealth(2).LeaderCount}
}

func (c *clusterModel) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += PlanInterval {
		// Every node plans from the same reports, as if the rounds were simultaneous.
		var decisions []Decision
		for node := range ids.Node(3) {
			input := PlannerInput{Now: c.now, Self: c.getHealth(node), ForcedReason: c.forced[node], MayBalance: true, GetHealth: c.getHealth}
			for _, group := range c.groups {
				if group.leader == node {
					group.MayMove, group.InStep = c.now-group.changeTime >= MinLeaderAge, []ids.Node{(node + 1) % 3, (node + 2) % 3}
					input.Groups = append(input.Groups, group.Group)
				}
			}
			decisions = append(decisions, c.planners[node].PlanTransfers(input)...)
		}
		for _, decision := range decisions {
			if decision.Target == ids.NoNode {
				c.holds[decision.Hold]++
				continue
			}
			c.groups[decision.Group].leader, c.groups[decision.Group].changeTime = decision.Target, c.now
			c.transfers = append(c.transfers, decision)
		}
	}
}

func TestOverloadedLeaderSpreadsItsGroupsOverSeveralRounds(t *testing.T) {
	c := newClusterModel(99)
	c.healths[0] = overloadedHealth
	c.runFor(PlanInterval)
	require.Len(t, c.transfers, 18, "a quarter of the load for each peer")
	c.runFor(3 * PlanInterval)
	require.ElementsMatch(t, []int{0, 49, 50}, c.getLeaderCounts())
	require.Equal(t, ReasonOverload, c.transfers[0].Reason)
	require.Contains(t, c.transfers[0].Detail, "delay 100ms")
}

func TestSuccessorCanObjectBeforeItHasEverything(t *testing.T) {
	c := newClusterModel(2000)
	c.healths[0], c.healths[1].IsInElectionBackoff = overloadedHealth, true
	c.runFor(time.Second)
	require.Len(t, c.transfers, 4*maxRoundGroupCount)
	c.healths[2] = Health{Delay: 20 * time.Millisecond}
	c.runFor(time.Minute)
	require.Len(t, c.transfers, 4*maxRoundGroupCount)
	require.Positive(t, c.holds[HoldNoSuccessor])
}

func TestOverloadedLeaderWaitsForAMinuteAfterAChange(t *testing.T) {
	c := newClusterModel(3)
	c.healths[0], c.groups[0].changeTime = overloadedHealth, c.now
	c.runFor(MinLeaderAge)
	require.Empty(t, c.transfers)
	require.Positive(t, c.holds[HoldRecentChange])
	c.runFor(PlanInterval)
	require.Len(t, c.transfers, 1)
}

func TestNoLeaderMovesWithoutAClearlyBetterNode(t *testing.T) {
	for name, peer := range map[string]Health{
		"overloaded too":   overloadedHealth,
		"almost as slow":   {Delay: 22 * time.Millisecond, HeadroomAge: maxHeadroomAge},
		"busy":             {Delay: 5 * time.Millisecond},
		"just recovered":   {Delay: 2 * time.Millisecond, HeadroomAge: 10 * time.Second, WasOverloaded: true},
		"shedding":         sheddingHealth,
		"with a backlog":   {Delay: 2 * time.Millisecond, Pressure: 0.4},
		"recently failing": {Delay: 2 * time.Millisecond, HeadroomAge: maxHeadroomAge, IsInElectionBackoff: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterModel(30)
			c.healths = [3]Health{overloadedHealth, peer, peer}
			c.runFor(10 * time.Minute)
			require.Empty(t, c.transfers)
			require.Positive(t, c.holds[HoldNoSuccessor])
		})
	}
}

func TestOnlyAsManyHotGroupsMoveAsNeeded(t *testing.T) {
	for hotCount, expected := range map[int]int{1: 0, 9: 6} {
		c := newClusterModel(30)
		c.healths[0] = sheddingHealth
		for i := range hotCount {
			c.groups[3*i].BytesPerSecond, c.groups[3*i].IsThrottled = 5e6, true
		}
		c.runFor(5 * time.Second)
		require.Len(t, c.transfers, expected)
	}
}

func TestSlowCommitsMoveGroupsOnlyFromTheBusiestNode(t *testing.T) {
	c := newClusterModel(30)
	c.healths[0].IsQueueing = true
	c.runFor(time.Minute)
	require.Empty(t, c.transfers, "a long link is no overload")
	for i := range 10 {
		c.groups[3*i].BytesPerSecond = 2e6
	}
	c.healths[1].WasQueueing, c.healths[2].WasQueueing = true, true
	c.runFor(5 * time.Second)
	require.Empty(t, c.transfers, "the commits of every node are slow")
	c.healths[1], c.healths[2] = wellHealth, wellHealth
	c.runFor(time.Second)
	require.NotEmpty(t, c.transfers)
	require.Equal(t, ReasonOverload, c.transfers[0].Reason)
	require.Less(t, c.getHealth(0).BytesPerSecond, 2*c.getHealth(1).BytesPerSecond+1)
}

func TestForcedStepdownIgnoresThePreviousChange(t *testing.T) {
	c := newClusterModel(300)
	for _, group := range c.groups {
		group.changeTime = c.now
	}
	c.forced[0], c.healths[1].IsFailed, c.healths[2] = ReasonDisk, true, overloadedHealth
	c.runFor(PlanInterval)
	require.Equal(t, []int{0, 100, 200}, c.getLeaderCounts())
}

func TestLeaderWithAGapHandsOver(t *testing.T) {
	c := newClusterModel(3)
	c.groups[0].HasGap = true
	c.runFor(PlanInterval)
	require.Len(t, c.transfers, 1)
	require.Equal(t, ReasonGap, c.transfers[0].Reason)
}

func TestLeadershipSpreadsBackByLoadOnce(t *testing.T) {
	c := newClusterModel(100)
	for i, group := range c.groups {
		group.leader, group.BytesPerSecond = ids.Node(1+i%2), 2e6/int64(i+1)
	}
	for _, unfit := range []Health{{HeadroomAge: maxHeadroomAge, IsInElectionBackoff: true}, {HeadroomAge: 30 * time.Second}} {
		c.healths[0] = unfit
		c.runFor(time.Minute)
		require.False(t, slices.ContainsFunc(c.transfers, func(transfer Decision) bool { return transfer.Target == 0 }))
	}
	c.healths[0] = wellHealth
	c.runFor(time.Minute)
	total := c.getHealth(0).BytesPerSecond + c.getHealth(1).BytesPerSecond + c.getHealth(2).BytesPerSecond
	for node := range ids.Node(3) {
		require.InEpsilon(t, total/3, c.getHealth(node).BytesPerSecond, 0.3)
		require.InEpsilon(t, 33, c.getHealth(node).LeaderCount, 0.4)
	}
	transferCount := len(c.transfers)
	c.runFor(10 * time.Minute)
	require.Len(t, c.transfers, transferCount)
}

func TestShutdownSpreadsItsTransfersUntilTheDeadline(t *testing.T) {
	for _, groupCount := range []int{30, 500} {
		var planner Planner
		input := PlannerInput{ForcedReason: ReasonShutdown, ForcedDeadline: 2500 * time.Millisecond, GetHealth: func(ids.Node) Health { return wellHealth }}
		for i := range groupCount {
			input.Groups = append(input.Groups, Group{ID: ids.Group(i), BytesPerSecond: 150_000, InStep: []ids.Node{1, 2}})
		}
		for ; len(input.Groups) > 0; input.Now += forcedPlanInterval {
			decisions := planner.PlanTransfers(input)
			require.NotEmpty(t, decisions)
			require.LessOrEqual(t, len(decisions), 1+groupCount/100)
			input.Groups = input.Groups[len(decisions):]
		}
		require.LessOrEqual(t, input.Now, input.ForcedDeadline)
	}
}

func TestIdleGroupsAndFailedDisksMoveAtOnce(t *testing.T) {
	for _, test := range []struct {
		bytesPerSecond int64
		deadline       time.Duration
	}{{0, time.Minute}, {150_000, 0}} {
		input := PlannerInput{ForcedReason: ReasonShutdown, ForcedDeadline: test.deadline, GetHealth: func(ids.Node) Health { return wellHealth }}
		for i := range 30 {
			input.Groups = append(input.Groups, Group{ID: ids.Group(i), BytesPerSecond: test.bytesPerSecond, InStep: []ids.Node{1, 2}})
		}
		require.Len(t, new(Planner).PlanTransfers(input), 30)
	}
}

func TestBacklogAloneMovesNoLeader(t *testing.T) {
	c := newClusterModel(30)
	c.healths[0] = Health{IsOverloaded: true, WasOverloaded: true, Delay: 2 * wellHealth.Delay, Pressure: 0.9, UnfitShare: 0.5}
	c.runFor(time.Minute)
	require.Empty(t, c.transfers)
	require.Positive(t, c.holds[HoldNoSuccessor])
}

func TestOverloadOfMostNodesMovesNothingToTheOthers(t *testing.T) {
	const peerCount = 11
	countTransfers := func(overloadedPeerCount int) (transferCount int) {
		input := PlannerInput{Now: time.Hour, Self: overloadedHealth, GetHealth: func(node ids.Node) Health {
			if int(node) < overloadedPeerCount {
				return overloadedHealth
			}
			return wellHealth
		}}
		input.Self.LeaderCount = 4 * peerCount
		for index := range input.Self.LeaderCount {
			inStep := []ids.Node{ids.Node(index % peerCount), ids.Node((index + 1) % peerCount)}
			input.Groups = append(input.Groups, Group{ID: ids.Group(index), MayMove: true, InStep: inStep})
		}
		for _, decision := range new(Planner).PlanTransfers(input) {
			if decision.Target != ids.NoNode {
				transferCount++
			}
		}
		return transferCount
	}
	require.Positive(t, countTransfers(3), "a slow rack hands its groups over")
	require.Zero(t, countTransfers(8))
}
