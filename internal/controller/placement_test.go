package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pacelog/internal/ids"
)

func TestPlacementIsBalancedAndBounded(t *testing.T) {
	for _, fleet := range []struct{ rackCount, rackSize, groupCount, replicaCount int }{
		{3, 1, 7, 3}, {3, 2, 200, 3}, {3, 2, 200, 5}, {15, 4, 2000, 3}, {15, 4, 2000, 5}, {3, 20, 2000, 3}, {50, 4, 20_000, 3},
	} {
		t.Run(fmt.Sprint(fleet), func(t *testing.T) {
			m := newModel(t, slices.Repeat([]int{fleet.rackSize}, fleet.rackCount)...)
			m.createTopic("fleet", fleet.groupCount, fleet.replicaCount)
			m.requireNoRackMajority()
			figures := m.measurePlacement()
			require.LessOrEqual(t, figures.leaders.max-figures.leaders.min, 1)
			require.LessOrEqual(t, figures.replicas.max-figures.replicas.min, 1+figures.replicas.max/32)
			require.LessOrEqual(t, figures.peers.max, 2*peerDistance)
			require.Zero(t, m.converge(), "a new topic needs no move")
		})
	}
}

func TestSmallTopicsSpreadOverAllNodes(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	for i := range 60 {
		m.createTopic(fmt.Sprint("topic", i), 1, 3)
	}
	figures := m.measurePlacement()
	require.Equal(t, span{10, 10}, figures.leaders)
	require.LessOrEqual(t, figures.replicas.max-figures.replicas.min, 2)
}

func TestPlacementIsDeterministic(t *testing.T) {
	run := func() *model {
		m := newModel(t, 7, 7, 8)
		m.createTopic("a", 300, 3)
		m.createTopic("b", 100, 5)
		m.addNode(0)
		require.Nil(t, m.setState(3, NodeDecommissioning))
		m.converge()
		return m
	}
	require.Equal(t, run().log, run().log)
}

func TestMetadataVoters(t *testing.T) {
	for _, test := range []struct {
		rackSizes  []int
		voterCount int
	}{{[]int{1}, 1}, {[]int{1, 1}, 1}, {[]int{3}, 3}, {[]int{2, 1, 1}, 3}, {[]int{3, 1, 1}, 3}, {[]int{2, 2, 2}, 5}, {[]int{20, 20, 20}, 5}} {
		m := newModel(t, test.rackSizes...)
		require.Len(t, m.catalog.Groups[ids.MetadataGroup].Voters, test.voterCount, "racks %v", test.rackSizes)
		if len(test.rackSizes) >= 3 {
			m.requireNoRackMajority()
		}
		require.Zero(t, m.converge())
	}
}

func TestMetadataGroupGrowsWithTheCluster(t *testing.T) {
	m := newModel(t, 1)
	for rack := 1; rack < 6; rack++ {
		m.addNode(rack % 3)
		m.converge()
	}
	require.Len(t, m.catalog.Groups[ids.MetadataGroup].Voters, 5)
	m.requireNoRackMajority()
}

func TestNewGroupsAvoidDeadAndDrainedNodes(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	m.downtimes[1] = time.Second
	require.Nil(t, m.setState(3, NodeDrained))
	m.createTopic("fleet", 40, 3)
	for _, id := range m.catalog.Topics["fleet"].Groups {
		require.NotContains(t, m.catalog.Groups[id].Voters, ids.Node(1))
		require.NotEqual(t, ids.Node(3), m.catalog.Groups[id].InitialVoters[0].Node)
	}

	m.downtimes[2] = time.Second
	m.createTopic("during-outage", 10, -1)
	require.Equal(t, 3, m.catalog.Topics["during-outage"].ReplicaCount)
	m.requireNoRackMajority()

	m.downtimes[3], m.downtimes[4] = time.Second, time.Second
	require.ErrorContains(t, m.tryCommand(Command{CreateTopic: &CreateTopic{Name: "late", GroupCount: 1, ReplicaCount: 3}}), "too few nodes")
}

func TestJoinMovesLittleMoreThanTheNewShare(t *testing.T) {
	m := newModel(t, slices.Repeat([]int{4}, 15)...)
	m.createTopic("fleet", 2000, 3)
	joined := m.addNode(0)
	m.converge()
	m.requireNoRackMajority()
	require.GreaterOrEqual(t, m.countPlacements(joined), 90)
	require.LessOrEqual(t, m.moveCount, 125)
}

func TestUnfinishedMovesBlockFurtherOnes(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("fleet", 100, 3)
	joined := m.addNode(0)
	require.True(t, m.reconcileOnce())
	require.False(t, m.reconcileOnce())
	require.Equal(t, m.catalog.Settings.MaxMovesPerNode, m.countPlacements(joined))
}

func TestDecommission(t *testing.T) {
	for _, downtime := range []time.Duration{0, time.Second} {
		m := newModel(t, 3, 2, 2)
		m.createTopic("fleet", 100, 3)
		m.downtimes[1] = downtime
		require.Contains(t, m.catalog.Groups[ids.MetadataGroup].Voters, ids.Node(1))
		require.Nil(t, m.setState(1, NodeDecommissioning))
		m.converge()
		require.Equal(t, NodeDecommissioned, m.catalog.Nodes[1].State)
		require.Zero(t, m.countPlacements(1))
		m.requireNoRackMajority()
		require.Equal(t, CodeConflict, m.setState(1, NodeActive).Code)
		returned := Node{ID: 1, Incarnation: 7}
		require.ErrorContains(t, m.tryCommand(Command{RegisterNode: &returned}), "was decommissioned")
	}
}

func TestDecommissionWaitsForTheMembership(t *testing.T) {
	m := newModel(t, 2, 1, 1)
	m.createTopic("fleet", 2, 3)
	require.Nil(t, m.setState(1, NodeDecommissioning))
	for m.reconcileOnce() {
	}
	require.Zero(t, m.countPlacements(1))
	require.Equal(t, NodeDecommissioning, m.catalog.Nodes[1].State, "the old membership still has the node")
	clear(m.views)
	require.False(t, m.reconcileOnce(), "a new metadata leader knows no membership yet")
	m.converge()
	require.Equal(t, NodeDecommissioned, m.catalog.Nodes[1].State)
}

func TestCancelRevertsUnfinishedMoves(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	m.createTopic("fleet", 100, 3)
	before := m.countPlacements(1)
	require.Nil(t, m.setState(1, NodeDecommissioning))
	m.reconcileOnce()
	require.Less(t, m.countPlacements(1), before)
	require.Nil(t, m.setState(1, NodeActive))
	require.Equal(t, before, m.countPlacements(1))
}

func TestDecommissionIsRefusedOrBlockedWithoutReceiver(t *testing.T) {
	require.ErrorContains(t, newModel(t, 1).setState(1, NodeDecommissioning), "last node")
	m := newModel(t, 1, 1, 1)
	m.createTopic("fleet", 3, 3)
	require.ErrorContains(t, m.setState(1, NodeDecommissioning), `cannot hold topic "fleet"`)

	m.downtimes[m.addNode(0)] = time.Second
	require.Nil(t, m.setState(1, NodeDecommissioning))
	require.Zero(t, m.converge())
	require.Len(t, GetBlockedGroups(m.catalog, m.getView(), 1), 4)
	clear(m.downtimes)
	require.Empty(t, GetBlockedGroups(m.catalog, m.getView(), 1))
}

func TestDeadNodeIsReplacedAfterTimeoutOutsideMaintenance(t *testing.T) {
	m := newModel(t, 3, 3, 3)
	m.createTopic("fleet", 90, 3)
	m.downtimes[1] = 2*time.Hour - time.Second
	require.Zero(t, m.converge())
	m.downtimes[1] = 2 * time.Hour
	m.setSetting(MaintenanceSetting, "true")
	m.addNode(1)
	require.Zero(t, m.converge())
	m.setSetting(MaintenanceSetting, "false")
	m.converge()
	require.Zero(t, m.countPlacements(1))
	m.requireNoRackMajority()
}

func TestDeadNodeWithoutReplacementKeepsItsReplicas(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("fleet", 5, 3)
	m.downtimes[1] = 3 * time.Hour
	require.Zero(t, m.converge())
}

func TestReplicaCountChanges(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	m.createTopic("fleet", 60, 3)
	for _, replicaCount := range []int{5, 3} {
		m.runCommand(Command{AlterTopic: &AlterTopic{Name: "fleet", ReplicaCount: replicaCount}})
		m.converge()
		m.requireNoRackMajority()
		for _, id := range m.catalog.Topics["fleet"].Groups {
			require.Len(t, m.catalog.Groups[id].Voters, replicaCount)
		}
		figures := m.measurePlacement()
		require.LessOrEqual(t, figures.replicas.max-figures.replicas.min, 2)
	}
}

func TestThirdRackEndsRackMajorities(t *testing.T) {
	m := newModel(t, 2, 2)
	m.createTopic("fleet", 20, 3)
	m.addNode(2)
	m.converge()
	m.requireNoRackMajority()
}

// Any sequence of operations converges, once all nodes are alive, to a placement that meets the rules.
func TestRandomOperationsConverge(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		m := newModel(t, rapid.SliceOfN(rapid.IntRange(1, 6), 1, 6).Draw(r, "rackSizes")...)
		drawNode := func() ids.Node { return ids.Node(rapid.IntRange(1, len(m.catalog.Nodes)).Draw(r, "node")) }
		drawReplicaCount := func() int { return rapid.SampledFrom([]int{1, 3, 5}).Draw(r, "replicaCount") }
		drawTopic := func() string { return rapid.SampledFrom([]string{"a", "b", "c"}).Draw(r, "topic") }
		r.Repeat(map[string]func(*rapid.T){
			"create": func(*rapid.T) {
				_ = m.tryCommand(Command{CreateTopic: &CreateTopic{Name: drawTopic(), GroupCount: rapid.IntRange(1, 40).Draw(r, "groupCount"), ReplicaCount: drawReplicaCount()}})
				m.finishMoves()
			},
			"alter": func(*rapid.T) {
				_ = m.tryCommand(Command{AlterTopic: &AlterTopic{Name: drawTopic(), ReplicaCount: drawReplicaCount()}})
			},
			"delete": func(*rapid.T) { _ = m.tryCommand(Command{DeleteTopic: &DeleteTopic{Name: drawTopic()}}) },
			"join":   func(*rapid.T) { m.addNode(rapid.IntRange(0, 5).Draw(r, "rack")) },
			"state": func(*rapid.T) {
				_ = m.setState(drawNode(), rapid.SampledFrom([]NodeState{NodeActive, NodeDrained, NodeDecommissioning}).Draw(r, "state"))
			},
			"downtime": func(*rapid.T) {
				m.downtimes[drawNode()] = rapid.SampledFrom([]time.Duration{0, time.Second, 3 * time.Hour}).Draw(r, "downtime")
			},
			"reconcile": func(*rapid.T) { m.finishMoves(); m.reconcileOnce() },
		})
		clear(m.downtimes)
		m.converge()
		l := newLayout(m.catalog, m.getView())
		for _, group := range l.groups {
			kept, dropped := splitServers(group.servers, l.getVoterCount(group), l.rackLimits[l.getVoterCount(group)])
			require.Len(r, kept, l.getVoterCount(group), "group %s", group.GetName())
			require.Empty(r, dropped)
			require.Len(r, group.Voters, len(kept))
		}
		for _, node := range m.catalog.Nodes {
			require.NotEqual(r, NodeDecommissioning, node.State)
		}
	})
}

// A failed leader's groups, and a returning node's catch-up, must spread over all nodes of the other racks.
func TestGroupsSpreadOverAllPeers(t *testing.T) {
	for _, rackSize := range []int{2, 3, 4} {
		m := newModel(t, 1, 1, 1)
		for i := range 3 * (rackSize - 1) {
			m.addNode(i % 3)
		}
		const groupCount = 2000
		m.createTopic("fleet", groupCount, 3)
		followerCounts := map[[2]ids.Node]int{}
		for _, id := range m.catalog.Topics["fleet"].Groups {
			voters := m.catalog.Groups[id].Voters
			for _, follower := range voters[1:] {
				followerCounts[[2]ids.Node{voters[0], follower}]++
			}
		}
		pairCount := 3 * rackSize * 2 * rackSize
		require.Len(t, followerCounts, pairCount)
		for pair, count := range followerCounts {
			require.InEpsilon(t, 2*groupCount/pairCount, count, 0.1, "groups led by node %d with node %d", pair[0], pair[1])
		}
	}
}

func TestFullNodeReceivesOnlyLostReplicasThatNoOtherCanTake(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("fleet", 12, 3)
	const full, spare = 4, 5
	m.addNode(0)
	m.fullNodes = []ids.Node{full}
	m.converge()
	require.Zero(t, m.countPlacements(full), "rebalancing")
	require.Nil(t, m.setState(1, NodeDecommissioning))
	m.converge()
	require.Len(t, GetBlockedGroups(m.catalog, m.getView(), 1), 12)

	placementCount := m.countPlacements(full) // of the metadata group, which every node holds
	m.addNode(0)
	m.downtimes[1] = 2 * time.Hour
	m.converge()
	require.Zero(t, m.countPlacements(1))
	require.Equal(t, placementCount, m.countPlacements(full))
	m.downtimes[spare] = 2 * time.Hour
	m.converge()
	require.Equal(t, placementCount+12, m.countPlacements(full))
}
