package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func TestJoinedNodesGetTheirShare(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3)
	for _, rack := range []string{"rack-1", "rack-2", "rack-3"} {
		c.AddNode(rack)
	}
	for id := ids.Node(1); id <= 6; id++ {
		c.waitForNode(id, "holds half of the groups", func(node api.Node) bool {
			// The metadata group is one more replica; the old nodes must have deleted what moved away.
			return node.PlacedCount == operationsGroupCount/2 && node.ReplicaCount == node.PlacedCount+1
		})
	}
	c.waitForGroups("the metadata group has grown to five voters", func(group api.Group) bool {
		return group.ID != ids.MetadataGroup || len(group.Voters) == 5
	})
	c.finishLoad()
}

func TestDecommissionLiveMetadataLeader(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 6)
	leaving := c.WaitForLeader(controller.MetadataGroupName)
	c.MustRun("", "node", "decommission", fmt.Sprint(leaving), "--force")
	c.Terminate(leaving)
	c.waitUntilVacated(leaving)
	c.WaitUntilHealthy()
	c.finishLoad()
}

func TestDecommissionStallsAndIsCancelled(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 4) // only node 4 can take over from node 1
	c.Kill(4)
	c.waitForNode(4, "is down", func(node api.Node) bool { return !node.IsAlive })
	c.waitForDecommission(1, "stalls", func(progress *api.Decommission) bool {
		return strings.Contains(strings.Join(progress.StallReasons, " "), "no live node") && progress.RemainingBytes > 0
	})
	c.MustRun("", "node", "decommission", "1", "--cancel")
	c.Restart(4)
	c.WaitUntilHealthy()
	c.waitForNode(1, "is active with its share", func(node api.Node) bool {
		return node.State == controller.NodeActive && node.PlacedCount == operationsGroupCount/2
	})
	c.finishLoad()
}

func TestDecommissionDeadMetadataVoter(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 4)
	c.waitForNode(1, "is a metadata voter", func(node api.Node) bool { return node.IsMetadataVoter })
	c.Kill(1)
	c.waitForDecommission(1, "is done", isDecommissioned)
	c.waitForNode(4, "is a metadata voter", func(node api.Node) bool { return node.IsMetadataVoter })
	c.WaitUntilHealthy()
	_, err := c.GetClient().StartDecommission(t.Context(), 2)
	require.ErrorContains(t, err, "add a node first")
	c.finishLoad()
}

func TestDeadNodeIsReplacedAndReturns(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 4)
	c.Kill(1) // the metadata leader: the next command may be sent to it, and must succeed anyway
	c.MustRun("", "cluster", "config", "dead.node.timeout=5s")
	c.waitUntilVacated(1)
	c.setSetting("dead.node.timeout", "2h")
	c.Restart(1)
	c.waitForNode(1, "has its share again", func(node api.Node) bool { return node.PlacedCount == operationsGroupCount/2 && node.IsReady })
	c.waitForGroups("all moves are done", func(api.Group) bool { return true })
	c.finishLoad()
}

func TestReplicaCountGrowsAndShrinks(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 5)
	for _, replicaCount := range []int{5, 3} {
		c.MustRun("", "topic", "alter", operationsTopic, "--replicas", fmt.Sprint(replicaCount), "--force")
		c.waitForGroups(fmt.Sprintf("every group has %d voters", replicaCount), func(group api.Group) bool {
			return group.ID == ids.MetadataGroup || len(group.Voters) == replicaCount
		})
	}
	c.finishLoad()
}

// Each participant is killed while a move is in progress: the receiver, the source, the data group's leader
// and the metadata leader, and then all nodes at once.
func TestMovesSurviveCrashes(t *testing.T) {
	if testing.Short() {
		t.Skip("the one-minute rule makes it take over a minute")
	}
	t.Parallel()
	c := startLoadedCluster(t, 3)
	c.setSetting("moves.max.per.node", "1")
	c.setSetting(controller.MaintenanceSetting, "true") // only the decommissioning moves replicas
	receiver := c.AddNode("rack-1")
	c.waitForNode(receiver, "has joined", func(node api.Node) bool { return node.IsAlive })
	c.waitForDecommission(1, "has started", func(*api.Decommission) bool { return true })
	for _, getVictims := range []func(moving api.Group, metadata api.Group) []ids.Node{
		func(_, _ api.Group) []ids.Node { return []ids.Node{receiver} },
		func(_, _ api.Group) []ids.Node { return []ids.Node{1} },
		func(moving, _ api.Group) []ids.Node { return []ids.Node{moving.Leader} },
		func(_, metadata api.Group) []ids.Node { return []ids.Node{metadata.Leader} },
		func(_, _ api.Group) []ids.Node { return []ids.Node{1, 2, 3, receiver} },
	} {
		var victims []ids.Node
		c.WaitUntil("a move is in progress", func(ctx context.Context) error {
			list, err := c.GetNodeClient(2).ListGroups(ctx, "")
			if err != nil {
				return err
			}
			index := slices.IndexFunc(list.Groups, func(group api.Group) bool {
				return group.Leader != ids.NoNode && !slices.Equal(group.Voters, group.TargetVoters)
			})
			if index < 0 || list.Groups[0].Leader == ids.NoNode {
				return fmt.Errorf("groups %+v", list.Groups)
			}
			victims = getVictims(list.Groups[index], list.Groups[0])
			return nil
		})
		c.Restart(victims...)
	}
	c.setSetting("moves.max.per.node", "4")
	c.waitForDecommission(1, "is done", isDecommissioned)
	c.Kill(1)
	c.waitUntilVacated(1)
	c.finishLoad()
}
