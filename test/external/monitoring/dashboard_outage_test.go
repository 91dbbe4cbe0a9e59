//go:build external

package monitoring

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/test/testcluster"
)

func TestDashboardShowsAnOutageOfItsOwnNode(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ start, end func(*testcluster.Cluster) }{
		"kill":  {func(c *testcluster.Cluster) { c.Kill(1, 2) }, func(c *testcluster.Cluster) { c.Restart(1, 2) }},
		"pause": {func(c *testcluster.Cluster) { c.Pause(1) }, func(c *testcluster.Cluster) { c.Resume(1) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{})
			cluster.CreateTopic(api.CreateTopicRequest{Name: "telemetry", GroupCount: 6})
			startLoad(t, cluster)
			page := openPage(t, cluster.GetURL(1))
			page.waitForText("#health", "^Healthy$")
			page.waitForText("#append-value", `^[1-9][\d,]*/s`)
			page.evaluate(`(window.shownTexts = new Set(), new MutationObserver(() => shownTexts.add(document.body.innerText))
				.observe(document.body, {subtree: true, childList: true, attributes: true}))`)

			faultTime := time.Now()
			fault.start(cluster)
			page.waitForText("#health.bad", "^Disconnected$")
			t.Logf("the badge changed after %v", time.Since(faultTime))
			page.waitForText("#connection-error", `Node 1 does not answer\. The data below is ([6-9]|\d\d) s old`)
			require.Equal(t, fmt.Sprintf("%s/,%s/", cluster.GetURL(2), cluster.GetURL(3)),
				page.evaluate(`[...document.querySelectorAll("#connection-links a")].sort((a, b) => a.text.localeCompare(b.text))`))
			page.saveScreenshot("disconnected")

			fault.end(cluster)
			page.waitForText("#health.good", "^Healthy$")
			page.waitForText("#connection-error", "^$")
			page.waitForResult(sweepAppendChart, `^(rate,)+(gap,)+rate`)
			page.saveScreenshot("reconnected")
			require.NotRegexp(t, "0 of 0 nodes|kept its data", page.evaluate("[...shownTexts]"))
		})
	}
}

// The node refuses every request for the consumer groups.
func TestDashboardKeepsNoErrorFromTheStartOfItsNode(t *testing.T) {
	t.Parallel()
	var hasStarted atomic.Bool
	page := openPage(t, serveDashboard(t, "cluster/status", func(w http.ResponseWriter, _ *http.Request) {
		if hasStarted.Load() {
			fmt.Fprint(w, `{"topic_count": 0, "group_count": 0, "nodes": [{"id": 1, "rack": "a", "placed_count": 0, "replica_count": 0, "in_step_count": 0}]}`)
		} else {
			fmt.Fprint(w, `{"cluster": "1", "answered_by": 1, "nodes": []}`)
		}
	}))
	page.waitForText("#health", "^Starting$")
	page.waitForResult(`document.querySelector("#consumer-groups-card.has-error #consumer-groups-error")?.textContent === ""`, "true")
	hasStarted.Store(true)
	page.waitForText("#consumer-groups-error", ".")
}

// sweepAppendChart moves the pointer across the chart, and lists what its figure shows at each position.
const sweepAppendChart = `(() => {
	const area = document.querySelector("#append-chart .u-over"), {left, top, width} = area.getBoundingClientRect();
	area.dispatchEvent(new MouseEvent("mouseenter"));
	const figures = Array.from({length: width - 4}, (_, index) => {
		area.dispatchEvent(new MouseEvent("mousemove", {clientX: left + index + 2, clientY: top + 10, movementX: 1}));
		return document.querySelector("#append-value").innerText.startsWith("no data") ? "gap" : "rate";
	});
	area.dispatchEvent(new MouseEvent("mouseleave"));
	return figures.slice(figures.indexOf("rate"));
})()`

func TestDashboardOfASurvivorKeepsTheLeaderHistory(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "telemetry", GroupCount: 30})
	cluster.RequireEqualReplicas()
	cluster.Kill(1, 2)
	page := openPage(t, cluster.GetURL(3))
	page.waitForText("#health.bad", "^Unavailable$")
	page.waitForText("#racks", "leads 0")
	page.openURL(cluster.GetURL(3))
	page.waitForText("#leader-changes", `telemetry:\d+`)
	page.waitForText("#change-counts", `\d$`)
	page.clickElement(`#groups a[href="#group=telemetry%3A0"]`)
	page.waitForText("#detail", `(?s)the lag is unknown.*1\s+rack-1\s+–\s+no report\s+–`)
}

func TestDashboardAsksForALoginAfterAPasswordRotation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, UseTLS: true})
	login := api.Login{Name: "operator", Password: "the-first-password"}
	require.NoError(t, cluster.GetClient().CreateUser(t.Context(), login))
	require.NoError(t, cluster.GetClient().AddACL(t.Context(), api.ACL{User: login.Name, Right: controller.Admin}))
	getLoginURL := func() string {
		return strings.Replace(cluster.GetURL(1), "//", "//"+login.Name+":"+login.Password+"@", 1)
	}
	page := openPage(t, getLoginURL())
	page.waitForText("#cluster", "1.of.1.node.up")

	login.Password = "the-second-password"
	require.NoError(t, cluster.GetClient().RotateUser(t.Context(), login))
	page.waitForText("#health", "^Signed out$")
	page.waitForText("#connection-error", "no longer accepts your login.*Sign in again")
	// A browser with a window would hold a challenged request behind its login dialog.
	require.Equal(t, "401,", page.evaluate(`fetch(location.origin + "/v1/admin/nodes", {headers: {"X-Requested-With": "pacelog-dashboard"}})
		.then(response => [response.status, response.headers.get("WWW-Authenticate")])`))
	page.openURL(getLoginURL())
	page.waitForText("body:not(.is-stale) #cluster", "1.of.1.node.up")
}
