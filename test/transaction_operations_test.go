package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// transactionProtocols makes franz-go use either version of the transaction protocol.
var transactionProtocols = map[string]kgo.Opt{"version1": kgo.MaxVersions(kversion.V3_6_0()), "version2": kgo.MaxVersions(kversion.Stable())}

func newTransactionalClient(c *testcluster.Cluster, transactionalID, topic string, options ...kgo.Opt) *kgo.Client {
	return c.NewKafkaClient(append([]kgo.Opt{
		kgo.TransactionalID(transactionalID), kgo.DefaultProduceTopic(topic), kgo.TransactionTimeout(time.Hour), kgo.ProducerLinger(0),
		kgo.MetadataMinAge(50 * time.Millisecond),
	}, options...)...)
}

func TestTransactionsEndWhileTheirTopicIsDeleted(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "t"})
	c.CreateTopic(api.CreateTopicRequest{Name: "other"})
	clients := map[string]*kgo.Client{}
	for _, name := range []string{"committed", "aborted", "later"} {
		clients[name] = newTransactionalClient(c, name, "t")
		writeTransaction(t, clients[name], "k="+name)
	}
	c.MustRun("", "topic", "delete", "t", "--force")
	for name, outcome := range map[string]kgo.TransactionEndTry{"committed": kgo.TryCommit, "aborted": kgo.TryAbort} {
		require.NoError(t, clients[name].EndTransaction(t.Context(), outcome))
		// The coordinator keeps only the last outcome of an ID.
		runTransaction(t, newTransactionalClient(c, name, "other"), !outcome, "k=next")
	}
	c.Restart(1, 2, 3)
	c.RequireEqualReplicas()
	c.MustRun("", "topic", "undelete", "t")
	require.NoError(t, clients["later"].ProduceSync(t.Context(), kgo.StringRecord("undeleted")).FirstErr())
	require.NoError(t, clients["later"].EndTransaction(t.Context(), kgo.TryCommit))
	waitForOutput(c, "committed\nlater\nundeleted\n", "consume", "t")
}

func TestGetIgnoresAbortedAndOpenTransactions(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, singleNode)
	c.CreateTopic(api.CreateTopicRequest{Name: "t", Config: map[string]string{"cleanup.policy": "compact", "delete.retention.ms": "0"}})
	client := newTransactionalClient(c, "id", "t")
	runTransaction(t, client, kgo.TryCommit, "a=committed", "b=committed")
	waitForOutput(c, "committed\ncommitted\n", "consume", "t")
	writeTransaction(t, client, "a=aborted", "c=aborted")
	require.NoError(t, client.ProduceSync(t.Context(), &kgo.Record{Key: []byte("b")}).FirstErr())
	checkKeys := func() {
		require.Equal(t, "committed\n", c.MustRun("", "get", "t", "a"))
		require.Equal(t, "committed\n", c.MustRun("", "get", "t", "b"))
		requireCommandError(t, c.Run("", "get", "t", "c"), "has no value")
	}
	checkKeys()
	require.NoError(t, client.EndTransaction(t.Context(), kgo.TryAbort))
	writeTransaction(t, client, "a=open")
	checkKeys()
	c.MustRun("", "topic", "compact", "t", "--retain", "0", "--force")
	waitForOutput(c, "committed\ncommitted\nopen\n", "consume", "t", "--uncommitted")
	checkKeys()
	require.NoError(t, client.EndTransaction(t.Context(), kgo.TryCommit))
	waitForOutput(c, "open\n", "get", "t", "a")
}

// Node 1 misses the ends of two transactions, and is then the only survivor of every group.
func TestRecoveryOfAllGroupsEndsOpenTransactions(t *testing.T) {
	t.Parallel()
	for version, protocol := range transactionProtocols {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{})
			c.CreateTopic(api.CreateTopicRequest{Name: "t"})
			zombie, aborting := newTransactionalClient(c, "zombie", "t", protocol), newTransactionalClient(c, "aborting", "t", protocol)
			runTransaction(t, zombie, kgo.TryCommit, "k=committed")
			writeTransaction(t, zombie, "k=open")
			writeTransaction(t, aborting, "k=aborted")
			c.RequireEqualReplicas()
			c.Kill(1)
			require.NoError(t, aborting.EndTransaction(t.Context(), kgo.TryAbort))
			runTransaction(t, aborting, kgo.TryCommit, "k=lost")
			listed, err := c.GetClient().ListGroups(t.Context(), "")
			require.NoError(t, err)
			groups := []string{controller.MetadataGroupName}
			for _, group := range listed.Groups {
				if group.ID != ids.MetadataGroup {
					groups = append(groups, fmt.Sprint(group.ID))
				}
			}
			c.Wipe(2, 3)
			c.Restart(1)
			recoverGroups(c, []ids.Node{2, 3}, groups...)
			c.MustRun("plain\n", "produce", "t")
			waitForOutput(c, "committed\nplain\n", "consume", "t")
			require.Error(t, zombie.EndTransaction(t.Context(), kgo.TryCommit))
			runTransaction(t, newTransactionalClient(c, "zombie", "t", protocol), kgo.TryCommit, "k=successor")
			waitForOutput(c, "committed\nplain\nsuccessor\n", "consume", "t")
		})
	}
}

// The coordinators keep their majority, and decide two transactions while their partition has none.
func TestRecoveredPartitionGetsTheOutcomesOfItsTransactions(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("", "cluster", "config", controller.MaintenanceSetting+"=true") // The coordinators stay on the first three nodes.
	committing := newTransactionalClient(c, "committing", "t", transactionProtocols["version1"])
	_, _, err := committing.ProducerID(t.Context())
	require.NoError(t, err)
	lost := []ids.Node{c.AddNode("rack-2"), c.AddNode("rack-3")}
	c.WaitUntilHealthy()
	creation := kmsg.NewPtrCreateTopicsRequest()
	creation.Topics = []kmsg.CreateTopicsRequestTopic{{
		Topic: "t", NumPartitions: -1, ReplicationFactor: -1, ReplicaAssignment: []kmsg.CreateTopicsRequestTopicReplicaAssignment{{Replicas: []int32{4, 5, 1}}},
	}}
	created, err := creation.RequestWith(t.Context(), c.NewKafkaClient())
	require.NoError(t, err)
	require.Zero(t, created.Topics[0].ErrorCode)
	aborting, open := newTransactionalClient(c, "aborting", "t"), newTransactionalClient(c, "open", "t")
	writeTransaction(t, committing, "k=committed")
	writeTransaction(t, aborting, "k=aborted")
	writeTransaction(t, open, "k=open")
	c.RequireEqualReplicas()
	c.Wipe(lost...)
	require.NoError(t, committing.EndTransaction(t.Context(), kgo.TryCommit))
	require.NoError(t, aborting.EndTransaction(t.Context(), kgo.TryAbort))
	recoverGroups(c, lost, "t:0")
	require.NoError(t, open.ProduceSync(t.Context(), kgo.StringRecord("continued")).FirstErr())
	require.NoError(t, open.EndTransaction(t.Context(), kgo.TryCommit))
	runTransaction(t, aborting, kgo.TryCommit, "k=next")
	waitForOutput(c, "committed\nopen\ncontinued\nnext\n", "consume", "t")
}

func TestProducerAbortsAndContinuesAfterATimeout(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, singleNode)
	for version, protocol := range transactionProtocols {
		t.Run(version, func(t *testing.T) {
			c.CreateTopic(api.CreateTopicRequest{Name: version})
			client := newTransactionalClient(c, version, version, protocol, kgo.TransactionTimeout(3*time.Second))
			writeTransaction(t, client, "k=expired")
			c.MustRun("plain\n", "produce", version)
			waitForOutput(c, "plain\n", "consume", version)
			require.NoError(t, client.EndTransaction(t.Context(), kgo.TryAbort))
			runTransaction(t, client, kgo.TryCommit, "k=next")
			waitForOutput(c, "plain\nnext\n", "consume", version)
		})
	}
}
