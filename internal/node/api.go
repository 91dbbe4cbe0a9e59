package node

import (
	"context"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/routing"
	"pacelog/internal/node/snapshots"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

// VisitReplicas shows every local replica to an invariant checker. Unlike the other methods, it must be
// called on the loop. visit does not modify the replica.
func (n *Node) VisitReplicas(visit func(ids.Group, *replica.Replica)) {
	for _, g := range n.groups.ListGroups() {
		visit(g.ID, g.Replica)
	}
	n.process.ClearCachedTime() // visit may read the clock between two batches of tasks
}

// ClientView is the node as its front ends use it. Its topology includes the nodes that answer only through a peer,
// so that one broken peer link does not hide a working leader from clients.
type ClientView struct{ *Node }

// GetGroupView also knows the leaders that answer only through another node.
func (v ClientView) GetGroupView(id ids.Group) GroupView { return v.indirect.GetClientGroupView(id) }

// IsNodeAlive reports whether a node answers directly or through another node.
func (v ClientView) IsNodeAlive(id ids.Node) bool { return v.indirect.IsNodeReachable(id) }

// Call goes through another node if target has no direct link.
func (v ClientView) Call(
	target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(CallResult),
) {
	v.indirect.PostCallByAnyRoute(target, lane, method, payload, timeout, done)
}

// GroupView is what a group's leader last announced.
type GroupView = controller.GroupView

// ViewChanges is the result of ListViewChanges.
type ViewChanges = routing.ViewChanges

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

// The methods below are documented on the components that implement them.

func (n *Node) GetClusterVersion() version.Cluster { return n.directory.GetClusterVersion() }

func (n *Node) GetCluster() ids.Cluster { return n.directory.GetCluster() }

func (n *Node) GetClusterTime() time.Time { return n.peers.GetClusterTime() }

// GetLatestClusterTime returns the upper median of the nodes' clocks, which dates what expires by GetClusterTime.
func (n *Node) GetLatestClusterTime() time.Time { return n.peers.GetPublishedTimeBounds().Latest }

func (n *Node) GetPeerAddresses(done func(PeerAddresses)) { n.peers.GetPeerAddresses(done) }

func (n *Node) HandleCalls(method string, handler CallHandler) { n.calls.HandleCalls(method, handler) }

func (n *Node) Call(
	target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(CallResult),
) {
	n.calls.Call(target, lane, method, payload, timeout, done)
}

func (n *Node) ConfirmLiveness(nodes []ids.Node, done func(error)) {
	n.rounds.ConfirmLiveness(nodes, done)
}

func (n *Node) GetGroupConfig(topic *controller.Topic, group ids.Group) *controller.TopicConfig {
	return n.groups.GetGroupConfig(topic, group)
}

func (n *Node) GetGroupView(group ids.Group) GroupView { return n.routes.GetGroupView(group) }

func (n *Node) ListViewChanges(sequence uint64) ViewChanges {
	return n.routes.ListViewChanges(sequence)
}

func (n *Node) IsNodeAlive(id ids.Node) bool { return n.routes.IsNodeAlive(id) }

// IsNodeSilent reports whether a node has stopped answering without closing its connections.
func (n *Node) IsNodeSilent(id ids.Node) bool { return n.routes.IsNodeSilent(id) }

// IsNodeStateUnknown reports that a node neither answers nor refuses connections. Unlike IsNodeSilent, it also holds for
// a node that this process has never reached, or that closed its connections before a partition began.
func (n *Node) IsNodeStateUnknown(id ids.Node) bool {
	return !n.IsNodeAlive(id) && !n.peers.HasStopped(id)
}

func (n *Node) GetLiveNodes() []ids.Node { return n.routes.GetLiveNodes() }

func (n *Node) IsIsolated() bool { return n.routes.IsIsolated() }

func (n *Node) WatchTopology() (uint64, <-chan struct{}) { return n.routes.WatchTopology() }

func (n *Node) AllocateProducerID() int64 { return n.producers.AllocateProducerID() }

func (n *Node) Append(requests ...*AppendRequest) { n.appends.Append(requests...) }

func (n *Node) RecordFrontEndFailure(err error) { n.appends.RecordFrontEndFailure(err) }

func (n *Node) StartLookup(lookup *Lookup) { n.reads.StartLookup(lookup) }

func (n *Node) Read(request *ReadRequest) { n.reads.Read(request) }

func (n *Node) DeleteRecords(id ids.Group, offset int64, openTime time.Duration, done func(error)) {
	n.DeleteRecordsIfPermitted(id, offset, openTime, nil, done)
}

func (n *Node) DeleteRecordsIfPermitted(id ids.Group, offset int64, openTime time.Duration, checkAccess func() error, done func(error)) {
	n.retention.DeleteRecords(id, offset, openTime, checkAccess, done)
}

func (n *Node) CompactGroup(id ids.Group, retainBytes int64, done func(error)) {
	n.retention.CompactGroup(id, retainBytes, done)
}

func (n *Node) Resign(timeout time.Duration, done func(error)) { n.leaders.Resign(timeout, done) }

func (n *Node) TransferLeader(id ids.Group, target ids.Node, force bool, done func(error)) {
	n.leaders.TransferLeader(id, target, force, done)
}

func (n *Node) GetCatalog() *controller.Catalog { return n.metadata.GetCatalog() }

func (n *Node) GetCatalogGeneration() uint64 { return n.GetCommandVersion().Generation }

func (n *Node) GetCommandVersion() controller.Version { return n.metadata.GetCommandVersion() }

func (n *Node) GetCatalogStatus() CatalogStatus { return n.metadata.GetCatalogStatus() }

func (n *Node) IsMetadataDown() bool { return n.metadata.IsMetadataDown() }

func (n *Node) ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(TopicConfirmation)) {
	n.metadata.ConfirmTopics(topics, isUrgent, done)
}

func (n *Node) ConfirmTopicNames(offsetsGroup ids.Group, done func(isConfirmed bool)) {
	n.metadata.ConfirmTopicNames(offsetsGroup, done)
}

func (n *Node) Execute(command controller.Command, timeout time.Duration, done func(error)) {
	n.metadata.Execute(command, timeout, done)
}

func (n *Node) InitCluster(timeout time.Duration, done func(error)) {
	n.metadata.InitCluster(timeout, done)
}

func (n *Node) GetReport(includeReplica func(ids.Group) bool, done func(*Report)) {
	n.status.GetReport(includeReplica, done)
}

func (n *Node) GetGroupCopies(id ids.Group, done func(*GroupCopies)) {
	n.recovery.GetGroupCopies(id, done)
}

func (n *Node) GetUnplacedReplicas(done func([]CopyReport)) { n.recovery.GetUnplacedReplicas(done) }

func (n *Node) GetLogStarts(groups []ids.Group, done func(map[ids.Group]int64)) {
	n.snapshots.GetLogStarts(groups, done)
}

func (n *Node) NoteForeignNode(id ids.Node) { n.status.NoteForeignNode(id) }

func (n *Node) ListDisplacedReplicas() []string { return n.recovery.ListDisplacedReplicas() }

func (n *Node) RecoverGroup(request RecoveryRequest, done func(error)) {
	n.recovery.RecoverGroup(request, done)
}

// GetSnapshots returns the node's side of a backup or restore. Its methods are safe to call from any goroutine.
func (n *Node) GetSnapshots() *snapshots.Service { return &n.snapshots }

// NoteDuplicateNode reports the refusal of a new server that has a member's node ID. Any goroutine may call it.
func (n *Node) NoteDuplicateNode(refusal error) { n.status.NoteDuplicateNode(refusal) }
