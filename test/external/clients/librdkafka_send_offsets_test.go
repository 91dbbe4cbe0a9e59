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
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

func TestLibrdkafkaSendsOffsetsAfterARollingRestart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1})
	lines := make(chan string, 2)
	command := exec.Command(cacheDirectory+"/python/bin/python", "librdkafka_send_offsets.py", getBootstrap(cluster), "events")
	producers := startProcessWithOutput(t, command, func(line []byte) { lines <- strings.TrimSpace(string(line)) })
	readHungCount := func() (count string) {
		select {
		case count = <-lines:
		case <-time.After(2 * testcluster.Timeout):
			require.Fail(t, "the producers have printed no result")
		}
		return count
	}
	require.Equal(t, "0", readHungCount())
	for id := ids.Node(1); id <= 3; id++ {
		cluster.Kill(id)
		cluster.Restart(id)
		cluster.WaitUntilHealthy()
	}
	time.Sleep(2 * time.Second) // the clients notice the last close
	_, err := fmt.Fprintln(producers.stdin)
	require.NoError(t, err)
	hungCount := readHungCount()
	if hungCount == "0" {
		t.Skip("no producer has lost the client's race, which about a third do")
	}
	expectedtest.RequireFailure(t, fmt.Errorf("%s producers ignore their timeout", hungCount), "ignore their timeout")
}
