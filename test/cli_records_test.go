package test

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

type printedRecord struct {
	Group       int32
	Offset      int64
	Key, Value  *string
	ValueBase64 []byte `json:"value_base64"`
}

func decodeJSONLines[T any](t *testing.T, text string) []T {
	var values []T
	for line := range strings.Lines(text) {
		var value T
		require.NoError(t, json.Unmarshal([]byte(line), &value), line)
		values = append(values, value)
	}
	return values
}

func requireCommandError(t *testing.T, result testcluster.Result, messages ...string) {
	t.Helper()
	require.Equal(t, 1, result.ExitCode, "%+v", result)
	for _, message := range messages {
		require.Contains(t, result.Stderr, message)
	}
}

func TestProduceAndConsumeCommands(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "keyed", GroupCount: 4, Config: map[string]string{"cleanup.policy": "compact"}})
	c.CreateTopic(api.CreateTopicRequest{Name: "plain", GroupCount: 2, Config: map[string]string{"max.message.bytes": "2000"}})

	// A bad line stops the command exactly there, and --from-line continues without a duplicate.
	var input strings.Builder
	for index := range 1000 {
		fmt.Fprintf(&input, "{\"id\":%d,\"n\":%d}\r\n", index%7, index)
	}
	good := "\ufeff" + input.String()
	bad := strings.Replace(good, `"n":600}`, `"n":600`, 1)
	requireCommandError(t, c.Run(bad, "produce", "keyed", "--key-field", "id"), "line 601 is not one JSON value", "600 records", "--from-line 601")
	require.Equal(t, 600, strings.Count(c.MustRun("", "consume", "keyed"), "\n"))
	require.Equal(t, "Wrote 400 records to topic keyed.\n", c.MustRun(good, "produce", "keyed", "--key-field", "id", "--from-line", "601"))
	records := decodeJSONLines[printedRecord](t, c.MustRun("", "consume", "keyed", "--json"))
	require.Len(t, records, 1000)
	counts := map[string]int{}
	for _, record := range records {
		var id int
		require.NoError(t, json.Unmarshal([]byte(*record.Key), &id))
		require.Equal(t, fmt.Sprintf(`{"id":%d,"n":%d}`, id, id+7*counts[*record.Key]), *record.Value)
		counts[*record.Key]++
	}

	requireCommandError(t, c.Run("a\n", "produce", "keyed"), "need --key or --key-field")
	requireCommandError(t, c.Run("a\n", "produce", "missing"), "topic missing does not exist")
	requireCommandError(t, c.Run("a\n", "produce", "plain", "--group", "2"), "has the groups 0 to 1")
	requireCommandError(t, c.Run("a\n\nb\n"+strings.Repeat("x", 2000)+"\nc\n", "produce", "plain", "--group", "1"), "line 4 has 2000 bytes", "2 records")
	require.Equal(t, "a\nb\n", c.MustRun("", "consume", "plain"))
	require.Equal(t, "b\n", c.MustRun("", "consume", "plain", "--group", "1", "--from", "1"))
	require.Equal(t, "a\n", c.MustRun("", "consume", "plain", "--from", "1h", "--count", "1"))
	require.Empty(t, c.MustRun("", "consume", "plain", "--from", "end"))
	requireCommandError(t, c.Run("", "consume", "plain", "--group", "1", "--from", "3"), "starts at offset 0 and ends at 2")

	binary := []byte{0xff, 0, '\n'}
	client := c.NewKafkaClient(kgo.DefaultProduceTopic("plain"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	require.NoError(t, client.ProduceSync(t.Context(), &kgo.Record{Value: binary}).FirstErr())
	require.Equal(t, []printedRecord{{ValueBase64: binary}}, decodeJSONLines[printedRecord](t, c.MustRun("", "consume", "plain", "--group", "0", "--json")))
}

func TestConsumeCommandEndsAtAPurgedTombstone(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	c.CreateTopic(api.CreateTopicRequest{Name: "state", Config: map[string]string{"cleanup.policy": "compact", "delete.retention.ms": "0"}})
	client := c.NewKafkaClient(kgo.DefaultProduceTopic("state"))
	for _, record := range []*kgo.Record{kgo.KeyStringRecord("a", "kept"), kgo.KeyStringRecord("b", "deleted"), {Key: []byte("b")}} {
		require.NoError(t, client.ProduceSync(t.Context(), record).FirstErr())
	}
	c.WaitUntil("the tombstone is purged", func(context.Context) error {
		c.MustRun("", "topic", "compact", "state", "--retain", "0", "--force")
		if output := c.MustRun("", "consume", "state"); output != "kept\n" {
			return fmt.Errorf("consume printed %q", output)
		}
		return nil
	})
}

func TestConsumeCommandWarnsOfRecordsDeletedAheadOfIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	c.CreateTopic(api.CreateTopicRequest{Name: "events"})
	// More than the consumer can have fetched while its output is blocked.
	const recordCount = 8000
	var input strings.Builder
	for range recordCount {
		for range 80 {
			input.WriteString(rand.Text())
		}
		input.WriteString("\n")
	}
	c.MustRun(input.String()+"last\n", "produce", "events")
	consume := c.NewCommand("consume", "events")
	var warnings strings.Builder
	consume.Stderr = &warnings
	output, err := consume.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, consume.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)

	var offsets kadm.Offsets
	offsets.AddOffset("events", 0, recordCount, -1)
	responses, err := kadm.NewClient(c.NewKafkaClient()).DeleteRecords(t.Context(), offsets)
	require.NoError(t, errors.Join(err, responses.Error()))
	rest, err := io.ReadAll(output)
	require.NoError(t, err)
	require.EqualError(t, consume.Wait(), "exit status 1")
	require.True(t, strings.HasSuffix(string(rest), "\nlast\n"))
	readCount := strings.Count(string(rest), "\n") - 1
	warning, failure, _ := strings.Cut(warnings.String(), "\n")
	require.Equal(t, fmt.Sprintf("warning: offsets %d to %d of group 0 were deleted before they were read", readCount, recordCount-1), warning)
	require.Contains(t, failure, "the output is incomplete")
}

func TestProduceAndConsumeCommandsSurviveLeaderFailures(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "events"})
	produce, consume := c.NewCommand("produce", "events", "--timeout", "2m"), c.NewCommand("consume", "events", "--follow")
	input, err := produce.StdinPipe()
	require.NoError(t, err)
	output, err := consume.StdoutPipe()
	require.NoError(t, err)
	produce.Stderr, consume.Stderr = t.Output(), t.Output()
	require.NoError(t, errors.Join(produce.Start(), consume.Start()))

	lines, next := bufio.NewScanner(output), 0
	sendAndReceive := func(fail func(...ids.Node)) {
		for index := range 2000 {
			_, err := io.WriteString(input, fmt.Sprintln(next+index))
			require.NoError(t, err)
		}
		fail(c.WaitForLeader("events:0"))
		for range 2000 {
			require.True(t, lines.Scan())
			require.Equal(t, fmt.Sprint(next), lines.Text())
			next++
		}
	}
	sendAndReceive(func(...ids.Node) {})
	sendAndReceive(func(nodes ...ids.Node) {
		c.Terminate(nodes...)
		c.Restart(nodes...)
		c.WaitUntilHealthy()
	})
	sendAndReceive(c.Kill)
	sendAndReceive(func(...ids.Node) {})
	require.NoError(t, errors.Join(input.Close(), produce.Wait(), consume.Process.Signal(os.Interrupt)))
	require.False(t, lines.Scan(), "extra record %s", lines.Text())
	require.NoError(t, consume.Wait())

	// Without a majority, both commands give up and say what they know.
	c.Kill(c.WaitForLeader("events:0"))
	requireCommandError(t, c.Run("late\n", "produce", "events", "--timeout", "2s"))
	requireCommandError(t, c.Run("", "consume", "events", "--timeout", "2s"))
}
