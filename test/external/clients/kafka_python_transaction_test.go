//go:build external

package clients_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// waitForTransactionCoordinator returns the coordinator of transactionalID once it differs from excluded.
func waitForTransactionCoordinator(cluster *testcluster.Cluster, transactionalID string, excluded ids.Node) (coordinator ids.Node) {
	client := cluster.NewKafkaClient()
	cluster.WaitUntil("the transaction has a coordinator", func(ctx context.Context) error {
		response, err := (&kmsg.FindCoordinatorRequest{CoordinatorType: 1, CoordinatorKeys: []string{transactionalID}}).RequestWith(ctx, client)
		if err != nil {
			return err
		}
		if coordinator = ids.Node(response.Coordinators[0].NodeID); coordinator == excluded {
			return fmt.Errorf("node %d is still the coordinator", excluded)
		}
		return kerr.ErrorForCode(response.Coordinators[0].ErrorCode)
	})
	return coordinator
}

// commitWithKafkaPython calls beforeCommit between the append and the commit of a transaction.
func commitWithKafkaPython(t *testing.T, cluster *testcluster.Cluster, transactionalID string, commitTimeout time.Duration, beforeCommit func()) error {
	lines := make(chan string, 2)
	command := exec.Command(cacheDirectory+"/python/bin/python", "kafka_python_transaction.py", getBootstrap(cluster), "events", transactionalID)
	producer := startProcessWithOutput(t, command, func(line []byte) { lines <- string(line) })
	waitForLine := func(timeout time.Duration) error {
		select {
		case <-lines:
			return nil
		case <-producer.exited:
			if len(lines) > 0 {
				return nil
			}
			return errors.New("the producer has exited")
		case <-time.After(timeout):
			return fmt.Errorf("the call has not returned within %v", timeout)
		}
	}
	require.NoError(t, waitForLine(testcluster.Timeout))
	beforeCommit()
	_, err := fmt.Fprintln(producer.stdin)
	require.NoError(t, err)
	return waitForLine(commitTimeout)
}

func TestKafkaPythonCommitsAfterItsCoordinatorHasStopped(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1})
	require.NoError(t, commitWithKafkaPython(t, cluster, "control", testcluster.Timeout, func() {}))
	coordinator := waitForTransactionCoordinator(cluster, "stopped", ids.NoNode)
	err := commitWithKafkaPython(t, cluster, "stopped", 10*time.Second, func() {
		if waitForTransactionCoordinator(cluster, "stopped", ids.NoNode) != coordinator {
			t.Skip("the coordinator has moved, so the node that the producer uses is unknown")
		}
		cluster.Kill(coordinator)
		waitForTransactionCoordinator(cluster, "stopped", coordinator)
	})
	expectedtest.RequireFailure(t, err, "has not returned")
}
