package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

func listMembers(replica *node.ReplicaReport) (nodes []ids.Node) {
	for _, member := range replica.Members {
		nodes = append(nodes, member.Node)
	}
	return slices.Sorted(slices.Values(nodes))
}

// decommission waits until no replica is left on a node, and takes it out of the nodes that a case checks.
func (c *cluster) decommission(id ids.Node) {
	c.t.Helper()
	c.nodes = c.getOthers(id)
	c.WaitUntil(fmt.Sprintf("node %d is decommissioned", id), func(ctx context.Context) error {
		progress, err := c.GetNodeClient(c.nodes[0]).StartDecommission(ctx, id)
		if err == nil && !progress.IsDone {
			err = fmt.Errorf("%+v", progress)
		}
		return err
	})
}

func TestF21IsolatedLeaderChangesNoMembership(t *testing.T) {
	c := startCluster(t, options{isEmulated: true})
	nodeA, nodeB, nodeC := c.getRoles(loadGroup)
	c.transferLeader("metadata", nodeA)
	c.isolate(nodeA)
	_, err := c.GetNodeClient(nodeA).AlterTopic(t.Context(), api.AlterTopicRequest{Name: loadTopic, ReplicaCount: 1})
	require.Error(t, err)
	c.waitForLeaderAmong(loadGroup, nodeB, nodeC)
	c.waitForLeaderAmong("metadata", nodeB, nodeC)
	before := c.getReplica(nodeA, loadGroup)
	c.waitForAppends(200)
	after := c.getReplica(nodeA, loadGroup)
	require.Equal(t, before.CommitIndex, after.CommitIndex)
	require.Equal(t, c.nodes, listMembers(after))
	c.healNetwork()
	c.checkHistory()
	require.Equal(t, c.nodes, listMembers(c.getReplica(c.WaitForLeader(loadGroup), loadGroup)))
}

func TestF21ReplacedReplicaReturnsWithOldData(t *testing.T) {
	c := startCluster(t, options{isLong: true, nodeCount: 4})
	nodeA, nodeB, nodeC := c.getRoles(loadGroup)
	nodeD := c.getOthers(nodeA, nodeB, nodeC)[0]
	c.Kill(nodeC)
	c.decommission(nodeC)
	c.Restart(nodeA)
	c.waitUntilInStep()
	require.Equal(t, c.nodes, listMembers(c.getReplica(nodeA, loadGroup)))
	c.requireStableLeader(c.WaitForLeader(loadGroup), func() { require.NoError(t, c.GetNode(nodeC).Start()) })

	// A and C are a majority of the old members only.
	c.Kill(nodeB, nodeD)
	c.waitForReport(nodeA, "leads nothing", func(report *node.Report) bool { return report.LeaderCount == 0 })
	before := c.getReplica(nodeA, loadGroup)
	time.Sleep(observationPeriod)
	require.Equal(t, before.CommitIndex, c.getReplica(nodeA, loadGroup).CommitIndex)
	c.Kill(nodeC)
	c.Restart(nodeB, nodeD)
	c.checkHistory()
}

func TestF21LeaderIsRemoved(t *testing.T) {
	c := startCluster(t, options{nodeCount: 4})
	nodeA, _, _ := c.getRoles(loadGroup)
	c.decommission(nodeA)
	c.Kill(nodeA)
	successor := c.waitForLeaderAmong(loadGroup, c.nodes...)
	require.Equal(t, c.nodes, listMembers(c.getReplica(successor, loadGroup)))
	c.checkHistory()
}

func TestF22DeletedKeyStaysDeleted(t *testing.T) {
	c := startCluster(t, options{})
	nodeA, nodeB, nodeC := c.createProbeTopic(map[string]string{"cleanup.policy": "compact", "delete.retention.ms": "1"})
	producerID := c.allocateProducerID()
	c.produce(c.nodes, newProbeAppend(producerID, 0, "deleted", []byte("value")))
	c.compactProbe(c.nodes...)
	c.Kill(nodeC)
	survivors := []ids.Node{nodeA, nodeB}
	c.produce(survivors, newProbeAppend(producerID, 1, "deleted", nil))
	for sequence := int32(2); sequence < 5; sequence++ {
		c.produce(survivors, newProbeAppend(producerID, sequence, "kept", []byte("value")))
		c.compactProbe(nodeA, nodeB)
		time.Sleep(1500 * time.Millisecond) // the leader decides about purging once a second
	}
	require.Contains(t, c.readProbe(nodeA, 5), "1 deleted=", "the tombstone stays while C lacks it")
	c.Restart(nodeC)
	c.transferLeader(probeGroup, nodeC)
	for _, id := range c.nodes {
		c.waitForReplica(id, probeGroup, "has purged the tombstone", func(replica *node.ReplicaReport) bool { return replica.PurgedThrough > 1 })
		require.Equal(t, []string{"4 kept=value"}, c.readProbe(id, 5), "node %d", id)
	}
	c.checkHistory()
}
