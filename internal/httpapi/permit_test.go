package httpapi

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/quota"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

// interceptedNode runs its functions before the operations of the same name.
type interceptedNode struct {
	fakeNode
	beforeRead, beforeAppend, beforeCall func()
}

func runIfSet(function func()) {
	if function != nil {
		function()
	}
}

func (n interceptedNode) Read(request *node.ReadRequest) {
	runIfSet(n.beforeRead)
	n.fakeNode.Read(request)
}

func (n interceptedNode) StartLookup(lookup *node.Lookup) {
	runIfSet(n.beforeRead)
	n.fakeNode.StartLookup(lookup)
}

func (n interceptedNode) Append(requests ...*node.AppendRequest) {
	runIfSet(n.beforeAppend)
	n.fakeNode.Append(requests...)
}

func (n interceptedNode) Call(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(node.CallResult)) {
	runIfSet(n.beforeCall)
	n.fakeNode.Call(target, lane, method, payload, timeout, done)
}

func (c *fakeCluster) denyRight(user string, right auth.Right) {
	c.Execute(controller.Command{AddACL: &controller.ACL{User: user, Right: right, IsDenied: true}})
}

func TestReadWhoseRightEndsDuringItsWaitSendsNothing(t *testing.T) {
	for _, path := range []string{readPath + "?offset=0", tailPath + "?offset=0", "/v1/topics/events/producers/p"} {
		cluster, server := startSecuredServer(t)
		server.withLogin("writer", "secret").sendPost(appendPath, "v").requireOK()
		cluster.AddACL("reader", auth.Produce, "events")
		intercepted := interceptedNode{fakeNode: fakeNode{cluster, 1}, beforeRead: func() { cluster.denyRight("reader", auth.Admin) }}
		server = startTestServer(t, Config{Node: intercepted, Authenticator: cluster.StartAuthenticator()}).withLogin("reader", "secret")
		response := server.openRequest(http.MethodGet, path, "")
		require.Equal(t, http.StatusForbidden, response.StatusCode, path)
		readResponse(t, response).requireError(errForbidden, "lost the")
	}
}

func TestReadWhoseLoginEndsDuringItsWaitIsUnauthenticated(t *testing.T) {
	cluster, _ := startSecuredServer(t)
	intercepted := interceptedNode{fakeNode: fakeNode{cluster, 1}, beforeRead: func() { cluster.PutUser("reader", "replaced") }}
	// Without Run, no watch closes the connection, as after an expiry.
	server := startTestServer(t, Config{Node: intercepted, Authenticator: auth.NewAuthenticator(cluster.GetCatalog)})
	server.withLogin("reader", "secret").sendGet(readPath+"?offset=0").requireError(errUnauthenticated, "login has expired")
}

func TestReadThatOutlastsTheLoginLeaseSendsNothing(t *testing.T) {
	cluster, server := startSecuredServer(t)
	server.withLogin("writer", "secret").sendPost(appendPath, "v").requireOK()
	intercepted := interceptedNode{fakeNode: fakeNode{cluster, 1}, beforeRead: func() { cluster.hasLoginLeaseExpired.Store(true) }}
	server = startTestServer(t, Config{Node: intercepted, Authenticator: cluster.StartAuthenticator()})
	server.withLogin("reader", "secret").sendGet(readPath+"?offset=0").requireError(errUnavailable, "the leader of no group")
}

func TestTailDeliversNoRecordWithoutTheLoginLease(t *testing.T) {
	cluster, server := startSecuredServer(t)
	stream := server.withLogin("reader", "secret").openTail("")
	stream.requireEvent("event: position")
	cluster.hasLoginLeaseExpired.Store(true)
	server.withLogin("writer", "secret").sendPost(appendPath, "v").requireOK()
	stream.requireEvent(`^event: failure\ndata: \{"code":"unavailable"`)
}

func TestAppendWhoseRightEndsOnItsWayIsUnwritten(t *testing.T) {
	for _, id := range []ids.Node{1, 2} { // the leader, and a node that forwards
		cluster, _ := startSecuredServer(t)
		denyWriter := func() { cluster.denyRight("writer", auth.Produce) }
		intercepted := interceptedNode{fakeNode: fakeNode{cluster, id}, beforeAppend: denyWriter, beforeCall: denyWriter}
		server := startTestServer(t, Config{Node: intercepted, Authenticator: cluster.StartAuthenticator()})
		refusal := server.withLogin("writer", "secret").sendPost(appendPath, "v").requireError(errForbidden, "lost the produce right")
		require.Equal(t, "unwritten", refusal.Outcome)
		require.Empty(t, cluster.appendRequests)
	}
}

func TestForwardedAppendLosesItsRightBeforeTheFinalization(t *testing.T) {
	for _, query := range []string{"", "?producer=p&sequence=0"} {
		cluster, _ := startSecuredServer(t)
		catalog := *cluster.GetCatalog()
		catalog.ClusterVersion = version.Cluster5
		intercepted := interceptedNode{fakeNode: fakeNode{cluster, 2}, beforeCall: func() { cluster.denyRight("writer", auth.Produce) }}
		server := startTestServer(t, Config{Node: nodeWithCatalog{intercepted, &catalog}, Authenticator: cluster.StartAuthenticator()})
		server.withLogin("writer", "secret").sendPost(appendPath+query, "v").requireError(errForbidden, "lost the produce right")
		require.Empty(t, cluster.appendRequests)
	}
}

type nodeWithCatalog struct {
	Node
	catalog *controller.Catalog
}

func (n nodeWithCatalog) GetCatalog() *controller.Catalog { return n.catalog }

func TestForwardedAppendSurvivesAnUnrelatedChangeOfRights(t *testing.T) {
	cluster, _ := startSecuredServer(t)
	intercepted := interceptedNode{fakeNode: fakeNode{cluster, 2}, beforeCall: func() { cluster.denyRight("writer", auth.Consume) }}
	startTestServer(t, Config{Node: intercepted, Authenticator: cluster.StartAuthenticator()}).withLogin("writer", "secret").sendPost(appendPath, "v").requireOK()
	require.Equal(t, 1, cluster.callCount)
}

func startServerWithQuota(t *testing.T, direction controller.Direction, bytesPerSecond float64) testServer {
	cluster := newFakeCluster(t)
	cluster.Execute(controller.Command{AlterQuotas: []controller.Quota{{
		Entity: controller.QuotaEntity{User: controller.QuotaName{IsDefault: true}}, Rates: map[controller.Direction]float64{direction: bytesPerSecond},
	}}})
	return cluster.startServer(1, Config{Quotas: quota.NewLimiter(cluster.GetCatalog, slog.New(slog.DiscardHandler))})
}

func TestQuotaCountsTheKeyParameterForEveryRecord(t *testing.T) {
	server := startServerWithQuota(t, controller.Produced, 4000)
	body := `{"records":[` + strings.Repeat(`{"value":""},`, 99) + `{"value":""}]}`
	server.sendPost(batchPath+"?key="+strings.Repeat("k", 2000), body).requireOK()
	server.sendPost(appendPath, "v").requireError(errQuotaExceeded, "quota")
}

func TestQuotaCountsTheFirstPageOfAHalfClosedTail(t *testing.T) {
	server := startServerWithQuota(t, controller.Fetched, 100)
	server.sendPost(appendPath, strings.Repeat("v", 50_000)).requireOK()
	request := newCancelledRequest(t, tailPath+"?offset=0")
	require.Nil(t, server.tailRecords(deadlineRecorder{httptest.NewRecorder()}, request, auth.Anonymous))
	server.sendGet(readPath).requireError(errQuotaExceeded, "quota")
}

// newCancelledRequest is a GET of partition 0 of the topic events, as net/http passes it after a half-close.
func newCancelledRequest(t *testing.T, path string) *http.Request {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil)
	request.SetPathValue("topic", "events")
	request.SetPathValue("partition", "0")
	return request
}

type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetWriteDeadline(time.Time) error { return nil }

func TestReadinessNamesNoTopicToAClientWithoutALogin(t *testing.T) {
	cluster, server := startSecuredServer(t)
	cluster.update(func() {
		cluster.report = node.Report{NotReadyReason: "group salaries:0 still counts on a replica", NotReadyGroup: "salaries:0"}
	})
	require.NotContains(t, server.sendGet("/readyz").requireError(errUnavailable, "a partition").Message, "salaries")
}

func TestMetricsOmitWhatIsDenied(t *testing.T) {
	cluster, _ := startSecuredServer(t)
	cluster.AddACL("reader", auth.Consume, "")
	server := cluster.startServer(1, Config{Authenticator: cluster.StartAuthenticator(), ListConsumerGroups: func(context.Context) (groups []api.ConsumerGroup) {
		require.NoError(t, json.Unmarshal([]byte(`[{"name": "public", "topics": [{"topic": "events"}, {"topic": "secret-topic"}]},
			{"name": "secret-group", "topics": [{"topic": "events"}]}]`), &groups))
		return groups
	}}).withLogin("reader", "secret")
	require.Equal(t, 2, strings.Count(server.sendGet("/metrics").requireOK(), `"secret-`))
	cluster.Execute(controller.Command{AddACL: &controller.ACL{User: "*", Right: auth.Admin, TopicPrefix: "secret-", IsDenied: true}})
	scrape := server.sendGet("/metrics").requireOK()
	require.NotContains(t, scrape, `"secret-`)
	require.Contains(t, scrape, `consumer_group="public",topic="events"`)
}
