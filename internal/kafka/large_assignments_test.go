package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

func TestLargeAssignmentsSurviveCoordinatorChanges(t *testing.T) {
	h := startHarness(t)
	first, restarted := h.newConsumer(), h.newConsumer()
	first.instanceID, restarted.instanceID = new("worker"), new("worker")
	assignment := (&kmsg.ConsumerMemberAssignment{
		Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: testTopic, Partitions: []int32{0, 2}}}, UserData: make([]byte, 8192),
	}).AppendTo(nil)
	requireCode(t, nil, first.join().ErrorCode)
	requireCode(t, nil, exchange[*kmsg.SyncGroupResponse](first.client, &kmsg.SyncGroupRequest{
		Version: 5, Group: testGroup, Generation: first.generation, MemberID: first.memberID, InstanceID: first.instanceID,
		GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: first.memberID, MemberAssignment: assignment}},
	}).ErrorCode)
	requireAssignment := func(c *consumer) {
		h.node.electLeader(1)
		require.Equal(t, assignment, c.describeGroup().Members[0].MemberAssignment)
		var assignedPartitions []int32
		for _, shard := range h.node.GetCatalog().Topics[controller.OffsetsTopic].Groups {
			groups, _ := h.server.InspectShard(shard, testGroup)
			for _, detail := range groups {
				for _, partition := range detail.Partitions {
					assignedPartitions = append(assignedPartitions, partition.Partition)
				}
			}
		}
		require.Equal(t, []int32{0, 2}, assignedPartitions)
		require.Equal(t, assignment, c.sync().MemberAssignment)
	}
	requireAssignment(first)

	h.node.electLeader(1)
	require.Equal(t, first.generation, restarted.join().Generation, "a restart stores the state again without a rebalance")
	requireAssignment(restarted)
}
