//go:build external

package clients_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// Each burst is the size of a node's whole memory budget, and is sent in requests as large as possible.
func TestIdempotentProducersLoseNothingInABurst(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Arguments: []string{"--memory-limit", "64MiB"}})
	var input strings.Builder
	for index := range 64 << 10 {
		fmt.Fprintf(&input, "%01023d\n", index)
	}
	for topic, command := range map[string]*exec.Cmd{
		"kcat": newKcatCommand(cluster, []string{"enable.idempotence=true", "batch.size=4000000", "message.max.bytes=4000000", "linger.ms=100"}, "-P", "-E", "-t", "kcat"),
		"java": newJavaCommand("org.apache.kafka.tools.ConsoleProducer", "--bootstrap-server", getBootstrap(cluster), "--topic", "java",
			"--command-property", "batch.size=4000000", "--command-property", "max.request.size=4000000", "--command-property", "retries=2147483647"),
	} {
		cluster.CreateTopic(api.CreateTopicRequest{Name: topic, GroupCount: 1})
		mustRun(t, command, input.String())
		output := mustRun(t, newKcatCommand(cluster, nil, "-C", "-e", "-t", topic), "")
		require.True(t, output == input.String(), "%s: read %d bytes, expected %d", topic, len(output), input.Len())
		report, err := cluster.GetClient().GetNodeReport(t.Context(), cluster.WaitForLeader(topic+":0"), false)
		require.NoError(t, err)
		t.Logf("%s: its leader has refused %d batches", topic, report.Counters.RefusalCount)
	}
}
