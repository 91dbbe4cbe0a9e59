//go:build external

// Package monitoring tests the metrics and alerts with promtool, and the dashboard in Chromium.
package monitoring

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

const repositoryRoot = "../../../"

func runTool(t *testing.T, stdin, name string, arguments ...string) {
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Stdin = strings.NewReader(stdin)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(repositoryRoot + path)
	require.NoError(t, err)
	return string(content)
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	runTool(t, "", "promtool", "check", "rules", repositoryRoot+"deploy/prometheus/alerts.yml")
	runTool(t, "", "promtool", "test", "rules", repositoryRoot+"deploy/prometheus/alerts_test.yml")
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readRepositoryFile(t, "deploy/prometheus/alerts.yml"), -1) {
		for _, path := range []string{"deploy/prometheus/alerts_test.yml", "docs/reference/metrics.md"} {
			require.True(t, strings.Contains(readRepositoryFile(t, path), match[1]), "%s lacks %s", path, match[1])
		}
	}
}

func TestMetricsOfARunningCluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UseTLS: true, Arguments: []string{"--audit-log", t.TempDir() + "/audit.jsonl"}})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 300, Config: map[string]string{"cleanup.policy": "compact"}})
	// A compacted topic refuses a record without a key, which makes the counter of dropped records appear.
	client := cluster.NewKafkaClient(kgo.RequiredAcks(kgo.NoAck()), kgo.DisableIdempotentWrite())
	require.NoError(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "events"}).FirstErr())

	var offsets kadm.Offsets
	offsets.AddOffset("events", 0, 0, -1)
	adminClient := kadm.NewClient(cluster.NewKafkaClient())
	cluster.WaitUntil("an offset is committed", func(ctx context.Context) error { return adminClient.CommitAllOffsets(ctx, "billing", offsets) })

	var expositions []string
	cluster.WaitUntil("the dropped record and the lag are exported", func(context.Context) error {
		expositions = nil
		for _, node := range cluster.Nodes {
			response, err := cluster.HTTPClient.Get(cluster.GetURL(node.ID) + "/metrics")
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			expositions = append(expositions, string(body))
		}
		for _, name := range []string{"pacelog_kafka_dropped_records_total", "pacelog_consumer_group_lag"} {
			if !strings.Contains(strings.Join(expositions, ""), name+"{") {
				return errors.New("no node exports " + name)
			}
		}
		return nil
	})
	for _, exposition := range expositions {
		runTool(t, exposition, "promtool", "check", "metrics")
		require.Less(t, strings.Count(exposition, "\npacelog_"), 200, "series must not grow with the 300 groups")
	}
	namePattern, exported := regexp.MustCompile(`pacelog_\w+`), strings.Join(expositions, "")
	for _, name := range namePattern.FindAllString(readRepositoryFile(t, "deploy/prometheus/alerts.yml"), -1) {
		require.True(t, regexp.MustCompile(`\n`+name+`[ {]`).MatchString(exported), "an alert uses %s, which is not exported", name)
	}
	reference := readRepositoryFile(t, "docs/reference/metrics.md")
	for _, match := range regexp.MustCompile(`# TYPE (pacelog_\w+)`).FindAllStringSubmatch(exported, -1) {
		require.True(t, strings.Contains(reference, "`"+match[1]+"`"), "docs/reference/metrics.md lacks %s", match[1])
	}
}
