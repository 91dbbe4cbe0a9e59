package test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func waitForStoreCount(cluster *testcluster.Cluster, expectedCount int) {
	cluster.WaitUntil("the purged replicas have left the disks", func(context.Context) error {
		for _, node := range cluster.Nodes {
			// One more store is the metadata group's.
			if stores, _ := filepath.Glob(filepath.Join(node.GetDataDirectory(), "data-*/groups/*")); len(stores) != expectedCount+1 {
				return fmt.Errorf("node %d has the stores %v", node.ID, stores)
			}
		}
		return nil
	})
}

func TestUndeleteRestoresRecordsAndOffsetsAfterARestart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 1})
	cluster.MustRun("a\nb\n", "produce", "shipments")
	admin, ctx := kadm.NewClient(cluster.NewKafkaClient()), t.Context()
	require.NoError(t, admin.CommitAllOffsets(ctx, "billing", kadm.Offsets{"shipments": {0: {Topic: "shipments", At: 1, LeaderEpoch: -1}}}))
	fetchOffsets := func() kadm.OffsetResponses {
		offsets, err := kadm.NewClient(cluster.NewKafkaClient()).FetchOffsets(ctx, "billing")
		require.NoError(t, err)
		return offsets
	}

	_, err := admin.DeleteTopic(ctx, "shipments")
	require.NoError(t, err)
	topics, err := kadm.NewClient(cluster.NewKafkaClient()).ListTopics(ctx)
	require.NoError(t, err)
	require.Empty(t, topics)
	require.Empty(t, fetchOffsets())
	require.NotContains(t, cluster.MustRun("", "topic", "list"), "shipments")
	deleted, err := cluster.GetClient().ListDeletedTopics(ctx)
	require.NoError(t, err)
	groups, err := cluster.GetClient().ListGroups(ctx, "")
	require.NoError(t, err)
	hiddenName := groups.Groups[1].Topic
	require.Regexp(t, "^shipments~deleted-", hiddenName)
	newHTTPCaller(t, cluster).sendUntilAnswered(1, "GET "+hiddenName+"/partitions/0/records", "", "unknown_topic")
	_, err = admin.DeleteTopic(ctx, hiddenName)
	require.ErrorIs(t, err, kerr.UnknownTopicOrPartition)

	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 1})
	cluster.MustRun("successor\n", "produce", "shipments")
	require.Equal(t, "successor\n", cluster.MustRun("", "consume", "shipments"))
	requireCommandError(t, cluster.Run("", "topic", "undelete", "shipments"), "delete it first")
	require.Contains(t, cluster.MustRun("", "topic", "delete", "shipments", "--force"), "can bring it back until")

	cluster.Restart(1, 2, 3)
	cluster.RequireEqualReplicas()
	cluster.MustRun("", "topic", "undelete", "shipments", "--topic-id", deleted.Topics[0].ID)
	cluster.MustRun("c\n", "produce", "shipments")
	require.Equal(t, "a\nb\nc\n", cluster.MustRun("", "consume", "shipments"))
	require.EqualValues(t, 1, fetchOffsets()["shipments"][0].At)
	cluster.RequireEqualReplicas()
}

func TestPurgeAndExpiryRemoveADeletedTopicFromTheDisks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for _, name := range []string{"at-once", "later", "expiring", "kept"} {
		cluster.CreateTopic(api.CreateTopicRequest{Name: name, GroupCount: 1})
		cluster.MustRun("a\n", "produce", name)
	}
	cluster.MustRun("", "topic", "delete", "at-once", "--purge", "--force")
	cluster.MustRun("", "topic", "delete", "later", "--force")
	cluster.MustRun("", "topic", "purge", "later", "--force")
	cluster.MustRun("", "topic", "delete", "kept", "--force")
	cluster.MustRun("", "cluster", "config", "deleted.topic.retention=1s")
	cluster.MustRun("", "topic", "delete", "expiring", "--force")
	waitForStoreCount(cluster, 1)
	for _, name := range []string{"at-once", "later", "expiring"} {
		requireCommandError(t, cluster.Run("", "topic", "undelete", name), "no deleted topic")
	}
	require.Contains(t, cluster.MustRun("", "topic", "list", "--deleted"), "kept")
}

func TestOneTopicIsRestoredIntoARunningCluster(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, testcluster.Options{}), t.TempDir()
	cluster.CreateTopic(api.CreateTopicRequest{Name: "other", GroupCount: 1})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 3, Config: map[string]string{"retention.ms": "-1"}})
	caller := newHTTPCaller(t, cluster)
	appendNamed := func(topic string) {
		caller.sendUntilAnswered(1, "POST "+topic+"/records?key=k&producer=truck&sequence=1", "named", "")
	}
	appendNamed("shipments")
	for index := range 6 {
		caller.sendUntilAnswered(1, fmt.Sprintf("POST shipments/records?partition=%d", index%3), fmt.Sprint(index), "")
	}
	ends := getLogEnds(cluster, "shipments")
	expected := readRecordsUntil(t, cluster, "shipments", ends)
	createBackup(t, cluster, directory)
	cluster.MustRun("after the backup\n", "produce", "other")

	requireCommandError(t, cluster.Run("", "backup", "restore", directory, "--topic", "shipments"), "--as")
	restoreBackup(cluster, directory, "--topic", "shipments", "--as", "monday")
	cluster.MustRun("", "topic", "delete", "shipments", "--purge", "--force")
	restoreBackup(cluster, directory, "--topic", "shipments")
	require.Contains(t, restoreBackup(cluster, directory, "--topic", "shipments"), "Nothing was changed")

	cluster.Restart(1, 2, 3)
	cluster.RequireEqualReplicas()
	for _, topic := range []string{"shipments", "monday"} {
		appendNamed(topic) // a retry, which is not written again
		require.Equal(t, ends, getLogEnds(cluster, topic))
		require.Equal(t, expected, readRecordsUntil(t, cluster, topic, ends))
		require.Regexp(t, `retention.ms +-1`, cluster.MustRun("", "topic", "describe", topic))
		cluster.MustRun("new\n", "produce", topic)
	}
	require.Equal(t, "after the backup\n", cluster.MustRun("", "consume", "other"))
	createBackup(t, cluster, directory)
}

func TestRestoredTopicExceedsTheTermsOfAnEarlierRestore(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, testcluster.Options{NodeCount: 1}), t.TempDir()
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 1})
	cluster.MustRun("a\n", "produce", "shipments")
	createBackup(t, cluster, directory)
	var previousTerm uint64
	for range 2 {
		cluster.MustRun("", "topic", "delete", "shipments", "--purge", "--force")
		restoreBackup(cluster, directory, "--topic", "shipments")
		cluster.MustRun("b\n", "produce", "shipments")
		groups, err := cluster.GetClient().ListGroups(t.Context(), "shipments")
		require.NoError(t, err)
		require.Greater(t, groups.Groups[0].Term, previousTerm)
		previousTerm = groups.Groups[0].Term
	}
}
