package kafka

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/version"
)

// fakeNode is node 1 of three. It keeps logs in memory, leads every group unless told otherwise, and lets a
// test decide the outcome and the time of each append.
type fakeNode struct {
	metadataGeneration atomic.Uint64 // by which commands are planned

	catalog              atomic.Pointer[controller.Catalog]
	catalogEnd           atomic.Int64
	clockError           atomic.Int64 // of this process, against the cluster
	clockSpread          atomic.Int64 // between the lower and the upper median
	isCatalogBehind      atomic.Bool
	onlyConfirmedID      atomic.Pointer[[16]byte]   // if set, the metadata group is down
	noticeFailure        atomic.Pointer[func()]     // runs in the next ConfirmLiveness
	probedNodes          atomic.Pointer[[]ids.Node] // of the latest ConfirmLiveness
	mayHaveMissedChanges atomic.Bool
	hasLoginLeaseExpired atomic.Bool
	isCatalogLoading     atomic.Bool
	hasLeftAsUnfit       atomic.Bool
	clientSegments       atomic.Pointer[node.ClientSegments] // the latest that the server reported
	isIsolated           atomic.Bool
	hasLostSetting       atomic.Bool // a command with KeepsRecords then ends with node.ErrLostSetting
	// isDeposed makes reads and appends fail while the views still name this node as the leader.
	isDeposed  atomic.Bool
	producerID atomic.Int64
	deadNode   atomic.Int32
	logStart   atomic.Int64 // as GetLogStarts reports it for every group
	// groupConfig, if set, is in every group's log and newer than the catalog.
	groupConfig atomic.Pointer[controller.TopicConfig]

	mutex    sync.Mutex
	version  uint64
	changed  chan struct{}
	leader   ids.Node
	term     uint64
	logs     map[ids.Group][]batch.Batch
	onAppend func(*node.AppendRequest) // replaces commit
	// changedGroups, if set, are the only groups that a change of the topology reports.
	changedGroups []ids.Group
}

func newFakeNode() *fakeNode {
	n := &fakeNode{changed: make(chan struct{}), leader: 1, term: 1, logs: map[ids.Group][]batch.Batch{}}
	var seeds []controller.Node
	for id := ids.Node(1); id <= 3; id++ {
		seeds = append(seeds, controller.Node{
			ID: id, Rack: fmt.Sprint("rack-", id), Incarnation: 1, State: controller.NodeActive,
			PeerAddress: fmt.Sprint("127.0.0.1:", 10+id), KafkaAddress: fmt.Sprint("127.0.0.1:", 20+id), HTTPAddress: fmt.Sprint("127.0.0.1:", 30+id),
		})
	}
	catalog, err := controller.NewCatalog().Apply(controller.PlanBootstrap(seeds, controller.ChooseInitialVoters(seeds), version.NewestCluster))
	if err != nil {
		panic(err)
	}
	n.catalog.Store(catalog)
	n.catalogEnd.Store(1) // each record of the bootstrap has offset 0
	return n
}

func (n *fakeNode) changeTopology(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	close(n.changed)
	n.version, n.changed = n.version+1, make(chan struct{})
}

func (n *fakeNode) electLeader(leader ids.Node) {
	n.changeTopology(func() { n.leader, n.term = leader, n.term+1 })
}

func (n *fakeNode) setAppendHandler(onAppend func(*node.AppendRequest)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.onAppend = onAppend
}

// holdAppends sends later appends to the returned channel instead of committing them.
func (n *fakeNode) holdAppends() <-chan *node.AppendRequest {
	held := make(chan *node.AppendRequest, 100_000)
	n.setAppendHandler(func(request *node.AppendRequest) { held <- request })
	return held
}

func (n *fakeNode) GetID() ids.Node                 { return 1 }
func (n *fakeNode) GetCluster() ids.Cluster         { return 7 }
func (n *fakeNode) GetCatalog() *controller.Catalog { return n.catalog.Load() }
func (n *fakeNode) IsNodeAlive(id ids.Node) bool    { return id != ids.Node(n.deadNode.Load()) }
func (n *fakeNode) IsIsolated() bool                { return n.isIsolated.Load() }

func (n *fakeNode) GetClusterTime() time.Time {
	return n.GetLatestClusterTime().Add(-time.Duration(n.clockSpread.Load()))
}

func (n *fakeNode) GetLatestClusterTime() time.Time {
	return time.Now().Add(-time.Duration(n.clockError.Load()))
}

func (n *fakeNode) ConfirmTopicNames(_ ids.Group, done func(bool)) { done(false) }

func (n *fakeNode) ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(node.TopicConfirmation)) {
	if isUrgent && len(topics) == 0 { // The real node waits for nothing.
		done(node.TopicConfirmation{})
		return
	}
	if id := n.onlyConfirmedID.Load(); id != nil {
		done(node.TopicConfirmation{ConfirmedIDs: map[[16]byte]bool{*id: true}})
		return
	}
	done(node.TopicConfirmation{IsCatalogConfirmed: !n.isCatalogBehind.Load(), IsCatalogBehind: n.isCatalogBehind.Load()})
}

// ListViewChanges uses the topology's version as the sequence number.
func (n *fakeNode) ListViewChanges(sequence uint64) node.ViewChanges {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	changes := node.ViewChanges{NextSequence: n.version}
	if sequence < n.version {
		changes.Groups, changes.AffectsAll = n.changedGroups, n.changedGroups == nil
	}
	return changes
}

func (n *fakeNode) ConfirmLiveness(nodes []ids.Node, done func(error)) {
	n.probedNodes.Store(&nodes)
	if notice := n.noticeFailure.Swap(nil); notice != nil {
		(*notice)()
	}
	done(nil)
}

func (n *fakeNode) AllocateProducerID() int64 { return n.producerID.Add(1) }

func (n *fakeNode) DeleteRecordsIfPermitted(_ ids.Group, _ int64, _ time.Duration, _ func() error, done func(error)) {
	done(node.ErrOffsetOutOfRange)
}

func (n *fakeNode) GetCatalogStatus() node.CatalogStatus {
	isCurrent := !n.isCatalogLoading.Load()
	return node.CatalogStatus{
		IsCurrent: isCurrent, AreUsersCurrent: isCurrent, MayHaveMissedChanges: n.mayHaveMissedChanges.Load(),
		HasLoginLeaseExpired: n.hasLoginLeaseExpired.Load(),
	}
}

func (n *fakeNode) IsNodeStateUnknown(ids.Node) bool { return false }

func (n *fakeNode) GetGroupView(ids.Group) node.GroupView {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return node.GroupView{Leader: n.leader, Term: n.term, Voters: []ids.Node{1, 2, 3}, InStep: []ids.Node{1, 2}}
}

func (n *fakeNode) WatchTopology() (uint64, <-chan struct{}) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.version, n.changed
}

func (n *fakeNode) Execute(command controller.Command, _ time.Duration, done func(error)) {
	view := controller.View{
		GetDowntime: func(ids.Node) time.Duration { return 0 }, GetGroup: n.GetGroupView, NewRandom: rand.Uint64,
		TimeMillis: n.GetLatestClusterTime().UnixMilli(), Generation: n.metadataGeneration.Load(),
	}
	start := n.GetCommandVersion()
	if refusal := cmp.Or(command.Connection.CheckCommand(n.GetCatalog(), start, &command), n.GetCatalog().CheckVersion(start, &command)); refusal != nil {
		done(refusal)
		return
	}
	records, refusal := controller.Plan(n.GetCatalog(), view, command)
	if refusal != nil {
		done(refusal)
		return
	}
	var err error
	if !command.ValidateOnly {
		n.changeTopology(func() {
			var catalog *controller.Catalog
			records = n.GetCatalog().TouchEntities(&command, records)
			for index := range records {
				records[index].Offset = n.catalogEnd.Load() + int64(index)
			}
			catalog, err = n.GetCatalog().Apply(records)
			if err == nil && command.DeleteTopic != nil { // The real node frees the name once the groups have confirmed.
				release := controller.PlanNameRelease(catalog, catalog.ListDeletions()[0], time.Now())
				release[0].Offset = n.catalogEnd.Load() + int64(len(records))
				records = append(records, release[0])
				catalog, err = catalog.Apply(release)
			}
			if err == nil {
				n.catalog.Store(catalog)
				n.catalogEnd.Add(int64(len(records)))
			}
			command.Connection.RecordCommand(&command, start, n.GetCommandVersion().Offset)
			if command.HandleVersion != nil {
				command.HandleVersion(n.GetCommandVersion(), true)
			}
		})
	}
	if command.KeepsRecords && n.hasLostSetting.Load() {
		err = node.ErrLostSetting
	}
	done(err)
}

func (n *fakeNode) GetCommandVersion() controller.Version {
	return n.GetCatalog().GetVersion(0, n.catalogEnd.Load())
}

func (n *fakeNode) Append(requests ...*node.AppendRequest) {
	n.mutex.Lock()
	onAppend := n.onAppend
	n.mutex.Unlock()
	if onAppend == nil {
		onAppend = n.commit
	}
	for _, request := range requests {
		onAppend(request)
	}
}

func (n *fakeNode) commit(request *node.AppendRequest) {
	n.mutex.Lock()
	position, err := n.getPosition(request.Group, node.NoTerm)
	if request.RequiredTerm != 0 && request.RequiredTerm != n.term {
		err = node.ErrNotLeader
	}
	if err == nil {
		err = request.Refusal
	}
	if err == nil {
		stored := batch.Batch(bytes.Clone(request.Batch))
		stored.SetPosition(position.LogEnd, int32(n.term))
		n.logs[request.Group] = append(n.logs[request.Group], stored)
	}
	n.mutex.Unlock()
	request.Done(node.AppendResult{Err: err, BaseOffset: position.LogEnd})
}

func (n *fakeNode) getPosition(group ids.Group, term int64) (node.Position, error) {
	position := node.Position{Term: n.term, IsLeader: true}
	if log := n.logs[group]; len(log) > 0 {
		position.LogEnd = log[len(log)-1].GetNextOffset()
		position.StableEnd = position.LogEnd
	}
	switch {
	case term != node.NoTerm && uint64(term) < n.term:
		return position, node.ErrStaleTerm
	case n.leader != 1 || n.isDeposed.Load():
		return position, node.ErrNotLeader
	}
	return position, nil
}

func (n *fakeNode) countBatches(group ids.Group) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.logs[group])
}

func (n *fakeNode) Read(request *node.ReadRequest) {
	n.mutex.Lock()
	for index := range request.Groups {
		read := &request.Groups[index]
		if read.Position, read.Err = n.getPosition(read.Group, read.Term); read.Err == nil && read.Offset > read.Position.LogEnd {
			read.Err = node.ErrOffsetOutOfRange
		}
		read.NextOffset = read.Offset
		log := n.logs[read.Group]
		if first := slices.IndexFunc(log, func(b batch.Batch) bool { return b.GetNextOffset() > read.Offset }); read.Err == nil && first >= 0 {
			for _, b := range log[first:] {
				read.Chunks, read.NextOffset = append(read.Chunks, b), b.GetNextOffset()
			}
		}
	}
	n.mutex.Unlock()
	request.Done()
}

func (n *fakeNode) GetLogStarts(groups []ids.Group, done func(map[ids.Group]int64)) {
	logStarts := map[ids.Group]int64{}
	for _, id := range groups {
		logStarts[id] = n.logStart.Load()
	}
	done(logStarts)
}

func (n *fakeNode) StartLookup(lookup *node.Lookup) {
	n.mutex.Lock()
	position, err := n.getPosition(lookup.Group, lookup.Term)
	n.mutex.Unlock()
	lookup.Done(node.LookupResult{Err: err, Position: position, Offset: -1})
}

func (n *fakeNode) GetGroupConfig(topic *controller.Topic, _ ids.Group) *controller.TopicConfig {
	if config := n.groupConfig.Load(); config != nil {
		return config
	}
	return &topic.Config
}
