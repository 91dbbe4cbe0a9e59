package test

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// blockedLineCount lines of formatKeyedLines exceed a pipe's buffer, so a command that prints them blocks.
const blockedLineCount = 2000

// startBlockedConsume returns once the command has printed something. finish reads the rest and waits for its exit.
func startBlockedConsume(t *testing.T, c *testcluster.Cluster, arguments ...string) (finish func() (stdout, stderr string, err error)) {
	consume := c.NewCommand(append([]string{"consume"}, arguments...)...)
	var warnings strings.Builder
	consume.Stderr = &warnings
	output, err := consume.StdoutPipe()
	require.NoError(t, errors.Join(err, consume.Start()))
	reader := bufio.NewReader(output)
	_, err = reader.Peek(1)
	require.NoError(t, err)
	return func() (string, string, error) {
		printed, err := io.ReadAll(reader)
		require.NoError(t, err)
		err = consume.Wait()
		return string(printed), warnings.String(), err
	}
}

func TestFilteredConsumeFailsAfterItsTopicIsRecreated(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	for topic, flags := range map[string][]string{"bounded": nil, "followed": {"--follow", "--group", "0", "--count", "2001"}} {
		c.CreateTopic(api.CreateTopicRequest{Name: topic})
		c.MustRun(formatKeyedLines(blockedLineCount), "produce", topic)
		finish := startBlockedConsume(t, c, append([]string{topic, "--since", "1h"}, flags...)...)
		c.MustRun("", "topic", "delete", topic, "--force")
		c.CreateTopic(api.CreateTopicRequest{Name: topic})
		c.MustRun(strings.Repeat("recreated\n", 2*blockedLineCount), "produce", topic)
		stdout, stderr, err := finish()
		require.Error(t, err, topic)
		require.Contains(t, stderr, "deleted and created again", topic)
		require.Zero(t, strings.Count(stdout, "recreated"), topic)
	}
}

func TestFilteredConsumeReportsDeletionsInGroupsThatItHasNotReached(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	admin := kadm.NewClient(c.NewKafkaClient())
	deleteRecords := func(group int32, logStart int64) {
		deleted, err := admin.DeleteRecords(t.Context(), kadm.Offsets{"events": {group: {Topic: "events", Partition: group, At: logStart}}})
		require.NoError(t, errors.Join(err, deleted.Error()))
	}
	c.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 3})
	c.MustRun(formatKeyedLines(blockedLineCount), "produce", "events", "--group", "0")
	c.MustRun("deleted\ndeleted\nkept\n", "produce", "events", "--group", "1")
	c.MustRun(`{"group":2,"timestamp_ms":1,"value":"before --since"}`, "produce", "events", "--format", "records")
	c.MustRun("last\n", "produce", "events", "--group", "2")

	finish := startBlockedConsume(t, c, "events", "--since", "1h")
	deleteRecords(1, 2)
	deleteRecords(2, 1)
	c.MustRun("after the start\n", "produce", "events", "--group", "2")
	stdout, stderr, err := finish()
	require.Error(t, err)
	require.Contains(t, stderr, "offsets 0 to 1 of group 1 were deleted")
	require.Contains(t, stderr, "it lacks 2 deleted offsets")
	require.Equal(t, []string{"kept", "last", ""}, strings.Split(stdout, "\n")[blockedLineCount:])

	finish = startBlockedConsume(t, c, "events", "--since", "1h", "--follow", "--count", "2004")
	c.MustRun("", "topic", "alter", "events", "--groups", "4", "--force")
	c.MustRun("deleted\nin the added group\n", "produce", "events", "--group", "3")
	admin = kadm.NewClient(c.NewKafkaClient())
	deleteRecords(3, 1)
	stdout, stderr, err = finish()
	require.Error(t, err)
	require.Contains(t, stderr, "offsets 0 to 0 of group 3 were deleted")
	require.True(t, strings.HasSuffix(stdout, "\nin the added group\n"))
}
