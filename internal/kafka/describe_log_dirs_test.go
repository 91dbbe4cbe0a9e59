package kafka

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
	"pacelog/internal/node"
)

func (n *fakeNode) GetReport(includeReplica func(ids.Group) bool, done func(*node.Report)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	report := &node.Report{DiskTotalBytes: 1000, DiskFreeBytes: 400}
	for _, group := range n.GetCatalog().GetGroupIDs() {
		if includeReplica(group) {
			report.Replicas = append(report.Replicas, node.ReplicaReport{Group: group, StoredBytes: int64(len(slices.Concat(n.logs[group]...)))})
		}
	}
	done(report)
}

func TestDescribeLogDirsSelectsPartitions(t *testing.T) {
	c := startHarness(t).connect()
	c.produce(newProduce(11, testTopic, 1, buildBatch(10)))
	request := &kmsg.DescribeLogDirsRequest{Version: 4}
	directory := exchange[*kmsg.DescribeLogDirsResponse](c, request).Dirs[0]
	require.EqualValues(t, 400, directory.UsableBytes)
	require.Len(t, directory.Topics, 1)
	require.Len(t, directory.Topics[0].Partitions, 3)

	request.Topics = []kmsg.DescribeLogDirsRequestTopic{{Topic: testTopic, Partitions: []int32{1, 9}}, {Topic: "missing", Partitions: []int32{0}}}
	require.Equal(t, []kmsg.DescribeLogDirsResponseDirTopic{{
		Topic: testTopic, Partitions: []kmsg.DescribeLogDirsResponseDirTopicPartition{{Partition: 1, Size: int64(len(buildBatch(10)))}},
	}}, exchange[*kmsg.DescribeLogDirsResponse](c, request).Dirs[0].Topics)
}
