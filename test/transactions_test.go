package test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/test/testcluster"
)

// writeTransaction leaves a transaction open that has one record for each "KEY=VALUE".
func writeTransaction(t *testing.T, client *kgo.Client, pairs ...string) {
	require.NoError(t, client.BeginTransaction())
	for _, pair := range pairs {
		key, value, _ := strings.Cut(pair, "=")
		require.NoError(t, client.ProduceSync(t.Context(), kgo.KeyStringRecord(key, value)).FirstErr())
	}
}

func runTransaction(t *testing.T, client *kgo.Client, outcome kgo.TransactionEndTry, pairs ...string) {
	writeTransaction(t, client, pairs...)
	require.NoError(t, client.EndTransaction(t.Context(), outcome))
}

func waitForOutput(c *testcluster.Cluster, expected string, arguments ...string) {
	c.WaitUntil(fmt.Sprintf("%v prints %q", arguments, expected), func(context.Context) error {
		if output := c.MustRun("", arguments...); output != expected {
			return fmt.Errorf("it prints %q", output)
		}
		return nil
	})
}

func TestHTTPAndConsumeShowOnlyCommittedRecords(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "t"})
	client := c.NewKafkaClient(kgo.TransactionalID("id"), kgo.DefaultProduceTopic("t"), kgo.TransactionTimeout(testcluster.Timeout))
	runTransaction(t, client, kgo.TryCommit, "k=committed")
	runTransaction(t, client, kgo.TryAbort, "k=aborted")
	writeTransaction(t, client, "k=open")

	require.Equal(t, "committed\n", c.MustRun("", "consume", "t"))
	require.Equal(t, "committed\n", c.MustRun("", "consume", "t", "--key", "k"))
	require.Equal(t, "committed\naborted\nopen\n", c.MustRun("", "consume", "t", "--uncommitted"))
	require.Equal(t, "committed\naborted\nopen\n", c.MustRun("", "consume", "t", "--uncommitted", "--key", "k"))
	for _, node := range c.Nodes { // two of them forward the request
		for query, expected := range map[string][2]int64{"": {1, 4}, "?offset=end": {0, 4}, "?isolation=read_uncommitted": {3, 5}} {
			page := newHTTPCaller(t, c).sendUntilAnswered(node.ID, "GET t/partitions/0/records"+query, "", "")
			require.Equal(t, expected, [2]int64{int64(len(page.Records)), page.NextOffset}, query)
		}
	}
	require.Equal(t, http.StatusForbidden, newHTTPCaller(t, c).send(1, "POST __transaction_state/records?partition=0", "v").Status)
}

// Skipped offsets make consume look for newer records of a compacted topic, but not if aborts explain them.
func TestConsumeEndsBesideAProducerThatKeepsAborting(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, singleNode)
	c.CreateTopic(api.CreateTopicRequest{Name: "t"})
	client := c.NewKafkaClient(kgo.TransactionalID("id"), kgo.DefaultProduceTopic("t"), kgo.ProducerLinger(0))
	runTransaction(t, client, kgo.TryAbort, "k=aborted")
	runTransaction(t, client, kgo.TryCommit, "k=committed")
	runTransaction(t, client, kgo.TryAbort, "k=aborted")
	results := make(chan testcluster.Result, 1)
	go func() { results <- c.Run("", "consume", "t") }()
	for len(results) == 0 {
		runTransaction(t, client, kgo.TryAbort, "k=aborted")
	}
	require.Equal(t, testcluster.Result{Stdout: "committed\n"}, <-results)
}

// The first backup holds an aborted record, which the source then compacts away and forgets.
func TestRestoreHidesAbortedAndOpenTransactions(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, singleNode), t.TempDir()
	source.CreateTopic(api.CreateTopicRequest{Name: "t", Config: map[string]string{"cleanup.policy": "compact", "delete.retention.ms": "0"}})
	options := []kgo.Opt{kgo.TransactionalID("id"), kgo.DefaultProduceTopic("t"), kgo.TransactionTimeout(testcluster.Timeout)}
	client := source.NewKafkaClient(options...)
	runTransaction(t, client, kgo.TryCommit, "a=committed")
	runTransaction(t, client, kgo.TryAbort, "a=aborted")
	writeTransaction(t, client, "b=later")
	createBackup(t, source, directory)
	source.MustRun("", "topic", "compact", "t", "--retain", "0", "--force")
	waitForOutput(source, "committed\nlater\n", "consume", "t", "--uncommitted")
	require.NoError(t, client.EndTransaction(t.Context(), kgo.TryCommit))
	runTransaction(t, client, kgo.TryAbort, "b=aborted")
	writeTransaction(t, client, "a=open")
	require.Empty(t, createBackup(t, source, directory).SplitTransactions)

	target := testcluster.Start(t, testcluster.Options{})
	restoreBackup(target, directory)
	require.NoError(t, target.NewKafkaClient(kgo.DefaultProduceTopic("t")).ProduceSync(t.Context(), kgo.KeyStringRecord("c", "plain")).FirstErr())
	waitForOutput(target, "committed\nlater\nplain\n", "consume", "t")
	runTransaction(t, target.NewKafkaClient(options...), kgo.TryCommit, "d=new")
	waitForOutput(target, "committed\nlater\nplain\nnew\n", "consume", "t")
}

func TestTransactionalIDNeedsItsOwnGrant(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{NodeCount: 1})
	newClient := func(user, transactionalID string) *kgo.Client {
		return cluster.newUserClient(newSCRAMMechanism(user), kgo.TransactionalID(transactionalID), kgo.DefaultProduceTopic("telemetry"))
	}
	for _, user := range []string{"billing", "successor"} {
		cluster.createUser(user, auth.Produce)
		cluster.MustRun("", "acl", "add", user, "produce", "invoices", "--type", "transactional-id")
		runTransaction(t, newClient(user, "invoices"), kgo.TryCommit, "k="+user)
	}
	_, _, err := newClient("billing", "telemetry").ProducerID(t.Context())
	require.ErrorIs(t, err, kerr.TransactionalIDAuthorizationFailed)

	client := newClient("billing", "invoices")
	writeTransaction(t, client, "k=first")
	cluster.MustRun("", "acl", "remove", "billing", "produce", "invoices", "--type", "transactional-id")
	require.ErrorIs(t, client.ProduceSync(t.Context(), kgo.StringRecord("second")).FirstErr(), kerr.TransactionalIDAuthorizationFailed)
	waitForOutput(cluster.Cluster, "billing\nsuccessor\n", "consume", "telemetry")
}

// The coordinator has committed the transaction of which the backup has the first half.
func TestTopicRestoredBesideItsCoordinatorHidesAnOpenTransaction(t *testing.T) {
	t.Parallel()
	c, directory := testcluster.Start(t, singleNode), t.TempDir()
	c.CreateTopic(api.CreateTopicRequest{Name: "t"})
	client := c.NewKafkaClient(kgo.TransactionalID("id"), kgo.DefaultProduceTopic("t"), kgo.TransactionTimeout(testcluster.Timeout))
	writeTransaction(t, client, "k=first")
	createBackup(t, c, directory)
	require.NoError(t, client.ProduceSync(t.Context(), kgo.StringRecord("second")).FirstErr())
	require.NoError(t, client.EndTransaction(t.Context(), kgo.TryCommit))
	restoreBackup(c, directory, "--topic", "t", "--as", "copy")
	c.MustRun("plain\n", "produce", "copy")
	waitForOutput(c, "plain\n", "consume", "copy")
}
