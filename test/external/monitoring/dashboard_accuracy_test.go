//go:build external

package monitoring

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// serveDashboard serves the page with an admin API that has only path.
func serveDashboard(t *testing.T, path string, handler http.HandlerFunc) string {
	router := http.NewServeMux()
	files := http.FileServer(http.Dir(repositoryRoot + "internal/httpapi/dashboard"))
	router.Handle("/", files)
	router.Handle("/dashboard/", http.StripPrefix("/dashboard", files))
	router.Handle("/v1/admin/"+path, handler)
	server := httptest.NewServer(router)
	t.Cleanup(server.Close)
	return server.URL
}

func TestDashboardLoadsASlowListAndSumsNoUnreportedSize(t *testing.T) {
	t.Parallel()
	page := openPage(t, serveDashboard(t, "groups", func(w http.ResponseWriter, r *http.Request) {
		for start := time.Now(); time.Since(start) < 12*time.Second && r.Context().Err() == nil; time.Sleep(200 * time.Millisecond) {
			fmt.Fprint(w, " ")
			w.(http.Flusher).Flush()
		}
		fmt.Fprint(w, `{"groups": [{"name": "t:0", "topic": "t", "health": "healthy", "leader": 1, "is_unreported": true,
			"stored_bytes": 0, "records_per_second": 0, "bytes_per_second": 0}]}`)
	}))
	page.waitForText("#topics tr", "^t\t1\t–\t")
}

func TestDashboardCountsNoReplicaAsFetchedBeforeItsGapIsKnown(t *testing.T) {
	t.Parallel()
	page := openPage(t, serveDashboard(t, "cluster/status", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"topic_count": 1, "group_count": 20, "nodes": [{"id": 1, "rack": "a", "is_alive": true, "replica_count": 20,
			"in_step_count": 1, "leader_count": 0, "catch_up": {"replica_count": 3, "remaining_bytes": 1, "bytes_per_second": 1}}]}`)
	}))
	page.waitForText("#racks", "3/20.to.fetch")
	require.Equal(t, "1", page.evaluate(`document.querySelector("#racks progress").value`))
}

func TestDashboardDimsAConsumerGroupThatItCannotRefresh(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testcluster.Cluster){
		"lost majority": func(c *testcluster.Cluster) { c.Kill(2, 3) },
		"deleted topic": func(c *testcluster.Cluster) { c.MustRun("", "topic", "delete", "telemetry", "--force") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{})
			cluster.CreateTopic(api.CreateTopicRequest{Name: "telemetry"})
			client := kadm.NewClient(cluster.NewKafkaClient())
			var offsets kadm.Offsets
			offsets.AddOffset("telemetry", 0, 0, -1)
			cluster.WaitUntil("an offset is committed", func(ctx context.Context) error { return client.CommitAllOffsets(ctx, "readers", offsets) })
			page := openPage(t, cluster.GetURL(1)+"/#consumer-group=readers")
			page.waitForText("#detail", "lag.0")
			injectFault(cluster)
			page.waitForResult(`(summary => !document.body.matches(".is-stale") &&
				(getComputedStyle(summary).filter !== "none" || !/lag.0/.test(summary.innerText)))(document.querySelector("#detail > p"))`, "true")
			page.saveScreenshot("consumer-group")
		})
	}
}

func TestDashboardShowsNoEmptyBacklogBesideAFailedNodeAndListsNoDeletedTopic(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events"})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "obsolete"})
	cluster.MustRun("", "topic", "delete", "obsolete", "--force")
	page := openPage(t, cluster.GetURL(1))
	page.waitForText("#topics", "events")
	require.Equal(t, "false", page.evaluate(`document.querySelector("#topics").innerText.includes("obsolete")`))
	page.waitForText("#backlog-value", "^0.B")
	cluster.Kill(3)
	page.waitForText("#backlog-value", "^unknown.*1.silent.node")
}

func TestDashboardWithdrawsOldErrorsWhenTheClusterBecomesHealthy(t *testing.T) {
	t.Parallel()
	var isHealthy atomic.Bool
	page := openPage(t, serveDashboard(t, "", func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/admin/cluster/status":
			fmt.Fprintf(w, `{"is_healthy": %t, "topic_count": 0, "group_count": 0, "nodes": [{"id": 1, "rack": "a", "placed_count": 0,
				"replica_count": 0, "in_step_count": 0}]}`, isHealthy.Load())
		case r.URL.Path == "/v1/admin/groups" && isHealthy.Load():
			<-r.Context().Done() // No answer replaces the error.
		default:
			http.Error(w, `{"message": "earlier failure"}`, http.StatusServiceUnavailable)
		}
	}))
	page.waitForText("#groups-error", "Earlier failure")
	page.waitForText("#health", "problem")
	isHealthy.Store(true)
	page.waitForText("#health", "Healthy")
	require.Equal(t, "false", page.evaluate(`document.querySelector("#groups-error").textContent.includes("earlier failure")`))
}
