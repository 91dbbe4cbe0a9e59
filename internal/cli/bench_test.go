package cli

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
)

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
			exitCode, stdout, stderr := runCommand(t, "", "bench", "fleet", "--brokers", strings.Join(cluster.ListenAddrs(), ","),
				"--duration", "1s", "--rate-change", "500ms=100", "--subset", "0,1", "--extra-workloads", flood, "--json",
				"--process-count", "2", "--process-index", fmt.Sprint(index), "--start-time", startTime)
			assert.Zero(t, exitCode, stderr)
			outputs[index] = stdout
		})
	}
	processes.Wait()
	first := writeTestFile(t, outputs[0])
	exitCode, stdout, stderr := runCommand(t, "", "bench", "merge", first, writeTestFile(t, outputs[1]))
	require.Zero(t, exitCode, stderr)
	for _, expected := range []string{"subset: worst window", "flood: worst window", "delivery: p50", "verification passed"} {
		require.Contains(t, stdout, expected)
	}

	damaged := writeTestFile(t, strings.Replace(outputs[1], `"violations":{}`, `"violations":{"lost":1}`, 1))
	exitCode, _, stderr = runCommand(t, "", "bench", "merge", first, damaged)
	require.NotZero(t, exitCode)
	require.Contains(t, stderr, "verification failed: lost 1")
}
