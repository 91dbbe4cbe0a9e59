// Package admin implements the cluster-wide operations behind the HTTP admin API. The node that gets a
// request calls the others and combines their answers; it keeps no state between requests.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/audit"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const (
	// statusTimeout keeps a status under a second when a node answers heartbeats but not calls.
	statusTimeout                = 800 * time.Millisecond
	reportTimeout                = 5 * time.Second
	commandTimeout               = 15 * time.Second
	diagnosisConfirmationTimeout = 100 * time.Millisecond
	// leaderTimeout bounds the wait for the elections that a command has caused.
	leaderTimeout = 10 * time.Second
	// maxActiveCalls bounds the calls that a node serves at a time; further ones are refused.
	maxActiveCalls = 256
)

// OffsetSource is the consumer group coordinator of this node.
type OffsetSource interface {
	// VisitCommittedOffsets visits, from memory, the offsets of the consumer groups that this node
	// coordinates. It is called off the loop; visit does not block.
	VisitCommittedOffsets(visit func(consumerGroup, topic string, partition int32, offset int64))
	// InspectShard describes, without lag, the consumer groups in one group of the offsets topic: all of them, or the
	// one called name. isLoaded is false if this node cannot answer for the shard.
	InspectShard(shard ids.Group, name string) (groups []api.ConsumerGroupDetail, isLoaded bool)
}

// Service answers admin requests for the whole cluster.
type Service struct {
	node        *node.Node
	offsets     OffsetSource
	mux         *http.ServeMux
	activeCalls chan struct{}
	auditLog    *audit.Log

	storageWarnings atomic.Pointer[[]string]
	certificates    atomic.Pointer[auth.Certificates]
	tokens          atomic.Pointer[auth.TokenVerifier]
}

// New registers the service's call handlers on n. offsets may be nil.
func New(n *node.Node, offsets OffsetSource) *Service {
	s := &Service{node: n, offsets: offsets, mux: http.NewServeMux(), activeCalls: make(chan struct{}, maxActiveCalls)}
	for pattern, handler := range s.getRoutes() {
		s.mux.Handle(pattern, handler)
	}
	s.mux.Handle("/", serveJSON(func(request *http.Request, _ *api.Empty) (*api.Empty, error) {
		return nil, newError(controller.CodeNotFound, "no admin endpoint is %.20s %.200q", request.Method, request.URL.Path)
	}))
	for _, method := range []method[reportRequest, node.Report]{briefReportMethod, reportMethod} {
		method.register(s, s.getLocalReport)
	}
	offsetsMethod.register(s, s.getLocalOffsets)
	lagMethod.register(s, s.getLocalLag)
	logEndsMethod.register(s, s.getLocalLogEnds)
	leaderChangesMethod.register(s, s.getLocalLeaderChanges)
	transferMethod.register(s, s.transferLocalLeader)
	compactMethod.register(s, s.compactLocalGroup)
	copiesMethod.register(s, s.getLocalCopies)
	recoverMethod.register(s, s.recoverLocalGroup)
	unplacedMethod.register(s, s.getLocalUnplaced)
	tokenKeysMethod.register(s, s.getLocalTokenKeys)
	hashMethod.register(s, s.hashLocalRecords)
	return s
}

// getCatalog refuses to answer from a catalog that is missing or known to be old. It serves diagnosis, so it waits
// only briefly for a confirmation. A definite answer needs getConfirmedCatalog.
func (s *Service) getCatalog() (*controller.Catalog, error) {
	if s.node.GetCluster() == 0 {
		return nil, newError(api.CodeUnavailable, "%s", describeNotInitialized(s.node.GetID()))
	}
	if s.hasMetadataLeader() {
		ctx, cancel := context.WithTimeout(context.Background(), diagnosisConfirmationTimeout)
		defer cancel()
		_, _ = node.GetConfirmedCatalog(ctx, s.node) // without a confirmation, the local catalog serves
	}
	catalog := s.node.GetCatalog()
	if len(catalog.Nodes) == 0 || !s.node.GetCatalogStatus().IsCurrent {
		return nil, newError(api.CodeUnavailable, "node %d has not loaded the cluster's metadata yet; if this lasts, ask a node that has kept its data", s.node.GetID())
	}
	return catalog, nil
}

func (s *Service) hasMetadataLeader() bool {
	return node.ClientView{Node: s.node}.GetGroupView(ids.MetadataGroup).Leader != ids.NoNode
}

func describeNotInitialized(id ids.Node) string {
	return fmt.Sprintf("node %d has not joined a cluster; check its --seeds and a sole seed's --cluster-id, or run pacelog cluster init for a new cluster", id)
}

// execute runs command, and returns a catalog that reflects it.
func (s *Service) execute(ctx context.Context, command controller.Command) (*controller.Catalog, error) {
	if s.node.GetCluster() == 0 {
		return s.getCatalog()
	}
	if principal := auth.GetPrincipal(ctx); principal != nil {
		command.Caller = principal.GetCaller()
	}
	if err := checkCertificateCutoff(s.node.GetCatalog(), &command); err != nil {
		return nil, err
	}
	if command.Version = cmp.Or(command.Version, getExpectedVersion(ctx)); command.Version == nil {
		command.KeepsRecords = true
		command.Connection, _ = ctx.Value(connectionVersionKey{}).(*controller.ConnectionVersion)
	}
	command.IsAbandoned = func() bool { return ctx.Err() != nil || auth.GetPermit(ctx).Check() != nil }
	err := awaitError(ctx, func(done func(error)) { s.node.Execute(command, commandTimeout, done) })
	if errors.Is(err, node.ErrUnavailable) {
		if refusal := auth.GetPermit(ctx).Check(); refusal != nil {
			return nil, refusal
		}
		return nil, newError(api.CodeUnavailable, "node %d: %v; nothing was changed", s.node.GetID(), err)
	}
	return s.node.GetCatalog(), err
}

// awaitError is node.Await for an operation whose only result is an error.
func awaitError(ctx context.Context, start func(done func(error))) error {
	result, err := node.Await(ctx, start)
	if err != nil {
		return err
	}
	return result
}

// waitUntil waits for a topology in which isDone holds, and reports whether one came within timeout.
func (s *Service) waitUntil(ctx context.Context, timeout time.Duration, isDone func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		_, changed := s.node.WatchTopology()
		if isDone() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
