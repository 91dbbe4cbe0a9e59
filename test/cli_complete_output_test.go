package test

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// formatKeyedLines returns incompressible lines of about 1 KB, with the field id.
func formatKeyedLines(lineCount int) string {
	var lines strings.Builder
	for id := range lineCount {
		fmt.Fprintf(&lines, `{"id":%d,"state":"`, id)
		for range 40 {
			lines.WriteString(rand.Text())
		}
		lines.WriteString("\"}\n")
	}
	return lines.String()
}

func TestConsumeAndProduceCopyATopicExactly(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	for name, groupCount := range map[string]int{"source": 2, "copy": 2, "filtered": 2, "small": 1} {
		c.CreateTopic(api.CreateTopicRequest{Name: name, GroupCount: groupCount})
	}
	binary := []byte{0xff, 0, '\n'}
	records := []*kgo.Record{
		{Key: []byte("deleted")},
		{Key: []byte{}, Value: []byte{}},
		{Value: []byte("\ufefftwo\r\nlines\x00")},
		{Key: binary, Value: binary},
		{Value: []byte("v"), Headers: []kgo.RecordHeader{{Key: "a"}, {Key: "a", Value: []byte{}}, {Key: string(binary), Value: binary}}},
	}
	describeRecord := func(record *kgo.Record) string {
		return fmt.Sprintf("%d %d %d %#v %#v %#v", record.Partition, record.Offset, record.Timestamp.UnixMilli(), record.Key, record.Value, record.Headers)
	}
	client := c.NewKafkaClient(kgo.DefaultProduceTopic("source"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	var expected []string
	for index, record := range records {
		record.Partition, record.Timestamp = int32(index%2), time.UnixMilli([]int64{1_800_000_000_000, 0, 1 << 60, 7, 5}[index])
		require.NoError(t, client.ProduceSync(t.Context(), record).FirstErr())
		expected = append(expected, describeRecord(record))
	}
	for topic, flags := range map[string][]string{"copy": nil, "filtered": {"--since", "1970-01-01T00:00:00Z"}} {
		c.MustRun(c.MustRun("", append([]string{"consume", "source", "--json"}, flags...)...), "produce", topic, "--format", "records")
		require.Equal(t, getLogEnds(c, "source"), getLogEnds(c, topic))
		var actual []string
		for reader := c.NewKafkaClient(kgo.ConsumeTopics(topic)); len(actual) < len(expected); {
			fetches := reader.PollFetches(t.Context())
			require.NoError(t, fetches.Err())
			fetches.EachRecord(func(record *kgo.Record) { actual = append(actual, describeRecord(record)) })
		}
		require.ElementsMatch(t, expected, actual, topic)
	}

	for line, message := range map[string]string{
		`{"group":1,"timestamp_ms":1,"value":"v"}`: "has group 1",
		`{"group":0,"timestamp_ms":1,"Value":"v"}`: `"Value"`,
		`{"key":"k"}`: "group or timestamp_ms is missing",
	} {
		requireCommandError(t, c.Run(line, "produce", "small", "--format", "records"), "line 1", message, "Nothing was written")
	}
	require.Contains(t, c.Run("", "consume", "source").Stderr, "only --json prints such records exactly")
	require.Equal(t, "Skipped 2 blank lines.\n", c.Run("\na\n\nb\n \n", "produce", "small", "--from-line", "2").Stderr)
}

func TestConsumeFollowsAddedGroups(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	c.CreateTopic(api.CreateTopicRequest{Name: "events"})
	c.MustRun("first\n", "produce", "events")
	consume := c.NewCommand("consume", "events", "--follow")
	output, err := consume.StdoutPipe()
	require.NoError(t, errors.Join(err, consume.Start()))
	lines := bufio.NewScanner(output)
	require.True(t, lines.Scan())

	c.MustRun("", "topic", "alter", "events", "--groups", "2", "--force")
	c.MustRun("second\n", "produce", "events", "--group", "1")
	require.True(t, lines.Scan())
	require.Equal(t, "second", lines.Text())
	require.NoError(t, errors.Join(consume.Process.Signal(os.Interrupt), consume.Wait()))
}

func TestConsumePrintsEveryKeyWhenCompactionOvertakesIt(t *testing.T) {
	t.Parallel()
	const keyCount = 16_000 // more than the consumer can have fetched while its output is blocked
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	for topic, flags := range map[string][]string{"plain": nil, "filtered": {"--since", "1h"}} {
		c.CreateTopic(api.CreateTopicRequest{Name: topic, Config: map[string]string{"cleanup.policy": "compact"}})
		c.MustRun(formatKeyedLines(keyCount), "produce", topic, "--key-field", "id")
		consume := c.NewCommand(slices.Concat([]string{"consume", topic}, flags)...)
		output, err := consume.StdoutPipe()
		require.NoError(t, errors.Join(err, consume.Start()))
		reader := bufio.NewReader(output)
		_, err = reader.Peek(1)
		require.NoError(t, err)

		c.MustRun(formatKeyedLines(keyCount), "produce", topic, "--key-field", "id")
		c.WaitUntil("the first values are compacted", func(context.Context) error {
			c.MustRun("", "topic", "compact", topic, "--retain", "0", "--force")
			if first := decodeJSONLines[printedRecord](t, c.MustRun("", "consume", topic, "--json", "--count", "1"))[0]; first.Offset < keyCount {
				return fmt.Errorf("the first record has offset %d", first.Offset)
			}
			return nil
		})
		keys := map[string]bool{}
		for lines := bufio.NewScanner(reader); lines.Scan(); {
			key, _, _ := strings.Cut(lines.Text(), ",")
			keys[key] = true
		}
		require.NoError(t, consume.Wait())
		printedKeyCount := len(keys)
		assert.Equal(t, keyCount, printedKeyCount, topic)
	}
}

func TestProduceWithAMessageLimitAboveTheLargestBatch(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	c.CreateTopic(api.CreateTopicRequest{Name: "events", Config: map[string]string{"max.message.bytes": "10485880"}})
	input := formatKeyedLines(20_000)
	requireCommandError(t, c.Run(input+strings.Repeat("x", 5<<20), "produce", "events"), "line 20001 has 5242880 bytes", "Continue with --from-line 20001")
	require.Equal(t, map[int32]int64{0: 20_000}, getLogEnds(c, "events"))
}
