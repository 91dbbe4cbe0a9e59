package httpapi

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"pacelog/internal/ids"
	"pacelog/internal/node"
)

func TestOpenAPIListsEveryRouteAndParameter(t *testing.T) {
	type parameter struct {
		Reference string `yaml:"$ref"`
		Name, In  string
	}
	var document struct {
		Paths      map[string]map[string]struct{ Parameters []parameter }
		Components struct{ Parameters map[string]parameter }
	}
	server := newFakeCluster(t).startServer(1, Config{})
	require.NoError(t, yaml.Unmarshal([]byte(server.sendGet("/v1/openapi.yaml").requireOK()), &document))
	routes := server.getDataRoutes()
	require.Len(t, document.Paths, len(routes))
	parametersByRoute := map[string][]string{
		"append": appendParameters, "producer": producerParameters, "topic": topicParameters, "read": readParameters, "tail": tailParameters, "latest": latestParameters,
	}
	for _, route := range routes {
		method, path, _ := strings.Cut(route.pattern, " ")
		require.Contains(t, document.Paths[path], strings.ToLower(method), route.pattern)
		var names []string
		for _, described := range document.Paths[path][strings.ToLower(method)].Parameters {
			if name, isReference := strings.CutPrefix(described.Reference, "#/components/parameters/"); isReference {
				described = document.Components.Parameters[name]
			}
			if described.In == "query" {
				names = append(names, described.Name)
			}
		}
		require.ElementsMatch(t, parametersByRoute[route.name], names, route.pattern)
	}
}

func TestReadinessFollowsTheReport(t *testing.T) {
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{})
	cluster.update(func() { cluster.report = node.Report{NotReadyReason: "3 of 5 replicas are in step"} })
	server.sendGet("/readyz").requireError(errUnavailable, "3 of 5")
	cluster.update(func() { cluster.report.IsReady = true })
	server.sendGet("/readyz").requireOK()
}

func TestMetricsAreAggregatedAndDocumented(t *testing.T) {
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{})
	report := node.Report{ID: 1, Counters: node.Counters{LeaderChanges: map[string]int64{"drain": 2}, HeldTransfers: map[string]int64{"recent": 1}}}
	report.Counters.AppendLatency[0], report.Counters.AppendLatency[11], report.Counters.AppendLatency[len(node.LatencyBounds)] = 5, 2, 1
	for range 500 {
		report.Replicas = append(report.Replicas, node.ReplicaReport{Leader: ids.NoNode}, node.ReplicaReport{Leader: 1, Members: []node.MemberReport{{IsVoter: true}}})
	}
	cluster.update(func() { cluster.report = report })
	server.sendGet("/v1/topics/user-text").requireError(errUnknownTopic, "user-text")

	exposition := server.sendGet("/metrics").requireOK()
	for _, line := range []string{
		`pacelog_replicas_leaderless 500`, `pacelog_groups_under_replicated 500`, `pacelog_leader_changes_total{reason="drain"} 2`,
		`pacelog_append_duration_seconds_bucket{le="0.04"} 5`, `pacelog_append_duration_seconds_bucket{le="0.05"} 7`,
		`pacelog_leader_changes_total{reason="leader unreachable"} 0`, `pacelog_leader_changes_total{reason="overload"} 0`,
		`pacelog_append_duration_seconds_count 8`, `pacelog_http_errors_total{code="unknown_topic"} 1`,
	} {
		require.Contains(t, exposition, "\n"+line+"\n")
	}
	require.NotContains(t, exposition, "user-text")
	require.Less(t, strings.Count(exposition, "\npacelog_"), 150)

	reference, err := os.ReadFile("../../docs/reference/metrics.md")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`# TYPE (pacelog_\w+)`).FindAllStringSubmatch(exposition, -1) {
		require.True(t, strings.Contains(string(reference), "`"+match[1]+"`"), "docs/reference/metrics.md lacks %s", match[1])
	}
}
