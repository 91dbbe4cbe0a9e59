package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// newUnusualRecords returns records with every field that an export must keep.
func newUnusualRecords() []api.Record {
	return []api.Record{
		{KeyValue: api.KeyValue{Key: []byte{0xff, 0}, Value: []byte("binary key")}, TimestampMillis: 1000},
		{KeyValue: api.KeyValue{Key: []byte("tombstone")}, TimestampMillis: 3000},
		{KeyValue: api.KeyValue{Value: []byte{}}, TimestampMillis: 2000, Headers: []api.KeyValue{
			{Key: []byte("twice"), Value: []byte("1")}, {Key: []byte("twice")}, {Key: []byte{}, Value: []byte{}},
		}},
	}
}

// readRecordsFrom returns the records of t:0 without their offsets.
func readRecordsFrom(t *testing.T, c *testcluster.Cluster, offset int) []api.Record {
	page, err := c.GetNodeClient(1).ReadRecords(t.Context(), "t", 0, url.Values{"offset": {fmt.Sprint(offset)}, "encoding": {"base64"}})
	require.NoError(t, err)
	for index := range page.Records {
		record := &page.Records[index]
		if record.Offset = 0; len(record.Headers) == 0 {
			record.Headers = nil
		}
	}
	return page.Records
}

func requireAppendedCount(t *testing.T, c *testcluster.Cluster, expectedCount int, arguments ...string) {
	t.Helper()
	var result struct {
		AppendedCount int `json:"appended_count"`
	}
	output := c.MustRun("", append([]string{"group", "append-displaced", "--json", "--server", c.GetURL(1), "t:0"}, arguments...)...)
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Equal(t, expectedCount, result.AppendedCount)
}

func moveLeaderToFirstNode(c *testcluster.Cluster) {
	c.WaitUntil("node 1 leads", func(ctx context.Context) error {
		_, err := c.GetClient().TransferLeader(ctx, "t:0", api.TransferRequest{Target: new(ids.Node(1)), Force: true})
		return err
	})
}

// A damaged WAL write is the only copy of offset 1.
func TestRecoveryRefusesAKnownLossUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1})
	c.CreateTopic(api.CreateTopicRequest{Name: "t", ReplicaCount: 1})
	for _, line := range []string{"first", "the damaged record", "last"} {
		c.MustRun(line+"\n", "produce", "t")
	}
	c.Kill(1)
	paths, err := filepath.Glob(filepath.Join(c.GetNode(1).GetDataDirectory(), "data-*", "wal", "000000.wal"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Contains(t, string(content), "the damaged record")
	require.NoError(t, os.WriteFile(paths[0], []byte(strings.ReplaceAll(string(content), "the damaged record", "THE DAMAGED RECORD")), 0o600))
	stores, err := filepath.Glob(filepath.Join(c.GetNode(1).GetDataDirectory(), "data-*", "groups", "2-*"))
	require.NoError(t, err)
	for _, store := range stores {
		require.NoError(t, os.RemoveAll(store))
	}
	c.Restart(1)

	recoverGroups(c, nil, controller.MetadataGroupName)
	plan := waitForRecoveryPlan(c, "t:0")
	_, err = c.GetClient().RecoverGroup(t.Context(), "t:0", api.RecoverRequest{Confirmation: plan.Confirmation})
	require.ErrorContains(t, err, "Offsets 1 to 1 are lost")
	require.ErrorContains(t, err, "accept_loss")
	_, err = c.GetClient().RecoverGroup(t.Context(), "t:0", api.RecoverRequest{Unproven: "maybe"})
	require.ErrorContains(t, err, "expected keep or export")
	requireCommandError(t, c.Run("", "group", "recover", "t:0", "--force", "--unproven", "keep", "--forget-producers"), "--accept-loss")
	c.MustRun("", "group", "recover", "t:0", "--force", "--accept-loss")
	require.Equal(t, "first\nlast\n", c.MustRun("", "consume", "t"))
}

func TestRecoveryExportsAReplacedBatchThatCanBeAppendedOnce(t *testing.T) {
	t.Parallel()
	c := startWithRecords(t)
	moveLeaderToFirstNode(c)
	c.WaitUntil("node 1 has saved a batch that no other node has", func(ctx context.Context) error {
		c.Pause(2, 3) // closed connections would end the leadership before the append
		_, err := c.GetNodeClient(1).AppendRecords(ctx, "t", url.Values{"partition": {"0"}, "timeout_ms": {"2000"}}, newUnusualRecords())
		require.Error(t, err)
		c.Kill(1, 2, 3)
		c.Restart(2, 3)
		c.WaitForLeader("t:0")
		c.Restart(1)
		paths, _ := filepath.Glob(filepath.Join(c.GetNode(1).GetDataDirectory(), "data-*", "wal", "000000.wal"))
		if content, _ := os.ReadFile(paths[0]); !strings.Contains(string(content), "binary key") {
			moveLeaderToFirstNode(c)
			return fmt.Errorf("the leader stepped down before the append: %w", err)
		}
		return nil
	})
	c.MustRun(formatNumberedLines(100, 110), "produce", "t")
	c.RequireEqualReplicas()
	c.Wipe(2, 3)
	c.Restart(2, 3)
	recoverGroups(c, nil, controller.MetadataGroupName, "t:0")

	directory := filepath.Join(c.GetNode(1).GetDataDirectory(), "displaced", "2-0-export")
	require.Equal(t, 3, strings.Count(c.MustRun("", "group", "print-displaced", directory), "\n"))
	report, err := c.GetClient().GetNodeReport(t.Context(), 1, false)
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(report.Warnings), "append-displaced")
	c.CreateTopic(api.CreateTopicRequest{Name: "other", ReplicaCount: 1})
	requireCommandError(t, c.Run("", "group", "append-displaced", "other:0", directory), "holds the group with ID 2")
	requireAppendedCount(t, c, 3, directory)
	requireAppendedCount(t, c, 0, directory)
	appended := readRecordsFrom(t, c, 110)
	require.Len(t, appended, 3)
	for index, expected := range newUnusualRecords() {
		origin := appended[index].Headers[len(appended[index].Headers)-1]
		require.Regexp(t, fmt.Sprintf(`^pacelog-origin=2:\d+:%d:%d$`, 100+index, expected.TimestampMillis), fmt.Sprintf("%s=%s", origin.Key, origin.Value))
		expected.Headers = append(expected.Headers, origin)
		require.Equal(t, expected, appended[index])
	}
}

// Nodes 2 and 3 have the only copies of the last records, and their directories turn up after the recovery.
func TestRecordsOfUnusedDirectoriesAreAppendedOnce(t *testing.T) {
	t.Parallel()
	c := startWithRecords(t)
	c.Kill(1)
	c.WaitForLeader("t:0")
	for start := 100; start < 200; start += 50 {
		c.MustRun(formatNumberedLines(start, start+50), "produce", "t")
	}
	c.Kill(2, 3)
	var directories []string
	for _, id := range []ids.Node{2, 3} {
		paths, err := filepath.Glob(filepath.Join(c.GetNode(id).GetDataDirectory(), "data-*"))
		require.NoError(t, err)
		directories = append(directories, filepath.Join(t.TempDir(), filepath.Base(paths[0])))
		require.NoError(t, os.Rename(paths[0], directories[len(directories)-1]))
	}
	c.Wipe(2, 3)
	c.Restart(1, 2, 3)
	recoverGroups(c, nil, controller.MetadataGroupName, "t:0")
	c.MustRun("new\n", "produce", "t")

	requireCommandError(t, c.Run("", "group", "append-displaced", "t:0", directories[0]), "set --group-id")
	requireAppendedCount(t, c, 50, directories[0], "--group-id", "2", "--from-offset", "150") // as if it were interrupted
	requireAppendedCount(t, c, 50, directories[0], "--group-id", "2")
	requireAppendedCount(t, c, 0, directories[1], "--group-id", "2")
	require.Equal(t, formatNumberedLines(0, 100)+"new\n"+formatNumberedLines(150, 200)+formatNumberedLines(100, 150), c.MustRun("", "consume", "t"))
}
