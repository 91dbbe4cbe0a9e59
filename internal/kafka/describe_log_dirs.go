package kafka

import (
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// logDirectoryName stands for the node's only data directory, whose path is not disclosed to clients.
const logDirectoryName = "/pacelog"

// handleDescribeLogDirs reports the stored size of this node's replicas.
func (c *call) handleDescribeLogDirs(request *kmsg.DescribeLogDirsRequest) *kmsg.DescribeLogDirsResponse {
	if err := c.checkNoDenial(auth.Describe); err != nil {
		code := getErrorCode(err, nil, kerr.RequestTimedOut)
		if c.version >= 3 {
			return &kmsg.DescribeLogDirsResponse{ErrorCode: code}
		}
		return &kmsg.DescribeLogDirsResponse{} // which clients take for a denial
	}
	catalog := c.server.node.GetCatalog()
	isSelected := map[ids.Group]bool{}
	for name, topic := range catalog.Topics {
		if request.Topics == nil && c.principal.IsListed(controller.TopicResource, name) {
			for _, group := range topic.Groups {
				isSelected[group] = true
			}
		}
	}
	for _, requested := range request.Topics {
		if topic := catalog.Topics[requested.Topic]; topic != nil && c.principal.IsListed(controller.TopicResource, topic.Name) {
			for _, partition := range requested.Partitions {
				if group, err := getGroup(topic, nil, partition); err == nil {
					isSelected[group] = true
				}
			}
		}
	}
	report, err := node.Await(c.ctx, func(done func(*node.Report)) {
		c.server.node.GetReport(func(group ids.Group) bool { return isSelected[group] }, done)
	})
	directory := kmsg.DescribeLogDirsResponseDir{Dir: logDirectoryName, TotalBytes: -1, UsableBytes: -1}
	if err != nil {
		directory.ErrorCode = kerr.KafkaStorageError.Code
		return &kmsg.DescribeLogDirsResponse{Dirs: []kmsg.DescribeLogDirsResponseDir{directory}}
	}
	if c.principal.IsAllowed(auth.Describe, "") {
		directory.TotalBytes, directory.UsableBytes = report.DiskTotalBytes, report.DiskFreeBytes
	}
	partitions := map[string][]kmsg.DescribeLogDirsResponseDirTopicPartition{}
	for _, replica := range report.Replicas {
		group := catalog.Groups[replica.Group]
		partitions[group.Topic] = append(partitions[group.Topic], kmsg.DescribeLogDirsResponseDirTopicPartition{
			Partition: group.Partition, Size: replica.StoredBytes, OffsetLag: max(0, replica.CommitOffset-replica.Position.LogEnd),
		})
	}
	for _, name := range slices.Sorted(maps.Keys(partitions)) {
		directory.Topics = append(directory.Topics, kmsg.DescribeLogDirsResponseDirTopic{Topic: name, Partitions: partitions[name]})
	}
	return &kmsg.DescribeLogDirsResponse{Dirs: []kmsg.DescribeLogDirsResponseDir{directory}}
}
