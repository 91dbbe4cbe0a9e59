package history

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// WaitForProgress waits until every ledger's producer and consumer work on every partition.
func WaitForProgress(cluster *testcluster.Cluster, ledgers ...*Ledger) {
	for _, ledger := range ledgers {
		ledger.WaitForConsumer(cluster, 3)
	}
}

// RunFaults takes running clients through a leadership transfer, a graceful shutdown of a leader, the kill
// of a leader, and the kill of each consumer group's coordinator.
func RunFaults(t testing.TB, cluster *testcluster.Cluster, ledgers ...*Ledger) {
	finishStep := func(name string) {
		WaitForProgress(cluster, ledgers...)
		for _, ledger := range ledgers {
			t.Logf("%s: %s: longest pause %v", name, ledger.Name, ledger.TakeLongestPause().Round(time.Millisecond))
		}
	}
	stopNode := func(name string, stop func(...ids.Node), id ids.Node) {
		stop(id)
		finishStep(name)
		cluster.Restart(id)
		cluster.WaitUntilHealthy()
	}
	finishStep("start")
	for _, ledger := range ledgers {
		TransferLeader(cluster, ledger.Name+":0", ids.NoNode)
	}
	finishStep("transfer")
	stopNode("SIGTERM", cluster.Terminate, MoveLeadersTogether(cluster, ledgers...))
	stopNode("SIGKILL", cluster.Kill, MoveLeadersTogether(cluster, ledgers...))

	isKilled := map[ids.Node]bool{}
	for _, ledger := range ledgers {
		isKilled[findCoordinator(cluster, ledger.Name)] = true
	}
	for id := range isKilled {
		stopNode("coordinator SIGKILL", cluster.Kill, id)
	}
	finishStep("end")
}

// MoveLeadersTogether makes one node the leader of partition 0 of every ledger, and returns it.
func MoveLeadersTogether(cluster *testcluster.Cluster, ledgers ...*Ledger) ids.Node {
	leader := cluster.WaitForLeader(ledgers[0].Name + ":0")
	for _, ledger := range ledgers[1:] {
		if group := ledger.Name + ":0"; cluster.WaitForLeader(group) != leader {
			TransferLeader(cluster, group, leader)
		}
	}
	return leader
}

// TransferLeader moves a group's leadership to target, or to the best replica if that is ids.NoNode.
func TransferLeader(cluster *testcluster.Cluster, group string, target ids.Node) {
	request := api.TransferRequest{Force: true}
	if target != ids.NoNode {
		request.Target = &target
	}
	cluster.WaitUntil("the leadership of "+group+" has moved", func(ctx context.Context) error {
		_, err := cluster.GetClient().TransferLeader(ctx, group, request)
		return err
	})
}

func findCoordinator(cluster *testcluster.Cluster, groupID string) (id ids.Node) {
	client := cluster.NewKafkaClient()
	defer client.Close()
	cluster.WaitUntil("consumer group "+groupID+" has a coordinator", func(ctx context.Context) error {
		found := kadm.NewClient(client).FindGroupCoordinators(ctx, groupID)[groupID]
		id = ids.Node(found.NodeID)
		return found.Err
	})
	return id
}

// WaitForCommittedOffsets waits until the ledger's consumer group has committed the end of every partition.
func WaitForCommittedOffsets(cluster *testcluster.Cluster, ledger *Ledger) {
	ends, admin := ledger.getLogEnds(cluster), kadm.NewClient(cluster.NewKafkaClient())
	cluster.WaitUntil("consumer group "+ledger.Name+" has committed everything", func(ctx context.Context) error {
		offsets, err := admin.FetchOffsets(ctx, ledger.Name)
		for partition, end := range ends {
			if committed, _ := offsets.Lookup(ledger.Name, int32(partition)); err == nil && committed.At != end {
				return fmt.Errorf("partition %d is committed at %d, expected %d", partition, committed.At, end)
			}
		}
		return err
	})
}
