// Package httpapi serves the data API, health checks, metrics, profiles and the dashboard, and mounts the
// admin API behind authentication.
package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"pacelog/internal/admin"
	"pacelog/internal/api"
	"pacelog/internal/audit"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/memory"
	"pacelog/internal/node"
	"pacelog/internal/quota"
	"pacelog/internal/transport"
)

// Node is the part of *node.Node that the server uses.
type Node interface {
	node.OutageView
	GetID() ids.Node
	GetCatalogGeneration() uint64
	GetCommandVersion() controller.Version
	GetCatalogStatus() node.CatalogStatus
	IsMetadataDown() bool
	ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(node.TopicConfirmation))
	GetGroupConfig(topic *controller.Topic, group ids.Group) *controller.TopicConfig
	IsNodeAlive(ids.Node) bool
	WatchTopology() (uint64, <-chan struct{})
	Append(...*node.AppendRequest)
	Read(*node.ReadRequest)
	StartLookup(*node.Lookup)
	AwaitCommitMarker(group ids.Group, producerID, offset int64, timeout time.Duration, done func(error))
	GetReport(includeReplica func(ids.Group) bool, done func(*node.Report))
	HandleCalls(method string, handler node.CallHandler)
	Call(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(node.CallResult))
}

// Config describes a server.
type Config struct {
	Node Node
	// Authenticator is nil if authentication is off.
	Authenticator *auth.Authenticator
	// Certificates is nil for plain HTTP.
	Certificates *auth.Certificates
	// Admin serves /v1/admin/. It finds the caller with auth.GetPrincipal and checks the rights itself.
	Admin http.Handler
	// ListConsumerGroups, if not nil, returns the consumer groups whose lag this node exports.
	ListConsumerGroups func(context.Context) []api.ConsumerGroup
	// AllowedHosts are the host names, besides localhost and IP addresses, by which a plain HTTP server
	// may be addressed.
	AllowedHosts []string
	// Collectors are exported at /metrics in addition to the node's figures.
	Collectors []prometheus.Collector
	Quotas     *quota.Limiter // may be nil
	Audit      *audit.Log     // may be nil
	// Memory is shared with the Kafka front end.
	Memory *memory.ClientBudgets
	Limits Limits
	Logger *slog.Logger
}

// Server is one node's HTTP front end.
type Server struct {
	config          Config
	node            Node
	httpServer      *http.Server
	metrics         *serverMetrics
	connectionCount atomic.Int64
	memoryWaiters   memoryWaiters

	liveAppendBytes    *semaphore.Weighted
	groupWindows       byteWindows[replicaKey]
	nodeWindows        byteWindows[ids.Node]
	sharedReads        singleflight.Group
	forwardedWaitCount atomic.Int64

	previousAppends previousAppendCache
	keyIndexes      keyIndexes
	// stopContext ends tails and long polls at Close.
	stopContext context.Context
	stop        context.CancelFunc
}

// New returns a server and registers the handlers of forwarded requests with the node.
func New(config Config) *Server {
	config.Limits.fillDefaults()
	s := &Server{config: config, node: config.Node, liveAppendBytes: semaphore.NewWeighted(maxLiveAppendBytes)}
	s.stopContext, s.stop = context.WithCancel(context.Background())
	s.keyIndexes.shares = map[string]*keyIndexShare{}
	s.keyIndexes.byGroup, s.keyIndexes.cpuSlots = map[ids.Group]*keyIndex{}, make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))
	s.metrics = newServerMetrics(s)
	s.httpServer = &http.Server{
		Handler:           s.guardRequests(s.newRouter()),
		ReadHeaderTimeout: min(headerTimeout, config.Limits.StallTimeout),
		ReadTimeout:       config.Limits.StallTimeout,
		WriteTimeout:      config.Limits.getResponseTimeout(), // an exchange moves both with its progress
		IdleTimeout:       config.Limits.IdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ConnContext:       attachConnection,
		ErrorLog:          log.New(errorLogWriter{config.Logger, config.Audit}, "", 0),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxStreamsPerConnection,
			MaxReadFrameSize:              multiplexedPartBytes,
			MaxReceiveBufferPerConnection: 1 << 20,
		},
	}
	s.handleForwardedCalls()
	return s
}

// errorLogWriter receives net/http's log. Any client can cause a line, such as for a failed handshake, so
// only a handler's panic is logged as an error.
type errorLogWriter struct {
	logger   *slog.Logger
	auditLog *audit.Log
}

func (w errorLogWriter) Write(line []byte) (int, error) {
	if text := strings.TrimSpace(string(line)); strings.HasPrefix(text, "http: panic") || strings.HasPrefix(text, "http2: panic") {
		w.logger.Error("an HTTP handler panicked", "detail", text)
	} else {
		w.logger.Debug("an HTTP connection failed", "detail", text)
		auditHandshakeError(w.auditLog, text)
	}
	return len(line), nil
}

// Serve accepts connections from a plain TCP listener, and adds TLS if it is configured. It returns nil
// after Close.
func (s *Server) Serve(listener net.Listener) error {
	listener = &countingListener{Listener: listener, server: s}
	if s.config.Certificates != nil {
		listener = tls.NewListener(listener, limitHandshakes(s.config.Certificates.GetServerConfig("h2", "http/1.1")))
	}
	if err := s.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close lets pending responses be written for a short time, then closes all connections.
func (s *Server) Close() {
	s.stop()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if s.httpServer.Shutdown(ctx) != nil {
		s.httpServer.Close()
	}
}

// handlerFunc returns an error only if it has not started a response.
type handlerFunc func(http.ResponseWriter, *http.Request, *auth.Principal) *apiError

type accessLevel int

const (
	publicAccess accessLevel = iota
	userAccess
	operatorAccess
)

type route struct {
	name    string // the metric label
	pattern string
	access  accessLevel
	handler handlerFunc
}

// getDataRoutes returns the routes that openapi.yaml describes.
func (s *Server) getDataRoutes() []route {
	return []route{
		{"append", "POST /v1/topics/{topic}/records", userAccess, s.appendRecord},
		{"append", "POST /v1/topics/{topic}/batches", userAccess, s.appendBatch},
		{"producer", "GET /v1/topics/{topic}/producers/{producer}", userAccess, s.getProducer},
		{"topic", "GET /v1/topics/{topic}", userAccess, s.getTopic},
		{"read", "GET /v1/topics/{topic}/partitions/{partition}/records", userAccess, s.readRecords},
		{"latest", "GET /v1/topics/{topic}/latest", userAccess, s.getLatestRecord},
		{"tail", "GET /v1/topics/{topic}/partitions/{partition}/tail", userAccess, s.tailRecords},
		{"health", "GET /healthz", publicAccess, getHealth},
		{"health", "GET /readyz", publicAccess, s.getReadiness},
		{"metrics", "GET /metrics", userAccess, s.metrics.serveScrape},
	}
}

func (s *Server) newRouter() http.Handler {
	routes := append(s.getDataRoutes(),
		route{"admin", "/v1/admin/", userAccess, s.serveAdmin},
		route{"admin", "/v1/admin/topics/{topic}", userAccess, s.serveAdmin},
		route{"admin", "/v1/admin/topics/{topic}/", userAccess, s.serveAdmin},
		route{"pprof", "GET /debug/pprof/", operatorAccess, adaptHandler(http.HandlerFunc(pprof.Index))},
		route{"pprof", "GET /debug/pprof/profile", operatorAccess, adaptHandler(http.HandlerFunc(pprof.Profile))},
		route{"pprof", "GET /debug/pprof/trace", operatorAccess, adaptHandler(http.HandlerFunc(pprof.Trace))},
		route{"dashboard", "GET /{$}", operatorAccess, serveDashboard},
		route{"dashboard", "GET /dashboard/{file...}", operatorAccess, serveDashboard},
		route{"openapi", "GET /v1/openapi.yaml", publicAccess, newYAMLHandler(openAPI)},
		route{"openapi", "GET /v1/admin-openapi.yaml", publicAccess, newYAMLHandler(admin.OpenAPI)},
		route{"unknown", "/", publicAccess, refuseUnknownRoute},
	)
	router := http.NewServeMux()
	for _, route := range routes {
		router.Handle(route.pattern, s.newRouteHandler(route))
	}
	return router
}

func (s *Server) newRouteHandler(route route) http.HandlerFunc {
	requestCounter := s.metrics.requests.WithLabelValues(route.name)
	return func(w http.ResponseWriter, r *http.Request) {
		requestCounter.Inc()
		r, principal, failure := s.authorizeRequest(r, route.access)
		if failure == nil {
			failure = s.runWithPermit(route.handler, w, r, principal)
		}
		if failure != nil {
			s.auditFailure(r, principal, failure)
			s.writeError(w, r, failure)
		}
	}
}

func adaptHandler(handler http.Handler) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request, _ *auth.Principal) *apiError {
		handler.ServeHTTP(w, r)
		return nil
	}
}

func (s *Server) serveAdmin(w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	if r.URL.Path != api.PathPrefix+api.VersionPath {
		failure := s.checkRight(r.Context(), principal, auth.Admin, r.PathValue("topic"), func() *apiError {
			return newError(errForbidden, "user %q lacks the admin right", principal.Name)
		})
		if failure != nil && failure.kind != errForbidden { // the admin API writes its own final denial
			return failure
		}
	}
	reserved := s.newExchange(s.config.Memory.Admin, principal.Owner, w, defaultTimeout)
	defer reserved.Release()
	if err := reserved.Resize(estimateAdminBytes(r)); err != nil {
		return newError(errUnavailable, "%v", err)
	}
	if err := reserved.extendAdminDeadline(); err != nil {
		return newError(errInternal, "extend the write deadline: %v", err)
	}
	s.runAdminHandler(w, r, principal, reserved)
	return nil
}

func refuseUnknownRoute(_ http.ResponseWriter, r *http.Request, _ *auth.Principal) *apiError {
	return newError(errUnknownRoute, "no route for %s %s; /v1/openapi.yaml lists the routes", r.Method, quoteInput(r.URL.Path))
}
