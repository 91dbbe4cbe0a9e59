package test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// omitTopicIDs lets franz-go continue in a topic's successor. It would stop at a change of the ID.
func omitTopicIDs() kgo.Opt {
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(kmsg.Metadata.Int16(), 9)
	versions.SetMaxKeyVersion(kmsg.Produce.Int16(), 12)
	return kgo.MaxVersions(versions)
}

func TestTransactionAcrossARecreationOfItsTopicCommits(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, singleNode)
	for name, deletionFlags := range map[string][]string{"hidden": nil, "purged": {"--purge"}} {
		c.CreateTopic(api.CreateTopicRequest{Name: name})
		client := c.NewKafkaClient(kgo.TransactionalID(name), kgo.DefaultProduceTopic(name), kgo.TransactionTimeout(testcluster.Timeout), omitTopicIDs())
		writeTransaction(t, client, "k=first")
		c.MustRun("", append([]string{"topic", "delete", name, "--force"}, deletionFlags...)...)
		c.CreateTopic(api.CreateTopicRequest{Name: name})
		require.NoError(t, client.ProduceSync(t.Context(), kgo.StringRecord("second")).FirstErr())
		require.NoError(t, client.EndTransaction(t.Context(), kgo.TryCommit), name)
		waitForOutput(c, "second\n", "consume", name)
	}
}

func TestTransactionAcrossARestoreOfItsTopicDoesNotCommit(t *testing.T) {
	t.Parallel()
	c, directory := testcluster.Start(t, singleNode), t.TempDir()
	for name, deletionFlags := range map[string][]string{"hidden": nil, "purged": {"--purge"}} {
		c.CreateTopic(api.CreateTopicRequest{Name: name})
		client := c.NewKafkaClient(kgo.TransactionalID(name), kgo.DefaultProduceTopic(name), kgo.TransactionTimeout(testcluster.Timeout), omitTopicIDs())
		writeTransaction(t, client, "k=first")
		createBackup(t, c, directory)
		c.MustRun("", append([]string{"topic", "delete", name, "--force"}, deletionFlags...)...)
		restoreBackup(c, directory, "--topic", name)
		require.NoError(t, client.ProduceSync(t.Context(), kgo.StringRecord("second")).FirstErr())
		require.Error(t, client.EndTransaction(t.Context(), kgo.TryCommit), name)
		c.MustRun("plain\n", "produce", name)
		waitForOutput(c, "plain\n", "consume", name)
	}
}

func TestTransactionCommitsAfterTheDeletionOfOneOfItsTopics(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, singleNode)
	c.CreateTopic(api.CreateTopicRequest{Name: "kept"})
	c.CreateTopic(api.CreateTopicRequest{Name: "deleted"})
	client := c.NewKafkaClient(kgo.TransactionalID("id"), kgo.DefaultProduceTopic("kept"), kgo.TransactionTimeout(testcluster.Timeout))
	writeTransaction(t, client, "k=first")
	require.NoError(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "deleted"}).FirstErr())
	c.MustRun("", "topic", "delete", "deleted", "--force", "--purge")
	require.NoError(t, client.EndTransaction(t.Context(), kgo.TryCommit))
	waitForOutput(c, "first\n", "consume", "kept")
}

func TestTransactionAcrossAnUndoneRecreationOfItsTopicDoesNotCommit(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, singleNode)
	for name, deletionFlags := range map[string][]string{"hidden": nil, "purged": {"--purge"}} {
		c.CreateTopic(api.CreateTopicRequest{Name: name})
		original, err := c.GetClient().DescribeTopic(t.Context(), name)
		require.NoError(t, err)
		client := c.NewKafkaClient(kgo.TransactionalID(name), kgo.DefaultProduceTopic(name), kgo.TransactionTimeout(testcluster.Timeout), omitTopicIDs())
		writeTransaction(t, client, "k=first")
		c.MustRun("", "topic", "delete", name, "--force")
		c.CreateTopic(api.CreateTopicRequest{Name: name})
		require.NoError(t, client.ProduceSync(t.Context(), kgo.StringRecord("second")).FirstErr())
		c.MustRun("", append([]string{"topic", "delete", name, "--force"}, deletionFlags...)...)
		c.MustRun("", "topic", "undelete", name, "--topic-id", original.ID)
		require.Error(t, client.EndTransaction(t.Context(), kgo.TryCommit), name)
		c.MustRun("plain\n", "produce", name)
		waitForOutput(c, "plain\n", "consume", name)
	}
}
