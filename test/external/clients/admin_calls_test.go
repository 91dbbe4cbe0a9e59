//go:build external

package clients_test

import (
	"os/exec"
	"testing"

	"pacelog/test/testcluster"
)

// startSingleNode returns a cluster in which each call sees the previous call's change.
func startSingleNode(t *testing.T) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1})
}

func TestKafkaPythonCalls(t *testing.T) {
	t.Parallel()
	mustRun(t, exec.Command(cacheDirectory+"/python/bin/python", "kafka_python_calls.py", getBootstrap(startSingleNode(t))), "")
}

func TestKafkaJSCalls(t *testing.T) {
	t.Parallel()
	mustRun(t, exec.Command("node", cacheDirectory+"/node/kafkajs_calls.js", getBootstrap(startSingleNode(t))), "")
}
