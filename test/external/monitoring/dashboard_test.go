//go:build external

package monitoring

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/loadgen"
	"pacelog/internal/loadgen/httpdriver"
	"pacelog/internal/node"
	"pacelog/test/testcluster"
)

func TestDashboardTypes(t *testing.T) {
	t.Parallel()
	runTool(t, "", repositoryRoot+".cache/typescript/node_modules/.bin/tsc", "--project", repositoryRoot+"internal/httpapi/dashboard")
}

// startLoad appends to the topic telemetry until stopLoad is called or the test ends.
func startLoad(t *testing.T, cluster *testcluster.Cluster) (stopLoad func()) {
	ctx := context.WithoutCancel(t.Context())
	driver, err := httpdriver.Open(ctx, httpdriver.Config{Topic: "telemetry", URLs: []string{cluster.GetURL(1), cluster.GetURL(2), cluster.GetURL(3)}})
	require.NoError(t, err)
	t.Cleanup(func() { driver.Close() })
	runner, err := loadgen.Start(ctx, driver, loadgen.Config{Workloads: []loadgen.Workload{{Rate: 100, KeyCount: 2000, ClientCount: 4}}})
	require.NoError(t, err)
	stopLoad = sync.OnceFunc(func() { runner.Drain(ctx) })
	t.Cleanup(stopLoad)
	return stopLoad
}

func TestDashboardFollowsARackRestartOf2000Groups(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "telemetry", GroupCount: 2000})
	stopLoad := startLoad(t, cluster)

	page := openPage(t, cluster.GetURL(1))
	page.waitForText("#health", "^Healthy$")
	page.waitForText("#latency-value", `^[\d.,]+ mstarget 50 ms$`)
	page.waitForText("#group-count", "1–50 of 2,001")

	// A node whose disk has stalled leads nothing for a while. Each node is a rack.
	nodes, err := cluster.GetClient().ListNodes(t.Context())
	require.NoError(t, err)
	busiest := slices.MaxFunc(nodes.Nodes, func(a, b api.Node) int { return a.LeaderCount - b.LeaderCount }).ID
	observer := busiest%3 + 1
	require.NoError(t, chromedp.Do(page.ctx, chromedp.Navigate(cluster.GetURL(observer))))
	page.waitForText("#group-count", "1–50 of 2,001")
	cluster.Kill(busiest)
	page.waitForText("#racks", fmt.Sprintf(`rack-%d\s+Node %[1]d\s+down`, busiest))
	page.waitForText("#problems", `(?i)one failure from losing quorum: 2,001 groups`)
	page.waitForText("#groups", "at risk")
	page.waitForText("#leader-changes", fmt.Sprintf(`telemetry:\d+\s+[%d%d]\s+\w+`, observer, observer%3+1))
	page.waitForText("#change-counts", `leader unreachable ([2-9]\d\d|[12],\d{3})`) // more than the table's 200 rows
	page.saveScreenshot("rack-down")

	cluster.MustRun("", "bench", "telemetry", "--rate", "2000", "--duration", "3s", "--clients", "4", "--skew", "0", "--append-timeout", "1m") // a gap in most groups
	page.searchGroups("telemetry:199 risk")
	page.waitForText("#group-count", "^1–11 of 11$")
	cluster.Restart(busiest)
	page.waitForText("#racks", fmt.Sprintf(`Node %d[^/N]+2,001/2,001 in step`, busiest))
	page.waitForText("#group-count", "none found")
	requireReadableLogs(t, cluster)
	require.Equal(t, "", page.evaluate(`performance.getEntriesByType("resource").map(entry => entry.name).filter(name => !name.startsWith(location.origin))`))
	t.Logf("slowest requests in ms: %s", page.evaluate(`JSON.stringify(Object.fromEntries(
		performance.getEntriesByType("resource").filter(entry => entry.name.includes("/admin/")).toSorted((a, b) => a.duration - b.duration)
			.map(entry => [entry.name.split("/admin/")[1], Math.round(entry.duration)])))`))
	t.Logf("filtering and drawing 2,000 groups took %s ms", page.evaluate(`(() => {
		const search = document.querySelector("#search"), start = performance.now();
		search.value = "telemetry";
		search.dispatchEvent(new Event("input"));
		document.body.getBoundingClientRect();
		return (performance.now() - start).toFixed(1);
	})()`))

	stopLoad()
	cluster.Kill(observer)
	page.waitForText("#connection-error", "does not answer")
}

// requireReadableLogs allows each node a few lines per second, however many groups have changed state.
func requireReadableLogs(t *testing.T, cluster *testcluster.Cluster) {
	for _, member := range cluster.Nodes {
		content, err := os.ReadFile(member.GetLogPath())
		require.NoError(t, err)
		lineCounts := map[string]int{}
		for _, second := range regexp.MustCompile(`(?m)^time=[^.]+`).FindAllString(string(content), -1) {
			lineCounts[second]++
			require.LessOrEqual(t, lineCounts[second], 20, "lines of node %d at %s", member.ID, second)
		}
		require.NotEmpty(t, lineCounts)
	}
}

const markup = `<img src=x onerror="document.title='injected'">`

// newFleetAPI answers for 60 nodes and 2,000 groups, with markup in every text.
func newFleetAPI() *http.ServeMux {
	status := api.Status{GroupCount: 2000, Problems: []api.Problem{{Message: markup}}}
	for id := range ids.Node(60) {
		registered := controller.Node{ID: id, Rack: fmt.Sprint(id/4, markup), State: controller.NodeActive}
		status.Nodes = append(status.Nodes, api.Node{Node: registered, IsAlive: true, IsReady: true, ReplicaCount: 100, InStepCount: 100})
	}
	var groups api.Groups
	for index := range 2000 {
		voters := []ids.Node{ids.Node(index % 20), ids.Node(20 + index%20), ids.Node(40 + index%20)}
		groups.Groups = append(groups.Groups, api.Group{
			ID: ids.Group(index), Name: fmt.Sprintf("fleet:%d", index), Health: api.GroupHealthy, Leader: voters[0], Voters: voters, InStep: voters,
		})
	}
	groups.Groups[1999].Name, groups.Groups[1999].Health = markup, api.GroupAtRisk
	changes := api.LeaderChanges{Changes: []api.LeaderChange{{Group: markup, LeaderChange: node.LeaderChange{Reason: markup, Detail: markup}}}, RecentCounts: map[string]int{markup: 1}}
	var sampleCount atomic.Int64
	getSummary := func() any {
		count := sampleCount.Add(1)
		return api.Summary{
			Time: time.Unix(count, 0), LatencyTargetMillis: 50, LatencyBoundsMillis: []float64{10, 60, 100},
			CatchUp: api.CatchUp{ReplicaCount: 400, RemainingBytes: 108 << 30, BytesPerSecond: 250e6},
			Nodes: []api.NodeSummary{
				{ID: 1, UptimeSeconds: float64(count), AppendCount: 1000 * count, RecordCount: 2000 * count, AppendLatency: []int64{980 * count, 0, 20 * count, 0}},
				{ID: 2, UptimeSeconds: 1 / float64(count), RecordCount: 7 * count, AppendLatency: []int64{0, 0, 0, 7 * count}}, // always restarted
			},
		}
	}
	router := http.NewServeMux()
	for path, getBody := range map[string]func() any{
		"/cluster/status": func() any { return status }, "/groups": func() any { return groups },
		"/cluster/leader-changes": func() any { return changes }, "/cluster/summary": getSummary,
	} {
		router.HandleFunc(api.PathPrefix+path, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(getBody()) })
	}
	return router
}

func TestDashboardShowsAFleetAndTextAsText(t *testing.T) {
	t.Parallel()
	nodeURL, err := url.Parse(testcluster.Start(t, testcluster.Options{NodeCount: 1, SkipInit: true}).GetURL(1))
	require.NoError(t, err)
	router := newFleetAPI()
	router.Handle("/", httputil.NewSingleHostReverseProxy(nodeURL))
	server := httptest.NewServer(router)
	defer server.Close()

	page := openPage(t, server.URL)
	for _, selector := range []string{"#problems", "#racks", "#groups tr", "#leader-changes", "#change-counts"} {
		page.waitForText(selector, regexp.QuoteMeta(markup))
	}
	page.waitForText("#latency-value.bad", "^80 ms")
	page.waitForText("#append-value", "^2,000/s")
	page.waitForText("#backlog-value", "^108 GiB")
	require.Equal(t, "pacelog,0,60,50", page.evaluate(`[document.title, ...["main img", ".node", "#groups tr"].map(each => document.querySelectorAll(each).length)]`))
	page.saveScreenshot("fleet")

	// A tap sends these events, and no mouseleave.
	require.Contains(t, page.evaluate(`(() => {
		const area = document.querySelector("#append-chart .u-over"), {left, top} = area.getBoundingClientRect();
		area.dispatchEvent(new PointerEvent("pointerup", {pointerType: "touch", bubbles: true}));
		area.dispatchEvent(new MouseEvent("mousemove", {clientX: left + 5, clientY: top + 5}));
		return document.querySelector("#latency-value").innerText;
	})()`), "msat ")
	page.waitForText("#latency-value", "target 50 ms$")

	require.NoError(t, chromedp.Do(page.ctx, chromedp.Click(chromedp.CSS(`#group-pages [aria-label="Next page"]`))))
	page.waitForText("#group-count", "^51–100 of 2,000$")
	for search, expected := range map[string]string{"node:23": "^1–50 of 100$", "FLEET:12 leader:3": "^1–6 of 6$", "risk": "^1–1 of 1$", "leader:23": "none found"} {
		page.searchGroups(search)
		page.waitForText("#group-count", expected)
	}
}

func TestOnlyTheNodesOwnOriginCanAppend(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, ReplicaCount: 1})
	otherOrigin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html>") }))
	defer otherOrigin.Close()
	topicURL := cluster.GetURL(1) + "/v1/topics/events"

	// An opaque response shows that the browser did send the request.
	page := openPage(t, otherOrigin.URL)
	require.Equal(t, "opaque", page.evaluate(fmt.Sprintf(`fetch(%q, {method: "POST", mode: "no-cors", body: "other origin"}).then(response => response.type)`, topicURL+"/records")))

	require.NoError(t, chromedp.Do(page.ctx, chromedp.Navigate(cluster.GetURL(1))))
	require.Regexp(t, "^0@[0-9a-f]{32},own origin$", page.evaluate(fmt.Sprintf(`new Promise(resolve => {
		const events = new EventSource(%q);
		events.onopen = () => fetch(%q, {method: "POST", body: "own origin"});
		events.onmessage = event => resolve([event.lastEventId, JSON.parse(event.data).value]);
	})`, topicURL+"/partitions/0/tail?offset=start", topicURL+"/records")))
}
