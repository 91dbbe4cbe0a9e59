// Package loadgen_test runs the load generator against kfake, an independent implementation of the Kafka protocol.
package loadgen_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"

	"pacelog/internal/cli"
)

func writeTestFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// runCommand runs a command line in this process.
func runCommand(t *testing.T, arguments ...string) (string, error) {
	var stdout strings.Builder
	root := cli.NewRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&stdout)
	root.SetErr(t.Output())
	err := root.ExecuteContext(t.Context())
	return stdout.String(), err
}

func TestBenchProcessesMergeAgainstAnotherServer(t *testing.T) {
	cluster, err := kfake.NewCluster(kfake.SeedTopics(4, "fleet"))
	require.NoError(t, err)
	defer cluster.Close()
	startTime := time.Now().Add(5 * time.Second).Format(time.RFC3339)
	flood := writeTestFile(t, "- {name: flood, rate: 200, groups: [1], shares_clients: true}")
	outputs := make([]string, 2)
	var processes sync.WaitGroup
	for index := range outputs {
		processes.Go(func() {
			stdout, err := runCommand(t, "bench", "fleet", "--brokers", strings.Join(cluster.ListenAddrs(), ","),
				"--duration", "1s", "--rate-change", "500ms=100", "--subset", "0,1", "--extra-workloads", flood, "--json",
				"--process-count", "2", "--process-index", fmt.Sprint(index), "--start-time", startTime)
			assert.NoError(t, err)
			outputs[index] = stdout
		})
	}
	processes.Wait()
	first := writeTestFile(t, outputs[0])
	stdout, err := runCommand(t, "bench", "merge", first, writeTestFile(t, outputs[1]))
	require.NoError(t, err)
	for _, expected := range []string{"subset: worst window", "flood: worst window", "delivery: p50", "verification passed"} {
		require.Contains(t, stdout, expected)
	}

	damaged := writeTestFile(t, strings.Replace(outputs[1], `"violations":{}`, `"violations":{"lost":1}`, 1))
	_, err = runCommand(t, "bench", "merge", first, damaged)
	require.ErrorContains(t, err, "verification failed: lost 1")
}
