package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
)

// handleAlterReplicaLogDirs moves nothing, because every replica is in logDirectoryName. kafka-reassign-partitions
// names that directory in its rollback file, and then sends this request.
func (c *call) handleAlterReplicaLogDirs(request *kmsg.AlterReplicaLogDirsRequest) *kmsg.AlterReplicaLogDirsResponse {
	response := &kmsg.AlterReplicaLogDirsResponse{}
	deniedCode, _ := describeClusterError(c.checkClusterRight(auth.Alter))
	for _, directory := range request.Dirs {
		code := deniedCode
		if code == 0 && directory.Dir != logDirectoryName {
			code = kerr.LogDirNotFound.Code
		}
		for _, requested := range directory.Topics {
			result := kmsg.AlterReplicaLogDirsResponseTopic{Topic: requested.Topic}
			for _, partition := range requested.Partitions {
				result.Partitions = append(result.Partitions, kmsg.AlterReplicaLogDirsResponseTopicPartition{Partition: partition, ErrorCode: code})
			}
			response.Topics = append(response.Topics, result)
		}
	}
	return response
}
