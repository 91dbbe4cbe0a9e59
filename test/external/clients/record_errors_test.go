//go:build external

package clients_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestClientsTellInvalidRecordsFromTheOthersOfTheirBatch(t *testing.T) {
	t.Parallel()
	const topic = "state"
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1})
	cluster.CreateTopic(api.CreateTopicRequest{Name: topic, GroupCount: 1, ReplicaCount: 1, Config: map[string]string{
		"cleanup.policy": "compact", "message.timestamp.before.max.ms": "3600000",
	}})
	servers, python := getBootstrap(cluster), cacheDirectory+"/python/bin/python"
	validLine := fmt.Sprint("key ", time.Now().UnixMilli())
	keylessLine, oldLine := fmt.Sprint("- ", time.Now().UnixMilli()), "key 1000"
	for _, client := range []struct {
		command                  *exec.Cmd
		invalidError, otherError string
	}{
		{exec.Command(python, "invalid_records.py", "librdkafka", servers, topic), "INVALID_RECORD", "_INVALID_DIFFERENT_RECORD"},
		{exec.Command(python, "invalid_records.py", "kafka-python", servers, topic), "InvalidRecordError", "KafkaError"},
		{newJavaCommand("InvalidRecords.java", servers, topic), "InvalidRecordException", "KafkaException"},
	} {
		for _, invalidLine := range []string{keylessLine, oldLine} {
			var input, expected []string
			for index := range 100 {
				line, errorName := validLine, client.otherError
				if index%10 == 3 {
					line, errorName = invalidLine, client.invalidError
				}
				input, expected = append(input, line), append(expected, fmt.Sprint(index, " ", errorName))
			}
			output := mustRun(t, client.command, strings.Join(input, "\n"))
			require.Equal(t, expected, strings.Split(strings.TrimSpace(output), "\n"), "%v", client.command.Args)
		}
	}
	require.Empty(t, cluster.MustRun("", "consume", topic))
}
