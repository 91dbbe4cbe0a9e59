package test

import (
	"archive/zip"
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/test/testcluster"
)

var singleNode = testcluster.Options{NodeCount: 1, RackCount: 1}

func commitBillingOffset(c *testcluster.Cluster, admin *kadm.Client, offset int64) {
	var offsets kadm.Offsets
	offsets.AddOffset("t", 0, offset, -1)
	c.WaitUntil("the offset is committed", func(ctx context.Context) error { return admin.CommitAllOffsets(ctx, "billing", offsets) })
}

func fetchBillingOffset(c *testcluster.Cluster, admin *kadm.Client) (offset int64) {
	c.WaitUntil("the offset is fetched", func(ctx context.Context) error {
		fetched, err := admin.FetchOffsets(ctx, "billing")
		offset = fetched["t"][0].At
		return err
	})
	return offset
}

// Release 0.3.0 wrote the fixture in 12 incremental runs. Topic "t" has lines 0 to 99, and offset 40 of consumer group
// "billing". Topic "state" has cleanup.policy=compact,delete, and 8 groups with 100 keys "static-N"
// before updates of one other key. Compaction kept it far below retention.bytes, but the backup has every update.
func TestBackupOfRelease030Restores(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader("testdata/backup-0.3.0.zip")
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("", "backup", "verify", directory)
	restoreBackup(c, directory)
	time.Sleep(2 * time.Second) // leaders decide on retention once a second
	require.Equal(t, formatNumberedLines(0, 100), c.MustRun("", "consume", "t"))
	require.EqualValues(t, 40, fetchBillingOffset(c, kadm.NewClient(c.NewKafkaClient())))
	require.Equal(t, 8*100, strings.Count(c.MustRun("", "consume", "state", "--json"), `"static-`))
}

func TestRestoredOffsetIsNotBelowTheLogStart(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, singleNode), t.TempDir()
	source.CreateTopic(api.CreateTopicRequest{Name: "t"})
	source.MustRun(formatNumberedLines(0, 100), "produce", "t")
	admin := kadm.NewClient(source.NewKafkaClient())
	commitBillingOffset(source, admin, 10)
	var logStart kadm.Offsets
	logStart.AddOffset("t", 0, 50, -1)
	deleted, err := admin.DeleteRecords(t.Context(), logStart)
	require.NoError(t, err)
	require.NoError(t, deleted.Error())
	createBackup(t, source, directory)

	target := testcluster.Start(t, testcluster.Options{})
	restoreBackup(target, directory)
	admin = kadm.NewClient(target.NewKafkaClient())
	require.EqualValues(t, 50, fetchBillingOffset(target, admin))
	commitBillingOffset(target, admin, 20)
	require.EqualValues(t, 20, fetchBillingOffset(target, admin), "a commit after the restore is returned unchanged")
}

func TestCompactedTopicRestoresWithTheDeletePolicy(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, singleNode), t.TempDir()
	source.CreateTopic(api.CreateTopicRequest{Name: "state", Config: map[string]string{"cleanup.policy": "compact,delete", "retention.bytes": "100000000"}})
	producer := source.NewKafkaClient(kgo.DefaultProduceTopic("state"))
	require.NoError(t, producer.ProduceSync(t.Context(), kgo.KeyStringRecord("key", "old"), kgo.KeyStringRecord("key", "new")).FirstErr())
	createBackup(t, source, directory)
	source.MustRun("", "topic", "compact", "state", "--retain", "0", "--force")
	createBackup(t, source, directory)

	target := testcluster.Start(t, singleNode)
	restoreBackup(target, directory, "--set", "cleanup.policy=delete")
	require.Contains(t, target.MustRun("", "consume", "state"), "new\n")
	requireCommandError(t, target.Run("", "backup", "restore", directory, "--set", "cleanup.policy=compact"), "does not have the setting")
}

func TestRestoredConsumerWithoutACommitSkipsNoRecord(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, singleNode), t.TempDir()
	source.CreateTopic(api.CreateTopicRequest{Name: "t"})
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	options := []kgo.Opt{kgo.ConsumerGroup("billing"), kgo.ConsumeTopics("t"), kgo.ConsumeResetOffset(kgo.NewOffset().AtEnd()), kgo.DisableAutoCommit()}
	admin := kadm.NewClient(source.NewKafkaClient(options...))
	source.WaitUntil("the consumer has joined", func(ctx context.Context) error {
		if groups, err := admin.DescribeGroups(ctx, "billing"); err != nil || groups["billing"].State != "Stable" {
			return fmt.Errorf("groups %v: %w", groups, err)
		}
		return nil
	})
	source.MustRun("first\n", "produce", "t")
	createBackup(t, source, directory)

	target := testcluster.Start(t, singleNode)
	restoreBackup(target, directory)
	fetches := target.NewKafkaClient(options...).PollFetches(ctx)
	require.NoError(t, fetches.Err())
	require.Equal(t, "first", string(fetches.Records()[0].Value))
}

func TestRestoreFinishesWithoutADecommissionedNode(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, singleNode), t.TempDir()
	source.CreateTopic(api.CreateTopicRequest{Name: "t", GroupCount: 4})
	source.MustRun(formatNumberedLines(0, 100), "produce", "t", "--group", "0")
	summary := createBackup(t, source, directory)
	catalog, err := source.GetClient().GetBackupCatalog(t.Context())
	require.NoError(t, err)

	target := testcluster.Start(t, testcluster.Options{NodeCount: 4, RackCount: 4})
	target.WaitUntilHealthy()
	_, err = target.GetClient().RunRestoreStep(t.Context(), controller.RestoreStep{
		BackupID: summary.ID, Begin: &controller.BeginRestore{Topics: catalog.Topics, NextGroup: catalog.NextGroup, ReplicaCount: 3},
	})
	require.NoError(t, err)
	requireCommandError(t, target.Run("", "group", "recover", "t:0", "--force"), "is being restored")
	target.Kill(4)
	target.WaitUntil("the dead node is being decommissioned", func(ctx context.Context) error {
		_, err := target.GetClient().StartDecommission(ctx, 4)
		return err
	})
	restoreBackup(target, directory)
	require.Equal(t, formatNumberedLines(0, 100), target.MustRun("", "consume", "t"))
}
