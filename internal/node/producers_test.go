package node

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

func (c *testCluster) awaitError(t *testing.T, start func(done func(error))) (result error) {
	isDone := false
	start(func(err error) { result, isDone = err, true })
	require.True(t, c.scheduler.RunUntil(func() bool { return isDone }, time.Minute))
	return result
}

func TestFullProducerTablesRefuseNewProducersOnlyUntilTheUpgrade(t *testing.T) {
	t.Parallel()
	c := newScenarioAtVersion(t, version.Cluster2)
	first := c.members[0].node
	execute := func(command controller.Command) {
		require.NoError(t, c.awaitError(t, func(done func(error)) { first.Execute(command, time.Minute, done) }))
		c.scheduler.RunFor(time.Second)
	}
	getLeader := func(id ids.Group) *Node { return c.members[first.GetGroupView(id).Leader-1].node }
	appendAs := func(id ids.Group, name string, sequence int64) error {
		return c.awaitError(t, func(done func(error)) {
			getLeader(id).Append(&AppendRequest{
				Group: id, Batch: batch.Build([]batch.Record{{Key: []byte("key")}}), Producer: &replica.NamedProducer{Name: name, Sequence: sequence},
				Timeout: time.Second, Done: func(result AppendResult) { done(result.Err) },
			})
		})
	}
	execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "unreplicated", GroupCount: 6, ReplicaCount: 1}})
	// The full node only follows testGroup.
	full := c.members[first.GetGroupView(testGroup).Leader%3].node
	var fullGroups []ids.Group
	for _, id := range first.GetCatalog().Topics["unreplicated"].Groups {
		if getLeader(id) == full {
			fullGroups = append(fullGroups, id)
		}
	}
	require.Len(t, fullGroups, 2)

	var err error
	count := 0
	for ; err == nil && count < 5000; count++ {
		err = appendAs(fullGroups[count%2], fmt.Sprint("truck-", count), 0)
	}
	require.ErrorIs(t, err, replica.ErrProducerMemory)
	require.InEpsilon(t, full.process.Limits.ProducerBytes, accessField[atomic.Int64](&full.producers, "memoryBytes").Load(), 0.01)
	c.scheduler.RunFor(time.Second)
	for _, m := range c.members {
		require.Equal(t, []ids.Node{full.GetID()}, m.node.producers.ListNodesWithFullProducerMemory())
		require.Equal(t, m.node == full, m.node.status.BuildReport(nil).IsProducerMemoryFull)
	}
	err = appendAs(testGroup, "new", 0)
	require.ErrorIs(t, err, replica.ErrProducerMemory)
	require.ErrorContains(t, err, fmt.Sprint("node ", full.GetID()))
	require.NoError(t, appendAs(testGroup, "named", 1))
	require.NoError(t, appendAs(fullGroups[0], "truck-0", 1))
	require.Equal(t, count-1, full.groups.FindGroup(fullGroups[0]).GetProducerCount()+full.groups.FindGroup(fullGroups[1]).GetProducerCount())

	c.restartWithVersion(version.NewestCluster, c.members...)
	first, full = c.members[0].node, c.members[full.GetID()-1].node
	c.scheduler.RunFor(3 * time.Second)
	require.NoError(t, appendAs(testGroup, "new", 0))
	duplicateCount := full.process.Counters.DuplicateCount
	for index := range 3 * count {
		require.NoError(t, appendAs(fullGroups[index%2], fmt.Sprint("truck-", index), 0))
		c.scheduler.RunFor(time.Millisecond)
	}
	require.EqualValues(t, count-1, full.process.Counters.DuplicateCount-duplicateCount, "each earlier producer's append is a retry")
	require.Less(t, int(accessField[atomic.Int64](&full.producers, "memoryBytes").Load()), full.process.Limits.ProducerBytes/2)
}

func TestProducerIDIsDatedByTheClusterClock(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.members[0].loop.SetWallOffset(30 * 24 * time.Hour)
	c.scheduler.RunFor(time.Second)
	require.Equal(t, c.members[1].node.AllocateProducerID()>>48, c.members[0].node.AllocateProducerID()>>48)
}
