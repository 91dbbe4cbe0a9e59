//go:build external

package clients_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"pacelog/test/history"
	"pacelog/test/testcluster"
)

// A distributed worker keeps its settings, offsets and status in compacted topics, and forms a group with a
// protocol of its own.
func TestConnectPipelineAcrossFailoverAndWorkerRestart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	ledger, address := history.NewLedger(cluster, "pipeline"), reserveAddress(t)
	settings := writeFile(t, "bootstrap.servers="+getBootstrap(cluster), "group.id=connect", "listeners=http://"+address,
		"config.storage.topic=connect-configs", "offset.storage.topic=connect-offsets", "status.storage.topic=connect-status",
		"key.converter=org.apache.kafka.connect.storage.StringConverter", "value.converter=org.apache.kafka.connect.storage.StringConverter",
		"producer.enable.idempotence=true", "producer.max.in.flight.requests.per.connection=5", "scheduled.rebalance.max.delay.ms=0")
	startWorker := func() *process {
		return startProcess(t, newJavaCommand("org.apache.kafka.connect.cli.ConnectDistributed", settings), ledger)
	}
	call := func(ctx context.Context, method, path, body string) (string, error) {
		request, _ := http.NewRequestWithContext(ctx, method, "http://"+address+"/connectors/"+path, strings.NewReader(body))
		request.Header.Set("Content-Type", "application/json")
		response, err := cluster.HTTPClient.Do(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		if response.StatusCode >= http.StatusMultipleChoices {
			err = fmt.Errorf("%s: %s", response.Status, content)
		}
		return string(content), err
	}
	put := func(path, body string) {
		cluster.WaitUntil("Connect accepts "+path, func(ctx context.Context) error {
			_, err := call(ctx, http.MethodPut, path, body)
			return err
		})
	}

	worker := startWorker()
	put("source/config", `{"connector.class": "CounterSource", "topic": "pipeline"}`)
	put("sink/config", `{"connector.class": "PrintSink", "topics": "pipeline"}`)
	history.WaitForProgress(cluster, ledger)
	leader := cluster.WaitForLeader("pipeline:0")
	cluster.Kill(leader)
	history.WaitForProgress(cluster, ledger)
	cluster.Restart(leader)
	cluster.WaitUntilHealthy()

	// The next worker must find the connectors, and resume both where they stopped.
	worker.terminate()
	startWorker()
	history.WaitForProgress(cluster, ledger)
	put("source/stop", "")
	cluster.WaitUntil("the source has stopped", func(ctx context.Context) error {
		status, err := call(ctx, http.MethodGet, "source/status", "")
		if err == nil && !strings.Contains(status, `"tasks":[]`) {
			err = fmt.Errorf("its status is %s", status)
		}
		return err
	})
	ledger.RequireExactlyOnce(t, cluster)
}
