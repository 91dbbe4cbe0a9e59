//go:build external

package clients_test

import (
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/history"
	"pacelog/test/testcluster"
)

// If one partition of a request has moved, KafkaJS sends the stored batches of the others again, with new timestamps.
func TestKafkaJSRetryAfterATransferIsWrittenOnce(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 2})
	leader := cluster.WaitForLeader("events:0")
	history.TransferLeader(cluster, "events:1", leader)
	acknowledged := make(chan struct{})
	command := exec.Command("node", cacheDirectory+"/node/kafkajs_retry.js", getBootstrap(cluster))
	producer := startProcessWithOutput(t, command, func([]byte) { close(acknowledged) })
	select {
	case <-acknowledged:
	case <-time.After(testcluster.Timeout):
		t.Fatal("the first send was not acknowledged")
	}

	history.TransferLeader(cluster, "events:1", leader%3+1)
	_, err := io.WriteString(producer.stdin, "\n")
	require.NoError(t, err)
	require.NoError(t, producer.stdin.Close())
	producer.waitForExit()
	require.Zero(t, producer.command.ProcessState.ExitCode())
	require.ElementsMatch(t, []string{"first", "second", "third", "first", "second", "third"},
		strings.Fields(cluster.MustRun("", "consume", "events")))
}
