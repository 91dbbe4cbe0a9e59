//go:build external

package clients_test

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"

	"github.com/IBM/sarama"
	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/expectedtest"
	"pacelog/test/testcluster"
)

// startSaramaAdmin supports create and shorten.
func startSaramaAdmin(t *testing.T, cluster *testcluster.Cluster) adminFunction {
	admin, err := sarama.NewClusterAdmin(cluster.GetKafkaAddresses(), newSaramaConfig())
	require.NoError(t, err)
	t.Cleanup(func() { admin.Close() })
	return func(operation, topic string) string {
		var err error
		if operation == "create" {
			err = admin.CreateTopic(topic, &sarama.TopicDetail{NumPartitions: 1, ReplicationFactor: 3}, false)
		} else {
			entries := map[string]sarama.IncrementalAlterConfigsEntry{"retention.ms": {Value: new("3600000")}}
			err = admin.IncrementalAlterConfig(sarama.TopicResource, topic, entries, false)
		}
		if err != nil {
			return err.Error()
		}
		return "ok"
	}
}

// These clients do not repeat a request that the node refuses because its connection is older than the topic.
func TestAdminClientShortensTheRetentionOfANewTopicAtTheFirstAttempt(t *testing.T) {
	t.Parallel()
	for library, expectedError := range map[string]string{"sarama": "EOF", "kafka-python": "KafkaConnectionError", "librdkafka": "_TRANSPORT"} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{})
			var runOperation adminFunction
			createTopic := func(topic string) { cluster.CreateTopic(api.CreateTopicRequest{Name: topic}) }
			switch library {
			case "sarama": // it alters on a random node, so its own creation suffices
				runOperation = startSaramaAdmin(t, cluster)
				createTopic = func(topic string) { require.Equal(t, "ok", runOperation("create", topic)) }
			case "kafka-python":
				runOperation = startLineAdmin(t, exec.Command(cacheDirectory+"/python/bin/python", "kafka_python_admin.py", getBootstrap(cluster)))
			default:
				runOperation = startLineAdmin(t, exec.Command(cacheDirectory+"/python/bin/python", "line_admin.py", getBootstrap(cluster)))
			}
			// A call succeeds if it opens a connection or uses that of the creation. The limit ends the test once the bug is fixed.
			const maxTopicCount = 100
			var failure error
			for index := 0; index < maxTopicCount && failure == nil; index++ {
				topic := fmt.Sprint("own-", index)
				createTopic(topic)
				for failureCount := 0; ; failureCount++ {
					result := runOperation("shorten", topic)
					if result == "ok" {
						break
					}
					require.Less(t, failureCount, len(cluster.Nodes), "a call may fail once per node: %s", result)
					failure = errors.New(result)
				}
				require.Contains(t, cluster.MustRun("", "topic", "describe", topic, "--json"), "3600000")
			}
			expectedtest.RequireFailure(t, failure, expectedError)
		})
	}
}
