package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/test/testcluster"
)

func TestProduceAndConsumeThroughServerNeedNoAdminRight(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, testcluster.Options{NodeCount: 1, RackCount: 1})
	c.createUser("writer", auth.Produce)
	c.createUser("reader", auth.Consume)
	runAsUser := func(user, stdin string, arguments ...string) testcluster.Result {
		command := testcluster.NewCommand(t, append(arguments, "--user", user, "--tls-dir", c.CertificateDirectory)...)
		command.Env = append(command.Env, "PACELOG_SERVER="+c.GetURL(1), "PACELOG_PASSWORD="+getTestPassword(user))
		return testcluster.RunCommand(t, command, stdin)
	}
	result := runAsUser("writer", "hello\n", "produce", "telemetry")
	require.Zero(t, result.ExitCode, result.Stderr)
	result = runAsUser("reader", "", "consume", "telemetry")
	require.Equal(t, "hello\n", result.Stdout, result.Stderr)
	requireCommandError(t, runAsUser("reader", "", "consume", "other"), "no right on topic")
}

func TestProduceCopiesEveryRecordThatTheTopicCanHold(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	const maxBatchBytes = 20_000
	c.CreateTopic(api.CreateTopicRequest{Name: "copy", GroupCount: 1, Config: map[string]string{"max.message.bytes": fmt.Sprint(maxBatchBytes)}})
	type record struct {
		Group           int    `json:"group"`
		TimestampMillis int64  `json:"timestamp_ms"`
		Value           string `json:"value,omitempty"`
		BinaryValue     []byte `json:"value_base64,omitempty"`
	}
	formatLines := func(records ...record) string {
		var lines strings.Builder
		for _, current := range records {
			require.NoError(t, json.NewEncoder(&lines).Encode(current))
		}
		return lines.String()
	}
	randomBytes := make([]byte, maxBatchBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(randomBytes)
	// The copies of the random bytes are further apart than the window of franz-go's zstd.
	distantRepetitions := bytes.Repeat(append(randomBytes[:15_000:15_000], make([]byte, 100<<10)...), 3)
	const zeroTimeMillis = -62135596800000
	expected := []record{
		{TimestampMillis: 1, Value: "first"},
		{TimestampMillis: 2, BinaryValue: randomBytes[:maxBatchBytes-72]}, // its batch has exactly maxBatchBytes
		{TimestampMillis: 3, Value: strings.Repeat("\x01", 3<<20)},        // fits after compression; its line has 18 MiB
		{TimestampMillis: 4, BinaryValue: distantRepetitions},
		{TimestampMillis: zeroTimeMillis, Value: "last"},
	}
	c.MustRun(formatLines(expected...), "produce", "copy", "--format", "records")
	tooLarge := formatLines(record{BinaryValue: randomBytes[:maxBatchBytes-71]}, record{Value: "not written"})
	requireCommandError(t, c.Run(tooLarge, "produce", "copy", "--format", "records"), "Nothing was written")

	var actual []record
	for line := range strings.Lines(c.MustRun("", "consume", "copy", "--json")) {
		actual = append(actual, record{})
		require.NoError(t, json.Unmarshal([]byte(line), &actual[len(actual)-1]))
	}
	require.True(t, formatLines(expected...) == formatLines(actual...), "the %d records differ from the input", len(actual))
}

func TestConsumeFindsAKeyInTheCopyOfAGrownTopic(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	c.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1})
	c.CreateTopic(api.CreateTopicRequest{Name: "copy", GroupCount: 7})
	c.MustRun("old\n", "produce", "events", "--key", "truck-1")
	c.MustRun("", "topic", "alter", "events", "--groups", "7", "--force")
	c.MustRun(c.MustRun("", "consume", "events", "--json"), "produce", "copy", "--format", "records")
	require.Equal(t, "old\n", c.MustRun("", "consume", "copy", "--key", "truck-1"))
	require.Empty(t, c.MustRun("", "consume", "copy", "--key", "truck-2"))

	c.MustRun("new\n", "produce", "copy", "--key", "truck-1")
	for _, flags := range [][]string{nil, {"--all-groups"}, {"--from", "0"}, {"--follow", "--count", "2"}} {
		require.Equal(t, "old\nnew\n", c.MustRun("", append([]string{"consume", "copy", "--key", "truck-1"}, flags...)...), flags)
	}
	require.Equal(t, "new\n", c.MustRun("", "consume", "copy", "--key", "truck-1", "--mapped-groups"))
}
