//go:build external

package clients_test

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/history"
	"pacelog/test/testcluster"
)

// A paused consumer does not notice the deletion. It resumes with its old position, which is inside the successor's log.
func TestRunningConsumerReadsAllOfARecreatedTopic(t *testing.T) {
	t.Parallel()
	consumers := map[string]func(cluster *testcluster.Cluster) *exec.Cmd{
		"java": func(cluster *testcluster.Cluster) *exec.Cmd {
			return newJavaCommand("org.apache.kafka.tools.VerifiableConsumer", "--bootstrap-server", getBootstrap(cluster),
				"--topic", "events", "--group-id", "events", "--reset-policy", "earliest", "--verbose", "--enable-autocommit")
		},
		"librdkafka eager": func(cluster *testcluster.Cluster) *exec.Cmd { return newPythonCommand(cluster, "consume", "events") },
		"librdkafka cooperative": func(cluster *testcluster.Cluster) *exec.Cmd {
			return newPythonCommand(cluster, "consume", "events", "partition.assignment.strategy=cooperative-sticky")
		},
	}
	for name, newCommand := range consumers {
		for _, isPaused := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, paused %t", name, isPaused), func(t *testing.T) {
				t.Parallel()
				checkRecreatedTopicIsRead(t, newCommand, isPaused)
			})
		}
	}
}

func checkRecreatedTopicIsRead(t *testing.T, newCommand func(*testcluster.Cluster) *exec.Cmd, isPaused bool) {
	cluster := testcluster.Start(t, testcluster.Options{})
	var consumedValues sync.Map
	createTopic := func(prefix string, recordCount int) (values []string) {
		cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1})
		for index := range recordCount {
			values = append(values, fmt.Sprintf("%s-%d", prefix, index))
		}
		cluster.MustRun(strings.Join(values, "\n"), "produce", "events")
		return values
	}
	waitUntilConsumed := func(values ...string) {
		cluster.WaitUntil("the consumer has read every value", func(context.Context) error {
			for _, value := range values {
				if _, isConsumed := consumedValues.Load(value); !isConsumed {
					return fmt.Errorf("%s is missing", value)
				}
			}
			return nil
		})
	}

	oldValues := createTopic("old", 30)
	history.TransferLeader(cluster, "events:0", cluster.WaitForLeader("events:0")%3+1) // raises the leader epoch
	valuePattern := regexp.MustCompile(`(old|new)-\w+`)
	consumer := startProcessWithOutput(t, newCommand(cluster), func(line []byte) { consumedValues.Store(string(valuePattern.Find(line)), true) })
	waitUntilConsumed(oldValues...)
	if isPaused {
		require.NoError(t, consumer.command.Process.Signal(syscall.SIGSTOP))
	}
	cluster.MustRun("", "topic", "delete", "events", "--force")
	newValues := createTopic("new", 100)
	require.NoError(t, consumer.command.Process.Signal(syscall.SIGCONT))
	waitUntilConsumed(newValues...)
}
