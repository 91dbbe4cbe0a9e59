// Package kafka serves the Kafka wire protocol on top of a node.
//
// Each connection has one reader, a coroutine that the event loop resumes when input arrives. Small Produce
// requests are admitted right there, in order; they commit concurrently and are answered in order after a later
// batch. Any other request waits for the earlier responses, as on a Kafka broker, and is then served by the reader,
// which first leaves the loop unless the request is a small Fetch.
package kafka

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pacelog/internal/audit"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/kafka/coordinator"
	"pacelog/internal/loop"
	"pacelog/internal/memory"
	"pacelog/internal/node"
	"pacelog/internal/quota"
)

// Node is the part of *node.Node that the server uses.
type Node interface {
	coordinator.Node
	GetCluster() ids.Cluster
	GetCommandVersion() controller.Version
	GetCatalogStatus() node.CatalogStatus
	GetGroupConfig(topic *controller.Topic, group ids.Group) *controller.TopicConfig
	IsNodeAlive(id ids.Node) bool
	IsNodeSilent(id ids.Node) bool
	HasLeftAsUnfit() bool
	ObserveClientSegments(segments *node.ClientSegments)
	ListViewChanges(sequence uint64) node.ViewChanges
	ConfirmLiveness(nodes []ids.Node, done func(error))
	AllocateProducerID() int64
	GetTransactions() node.Transactions
	GetReport(includeReplica func(ids.Group) bool, done func(*node.Report))
	DeleteRecordsIfPermitted(group ids.Group, offset int64, openTime time.Duration, checkAccess func() error, done func(error))
}

// Config describes a Server.
type Config struct {
	Node          Node
	Peers         Peers               // nil forwards no request
	Loop          *loop.Realtime      // polls the connections; it must outlive the Server
	Authenticator *auth.Authenticator // nil turns authentication off
	TLS           *tls.Config         // nil serves plaintext
	// NotifiedLibraries get the responses of failure_notice.go.
	NotifiedLibraries []ClientLibrary
	// TrustedProxies may name the client of a connection with the PROXY protocol.
	TrustedProxies []netip.Prefix
	ExternalPort   int // the bound port of the external listener, whose clients get the nodes' external addresses; 0 means none
	Logger         *slog.Logger
	Quotas         *quota.Limiter        // may be nil
	Audit          *audit.Log            // may be nil
	Registerer     prometheus.Registerer // nil keeps the metrics unregistered
	Memory         *memory.ClientBudgets // shared with the HTTP front end
	Limits         Limits
}

// Limits bounds what clients can hold. A zero field selects its default.
type Limits struct {
	// MaxConnections closes further connections as they are accepted. The default is 100,000.
	MaxConnections int
	// GetDescriptorShare, if set, is a further bound on the connections, which varies with those of other protocols.
	GetDescriptorShare func() int
	// IdleTimeout closes a connection that sends no request. The default is 10 minutes.
	IdleTimeout time.Duration
}

func (l Limits) fillDefaults() Limits {
	return Limits{
		MaxConnections: cmp.Or(l.MaxConnections, 100_000), GetDescriptorShare: l.GetDescriptorShare,
		IdleTimeout: cmp.Or(l.IdleTimeout, 10*time.Minute),
	}
}

const (
	// maxProduceBytes bounds a Produce request; clients default to 1 MiB per request or per partition.
	maxProduceBytes = 32 << 20
	// maxPartitionListBytes bounds requests that list partitions or assignments: 20,000 fit several times.
	maxPartitionListBytes = 4 << 20
	// maxNameListBytes bounds requests that list topics, settings or consumer groups.
	maxNameListBytes = 512 << 10
	// maxSmallRequestBytes bounds the remaining requests, and every request before authentication.
	maxSmallRequestBytes = 16 << 10
	// requestTurnBytes lets a connection have about 16 pipelined requests served on the event loop at a time.
	requestTurnBytes = 3 << 10
	// maxLoopResponseBytes bounds the Fetch responses that are encoded and written on the event loop.
	maxLoopResponseBytes = 64 << 10
	// maxProducePartitions bounds the batches of one Produce request.
	maxProducePartitions = 20_000
	// maxConnectionInflightBytes stops reading a connection whose Produce responses are outstanding.
	maxConnectionInflightBytes = 16 << 20
	// maxBackloggedInflightBytes replaces it while the connection is backlogged.
	maxBackloggedInflightBytes = 16 << 10

	// handshakesPerSlot bounds the TLS handshakes in progress to about two seconds of work. In a longer queue, clients
	// would give up before their turn, and the node would compute only handshakes that nobody finishes.
	handshakesPerSlot = 2048

	// loginTimeout bounds the TLS handshake and SASL authentication together.
	loginTimeout = 30 * time.Second
	// stallTimeout closes a connection that makes no progress inside a request.
	stallTimeout = 30 * time.Second
	// lingerTimeout is how long a closing connection discards input, so that the kernel does not reset it
	// and drop the last responses.
	lingerTimeout = 250 * time.Millisecond
	// closeTimeout bounds the wait of Close for clients to take their responses.
	closeTimeout = 5 * time.Second
)

// clampTimeout converts a client's timeout to a duration between minimum and maximum.
func clampTimeout(millis int32, minimum, maximum time.Duration) time.Duration {
	return min(max(time.Duration(millis)*time.Millisecond, minimum), maximum)
}
