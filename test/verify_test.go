package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/loadgen"
	"pacelog/internal/loadgen/kafkadriver"
	"pacelog/test/testcluster"
)

// Two topics have records of equal keys and sizes, and different values. Swapping their segment directories
// on one node gives replicas whose checksums are right and whose content is wrong.
func TestVerifyFindsADifference(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	var directories []string
	for _, topic := range []string{"a", "b"} {
		c.CreateTopic(api.CreateTopicRequest{Name: topic, Config: map[string]string{controller.CleanupPolicySetting: "compact"}})
		var lines strings.Builder
		for key := range 100 {
			fmt.Fprintf(&lines, `{"key":"%d","topic":%q}`+"\n", key, topic)
		}
		c.MustRun(lines.String(), "produce", topic, "--key-field", "key")
		// Compaction writes every record to the segments.
		c.MustRun("", "topic", "compact", topic, "--retain", "0", "--force")
		c.WaitUntil("node 3 has compacted topic "+topic, func(ctx context.Context) error {
			group, err := c.GetClient().DescribeGroup(ctx, topic+":0")
			if err != nil {
				return err
			}
			if report := group.Replicas[2].Report; report == nil || report.CompactedThrough < 100 {
				return fmt.Errorf("replica %+v", report)
			}
			matches, err := filepath.Glob(filepath.Join(c.GetNode(3).GetDataDirectory(), "data-*", "groups", fmt.Sprint(group.ID, "-*")))
			directories = append(directories, matches...)
			return err
		})
	}
	require.Len(t, directories, 2)
	require.GreaterOrEqual(t, c.RequireEqualReplicas().RecordCount, int64(200))

	c.Terminate(3)
	result := c.Run("", "cluster", "verify")
	require.Equal(t, 2, result.ExitCode, "a replica that is down is not verified")
	require.Contains(t, result.Stdout, "node 3 did not answer")

	temporary := directories[0] + ".swap"
	for _, rename := range [][2]string{{directories[0], temporary}, {directories[1], directories[0]}, {temporary, directories[1]}} {
		require.NoError(t, os.Rename(rename[0], rename[1]))
	}
	c.Restart(3)
	c.WaitUntilHealthy()
	// For up to a second, node 3 serves the batches that it has replayed from its WAL instead of its segments.
	for deadline, isLastAttempt := time.Now().Add(10*time.Second), false; !isLastAttempt; {
		isLastAttempt = time.Now().After(deadline)
		if result = c.Run("", "cluster", "verify", "a"); result.ExitCode != 0 {
			break
		}
	}
	require.Equal(t, 2, result.ExitCode, result.Stdout)
	require.Contains(t, result.Stdout, "the record at offset 0 differs between nodes 1 and 3")

	c.Wipe(3)
	c.Restart(3)
	c.RequireEqualReplicas()
}

func TestVerifyDuringCompactionAndRetention(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "t", GroupCount: 2, Config: map[string]string{
		controller.CleanupPolicySetting: "compact,delete", controller.CompactionRetainBytesSetting: "65536", "retention.bytes": "1000000",
	}})
	driver, err := kafkadriver.Open(t.Context(), kafkadriver.Config{Seeds: c.GetKafkaAddresses(), Topic: "t"})
	require.NoError(t, err)
	defer driver.Close()
	load, err := loadgen.Start(t.Context(), driver, loadgen.Config{Workloads: []loadgen.Workload{{Name: "live", Rate: 2000, KeyCount: 1500, ProducerCount: 2}}})
	require.NoError(t, err)
	defer load.Close()
	c.WaitUntil("verification has run through 8 MB of compaction and retention", func(ctx context.Context) error {
		verification, err := c.GetClient().VerifyCluster(ctx, "t", nil)
		require.NoError(t, err)
		require.True(t, verification.IsEqual, "%+v", verification.Findings)
		group, err := c.GetClient().DescribeGroup(ctx, "t:0")
		if err == nil && (group.CompactionPoint < 8000 || group.LogStart == 0 || !verification.IsComplete) {
			err = fmt.Errorf("group %+v, findings %+v", group.Group, verification.Findings)
		}
		return err
	})
	_, err = load.Finish(t.Context())
	require.NoError(t, err)
}
