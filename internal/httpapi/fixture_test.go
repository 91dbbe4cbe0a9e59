package httpapi

import (
	"cmp"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/auth/authtest"
	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/memory"
	"pacelog/internal/node"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
)

const (
	conditionTimeout = 30 * time.Second
	pollInterval     = 5 * time.Millisecond
)

// fakeCluster is three nodes that share one copy of each log, with scripted failures. The tests in
// test/ cover the real node.
type fakeCluster struct {
	*authtest.Catalog
	t                            *testing.T
	isCatalogOld, isMetadataDown atomic.Bool
	arePeersSilent               atomic.Bool
	hasLoginLeaseExpired         atomic.Bool
	areUsersOld                  atomic.Bool
	mayHaveMissedChanges         atomic.Bool
	confirmCatalog               atomic.Pointer[func() bool] // if set, decides ConfirmTopics

	mutex    sync.Mutex
	leader   ids.Node
	logs     map[ids.Group][]batch.Batch
	appended chan struct{}
	handlers map[ids.Node]node.CallHandler
	// appendErrors are returned, in order, instead of appending. The last one repeats unless it is nil.
	appendErrors    []error
	appendRequests  []node.AppendRequest
	unreachableNode ids.Node // calls to it get no answer
	callCount       int
	compactionPoint int64
	report          node.Report
}

func newFakeCluster(t *testing.T) *fakeCluster {
	c := &fakeCluster{
		Catalog: authtest.NewCatalog(t), t: t, leader: 1,
		logs: map[ids.Group][]batch.Batch{}, appended: make(chan struct{}), handlers: map[ids.Node]node.CallHandler{},
	}
	c.Execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "events", GroupCount: 1, ReplicaCount: 3}})
	c.Execute(controller.Command{CreateTopic: &controller.CreateTopic{
		Name: "fleet", GroupCount: 100, ReplicaCount: 3, Config: map[string]string{"cleanup.policy": "compact", "max.message.bytes": "2000"},
	}})
	return c
}

func (c *fakeCluster) update(change func()) {
	c.mutex.Lock()
	change()
	c.mutex.Unlock()
	c.NotifyWatchers()
}

func (c *fakeCluster) getPosition(group ids.Group, id ids.Node) node.Position {
	position := node.Position{Term: 4, HasLeaderRole: id == c.leader, AppliedIndex: uint64(len(c.logs[group])) + 1, CompactionPoint: c.compactionPoint}
	if log := c.logs[group]; len(log) > 0 {
		position.LogEnd = log[len(log)-1].GetNextOffset()
		position.StableEnd = position.LogEnd
	}
	return position
}

type fakeNode struct {
	*fakeCluster
	id ids.Node
}

func (n fakeNode) GetID() ids.Node                { return n.id }
func (fakeNode) IsNodeStateUnknown(ids.Node) bool { return false }

func (n fakeNode) IsNodeSilent(ids.Node) bool { return n.arePeersSilent.Load() }
func (n fakeNode) GetCatalogStatus() node.CatalogStatus {
	isCurrent := !n.isCatalogOld.Load()
	return node.CatalogStatus{
		IsCurrent: isCurrent, AreUsersCurrent: isCurrent && !n.areUsersOld.Load(), MayHaveMissedChanges: n.mayHaveMissedChanges.Load(),
		HasLoginLeaseExpired: n.hasLoginLeaseExpired.Load(),
	}
}
func (fakeNode) GetCatalogGeneration() uint64 { return 0 }
func (n fakeNode) IsMetadataDown() bool       { return n.isMetadataDown.Load() }
func (fakeNode) IsNodeAlive(ids.Node) bool    { return true }

func (n fakeNode) ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(node.TopicConfirmation)) {
	if isUrgent && len(topics) == 0 { // the real node then waits for no answer
		done(node.TopicConfirmation{})
		return
	}
	confirmCatalog := n.confirmCatalog.Load()
	done(node.TopicConfirmation{IsCatalogConfirmed: confirmCatalog == nil || (*confirmCatalog)()})
}

func (n fakeNode) GetGroupView(ids.Group) node.GroupView {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return node.GroupView{Leader: n.leader, Voters: []ids.Node{1, 2, 3}}
}

func (n fakeNode) GetReport(_ func(ids.Group) bool, done func(*node.Report)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	done(new(n.report))
}

func (n fakeNode) HandleCalls(_ string, handler node.CallHandler) {
	n.update(func() { n.handlers[n.id] = handler })
}

func (n fakeNode) Call(target ids.Node, _ transport.Lane, _ string, payload []byte, timeout time.Duration, done func(node.CallResult)) {
	n.mutex.Lock()
	handler, isReachable := n.handlers[target], target != n.unreachableNode
	n.callCount++
	n.mutex.Unlock()
	if isReachable {
		handler(payload, func(reply []byte) { done(node.CallResult{Payload: reply}) })
	} else {
		time.AfterFunc(timeout, func() { done(node.CallResult{Err: node.ErrOutcomeUnknown}) })
	}
}

func (n fakeNode) Append(requests ...*node.AppendRequest) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	request := requests[0]
	if catalog := n.GetCatalog(); request.GroupCount != 0 && catalog.Groups[request.Group] != nil &&
		request.GroupCount < len(catalog.Topics[catalog.Groups[request.Group].Topic].Groups) {
		request.Done(node.AppendResult{Err: replica.ErrStaleGroupCount})
		return
	}
	if request.Permit != nil && request.Permit.Check() != nil {
		request.Done(node.AppendResult{Err: node.ErrUnavailable})
		return
	}
	n.appendRequests = append(n.appendRequests, *request)
	result := node.AppendResult{BaseOffset: n.getPosition(request.Group, n.id).LogEnd}
	if len(n.appendErrors) > 0 {
		result.Err = n.appendErrors[0]
		n.appendErrors = n.appendErrors[min(1, len(n.appendErrors)-1):]
	}
	if result.Err == nil {
		request.Batch.SetPosition(result.BaseOffset, 4)
		n.logs[request.Group] = append(n.logs[request.Group], request.Batch)
		close(n.appended)
		n.appended = make(chan struct{})
	}
	request.Done(result)
}

func (n fakeNode) StartLookup(lookup *node.Lookup) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	lookup.Done(node.LookupResult{Position: n.getPosition(lookup.Group, n.id)})
}

func (fakeNode) AwaitCommitMarker(_ ids.Group, _, _ int64, _ time.Duration, done func(error)) {
	done(nil)
}

func (n fakeNode) Read(request *node.ReadRequest) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	read := &request.Groups[0]
	read.Position, read.NextOffset = n.getPosition(read.Group, n.id), read.Offset
	if read.Offset == read.Position.LogEnd && request.MaxWait > 0 {
		go func(appended chan struct{}) {
			select {
			case <-appended:
			case <-time.After(request.MaxWait):
			}
			request.MaxWait = 0
			n.Read(request)
		}(n.appended)
		return
	}
	if read.Offset > read.Position.LogEnd {
		read.Err = node.ErrOffsetOutOfRange
	}
	byteCount := 0
	for _, stored := range n.logs[read.Group] {
		if stored.GetNextOffset() > read.Offset && byteCount < read.MaxBytes {
			read.Chunks, read.NextOffset = append(read.Chunks, stored), stored.GetNextOffset()
			byteCount += len(stored)
		}
	}
	request.Done()
}

// testServer is a server with a client.
type testServer struct {
	*Server
	t              *testing.T
	address        string
	user, password string
}

func (c *fakeCluster) startServer(id ids.Node, config Config) testServer {
	config.Node = fakeNode{c, id}
	return startTestServer(c.t, config)
}

func startTestServer(t *testing.T, config Config) testServer {
	config.Memory = cmp.Or(config.Memory, memory.NewClientBudgets(512<<20))
	config.Logger = slog.New(slog.DiscardHandler)
	config.Admin = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		writeJSON(w, http.StatusOK, auth.GetPrincipal(r.Context()).Name)
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := New(config)
	serveErrors := make(chan error)
	go func() { serveErrors <- server.Serve(listener) }()
	t.Cleanup(func() {
		http.DefaultClient.CloseIdleConnections()
		server.Close()
		require.NoError(t, <-serveErrors)
	})
	return testServer{Server: server, t: t, address: listener.Addr().String()}
}

// startLeaderAndFollower returns the servers of nodes 1 and 2.
func (c *fakeCluster) startLeaderAndFollower() (leader, follower testServer) {
	return c.startServer(1, Config{}), c.startServer(2, Config{})
}

func (s testServer) withLogin(user, password string) testServer {
	s.user, s.password = user, password
	return s
}

// openRequest takes headers as alternating names and values.
func (s testServer) openRequest(method, path, body string, headers ...string) *http.Response {
	request, err := http.NewRequestWithContext(s.t.Context(), method, "http://"+s.address+path, strings.NewReader(body))
	require.NoError(s.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	if s.user != "" {
		request.SetBasicAuth(s.user, s.password)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	return response
}

type testResponse struct {
	t      *testing.T
	status int
	header http.Header
	body   string
}

func readResponse(t *testing.T, response *http.Response) testResponse {
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return testResponse{t, response.StatusCode, response.Header, string(body)}
}

func (s testServer) sendGet(path string, headers ...string) testResponse {
	return readResponse(s.t, s.openRequest(http.MethodGet, path, "", headers...))
}

func (s testServer) sendPost(path, body string, headers ...string) testResponse {
	return readResponse(s.t, s.openRequest(http.MethodPost, path, body, headers...))
}

func (r testResponse) requireOK() string {
	r.t.Helper()
	require.Equal(r.t, http.StatusOK, r.status, r.body)
	return r.body
}

func (r testResponse) requireError(expected errorKind, messagePart string) errorResponse {
	r.t.Helper()
	var decoded errorResponse
	require.NoError(r.t, json.Unmarshal([]byte(r.body), &decoded), r.body)
	require.Equal(r.t, expected, errorKind{r.status, decoded.Code}, r.body)
	require.Contains(r.t, decoded.Message, messagePart)
	require.Equal(r.t, r.status == 429 || r.status == 503, r.header.Get("Retry-After") != "")
	require.Contains(r.t, string(openAPI), "- "+decoded.Code+"\n")
	return decoded
}

func decodeResponse[T any](r testResponse) (decoded T) {
	r.t.Helper()
	require.NoError(r.t, json.Unmarshal([]byte(r.requireOK()), &decoded))
	return decoded
}

func (fakeNode) GetGroupConfig(topic *controller.Topic, _ ids.Group) *controller.TopicConfig {
	return &topic.Config
}

// GetCommandVersion changes with every user and ACL.
func (n fakeNode) GetCommandVersion() controller.Version {
	return controller.Version{Offset: int64(n.GetCatalog().UserVersion)}
}
