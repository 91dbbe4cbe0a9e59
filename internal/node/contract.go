package node

import (
	"context"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

// Node is one server's groups. Its exported methods are safe to call from any goroutine. Callbacks run
// on the loop, possibly before the method returns, and must not block; use Await to wait for one.
type Node struct{}

// Open recovers the node from its data directory, which blocks, and starts it.
func Open(config Config, environment Environment) (*Node, error) { panic("unimplemented") }

// Await starts a callback operation and waits for its result or for ctx.
func Await[T any](ctx context.Context, start func(done func(T))) (T, error) {
	results := make(chan T, 1)
	start(func(result T) { results <- result })
	select {
	case result := <-results:
		return result, nil
	case <-ctx.Done():
		var zero T
		return zero, ctx.Err()
	}
}

// Failed is closed when the node has stopped by itself; Err gives the cause.
func (n *Node) Failed() <-chan struct{} { panic("unimplemented") }

// Err returns ErrRestart or a fatal error, once Failed is closed.
func (n *Node) Err() error { panic("unimplemented") }

// Resign transfers every leadership away, for shutdown, and calls done when none is left or at timeout.
func (n *Node) Resign(timeout time.Duration, done func(error)) { panic("unimplemented") }

// Stop fails all pending and later requests, and calls done once the files are closed. The order of
// shutdown is Resign, Stop, close the front ends, close the network, close the loop.
func (n *Node) Stop(done func(error)) { panic("unimplemented") }

// ID returns the node's ID.
func (n *Node) ID() ids.Node { panic("unimplemented") }

// GetCluster returns the cluster's ID, or 0 before the node has joined one.
func (n *Node) GetCluster() ids.Cluster { panic("unimplemented") }

// GetCatalog returns the latest local catalog with one atomic load. It is available while the metadata
// group is down. Until it has loaded, its Nodes map is empty.
func (n *Node) GetCatalog() *controller.Catalog { panic("unimplemented") }

// IsCatalogCurrent reports whether the catalog has caught up with the metadata group since the process
// started, or the group is down. Until then a missing topic may exist.
func (n *Node) IsCatalogCurrent() bool { panic("unimplemented") }

// GetGroupView returns the known leader and members of any group of the cluster. Its slices are shared.
func (n *Node) GetGroupView(group ids.Group) GroupView { panic("unimplemented") }

// IsNodeAlive reports whether a node, which may be this one, answers heartbeats.
func (n *Node) IsNodeAlive(id ids.Node) bool { panic("unimplemented") }

// IsIsolated reports that the node has peers and has heard from none for the election timeout. Front
// ends then close client connections, so that clients ask another node.
func (n *Node) IsIsolated() bool { panic("unimplemented") }

// WatchTopology returns a version, and a channel that is closed when the catalog, any group's view,
// any node's liveness or IsIsolated changes after that version.
func (n *Node) WatchTopology() (uint64, <-chan struct{}) { panic("unimplemented") }

// Append admits requests in order. The slice may be reused once Append returns.
func (n *Node) Append(requests ...*AppendRequest) { panic("unimplemented") }

// Read starts a read.
func (n *Node) Read(request *ReadRequest) { panic("unimplemented") }

// Look starts a lookup.
func (n *Node) Look(lookup *Lookup) { panic("unimplemented") }

// AllocateProducerID returns a Kafka producer ID that no node has issued before, without the metadata
// group. It fails with ErrUnavailable while the node cannot write its disk.
func (n *Node) AllocateProducerID() (int64, error) { panic("unimplemented") }

// InitCluster founds the cluster once all seeds are reachable, unless one of them already belongs to a
// cluster. The error names the seeds that are still missing at timeout.
func (n *Node) InitCluster(timeout time.Duration, done func(error)) { panic("unimplemented") }

// Execute runs command on the metadata leader and completes when the local catalog reflects it. The error
// is a *controller.Error, ErrUnavailable (nothing changed) or ErrOutcomeUnknown.
func (n *Node) Execute(command controller.Command, timeout time.Duration, done func(error)) {
	panic("unimplemented")
}

// GetReport describes this node, and the replicas for which includeReplica, if not nil, returns true.
func (n *Node) GetReport(includeReplica func(ids.Group) bool, done func(*Report)) {
	panic("unimplemented")
}

// TransferLeader moves a group that this node leads to target, or to the best replica if that is
// ids.NoNode. Unless force is set, it is refused within a minute of the previous change.
func (n *Node) TransferLeader(group ids.Group, target ids.Node, force bool, done func(error)) {
	panic("unimplemented")
}

// CompactGroup, on the leader, commits a compaction point that keeps the newest retainBytes whole.
func (n *Node) CompactGroup(group ids.Group, retainBytes int64, done func(error)) {
	panic("unimplemented")
}

// DeleteRecords, on the leader, commits a log start of at least offset; -1 means the log end.
func (n *Node) DeleteRecords(group ids.Group, offset int64, done func(error)) { panic("unimplemented") }

// GetQuarantinedReplicas describes the replicas in this node's quarantined data, reading it from disk.
func (n *Node) GetQuarantinedReplicas(group ids.Group, done func([]ReplicaReport)) {
	panic("unimplemented")
}

// RecoverGroup makes this node's replica, or its newest quarantined one, the group's only voter. Whatever
// that replica lacks is lost. The other replicas are discarded and rebuilt from it.
func (n *Node) RecoverGroup(group ids.Group, fromQuarantine bool, done func(error)) {
	panic("unimplemented")
}

// CallResult is the answer to a Call. Err is ErrUnavailable if the request was not sent or was not
// accepted, and ErrOutcomeUnknown at the timeout.
type CallResult struct {
	Payload []byte
	Err     error
}

// CallHandler serves a method on the loop, so it starts a goroutine for anything that blocks. It calls
// reply exactly once, from any goroutine.
type CallHandler func(payload []byte, reply func([]byte))

// HandleCalls registers the handler of method.
func (n *Node) HandleCalls(method string, handler CallHandler) { panic("unimplemented") }

// Call sends a request to a handler on target, which may be this node.
func (n *Node) Call(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(CallResult)) {
	panic("unimplemented")
}
