// Package coordinator implements Kafka's consumer groups: their offsets, also in transactions, and their membership
// under the classic protocol (classicMembership) or the consumer protocol (consumerMembership).
//
// Each log group of controller.OffsetsTopic is an offsets partition. The node that leads it coordinates the consumer
// groups that hash to it, from a copy in memory that is valid for one term. Writes are fenced by that term
// and change the copy only after they commit; reads of offsets first confirm the term with a majority.
package coordinator

import (
	"context"
	"errors"
	"hash/fnv"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const (
	offsetsPartitionCount = 16
	// offsetsRetainBytes keeps an offsets partition's log, which a new coordinator reads whole, short.
	offsetsRetainBytes = "1048576"

	// maxPartitionBytes bounds the memory of one offsets partition's consumer groups, members and offsets.
	maxPartitionBytes = 64 << 20
	// guaranteedPartitionBytes replaces it while the memory of the process is exhausted.
	guaranteedPartitionBytes = 8 << 20
	// rebalanceReserveBytes above either bound are for the members of consumer groups that have offsets or members.
	rebalanceReserveBytes = 4 << 20
	// maxGroupBytes bounds one consumer group, so that its state or its tombstones fit in one batch.
	maxGroupBytes          = 16 << 20
	maxMemberCount         = 5000
	maxProtocolCount       = 16
	maxNameBytes           = 255 // of a consumer group, an instance ID or a protocol
	maxOffsetMetadataBytes = 4096
	// maxPendingStateCount bounds the generations of one consumer group that unfinished writes hold in memory.
	maxPendingStateCount = 2

	minSessionTimeout   = 6 * time.Second
	maxSessionTimeout   = 30 * time.Minute
	maxRebalanceTimeout = 24 * time.Hour
	// initialRebalanceDelay lets consumers that start together join the same first generation.
	initialRebalanceDelay = 500 * time.Millisecond
	// offsetRetention is how long a consumer group is kept without members or commits.
	offsetRetention = 7 * 24 * time.Hour

	// requestTimeout bounds a request's wait for a load or a commit.
	requestTimeout = 5 * time.Second
	tickInterval   = 100 * time.Millisecond
	sweepInterval  = time.Minute
	// urgentSweepInterval applies while an offsets partition is short of memory.
	urgentSweepInterval = time.Second
	// maxSweepWriteCount bounds the deletions that one offsets partition starts per tick.
	maxSweepWriteCount = 1024
)

// Node is the part of *node.Node that the coordinator uses.
type Node interface {
	node.OutageView
	GetID() ids.Node
	// GetClusterTime returns the zero time, by which nothing is old, until a peer has confirmed the clock.
	GetClusterTime() time.Time
	GetLatestClusterTime() time.Time
	ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(node.TopicConfirmation))
	ConfirmTopicNames(offsetsGroup ids.Group, done func(isConfirmed bool))
	IsIsolated() bool
	WatchTopology() (uint64, <-chan struct{})
	Append(requests ...*node.AppendRequest)
	Read(request *node.ReadRequest)
	StartLookup(lookup *node.Lookup)
	GetLogStarts(groups []ids.Group, done func(map[ids.Group]int64))
	Execute(command controller.Command, timeout time.Duration, done func(error))
}

// Coordinator serves the consumer groups of the offsets partitions that its node leads. It is safe for concurrent use.
type Coordinator struct {
	writeOrder writeOrder

	node   Node
	logger *slog.Logger
	// creation admits one attempt at a time to create the offsets topic.
	creation chan struct{}
	outage   atomic.Pointer[outage]

	mutex        sync.Mutex
	partitions   map[ids.Group]*offsetsPartition
	closedWrites map[ids.Group]termWrites // of each log group's last closed offsets partition
	isClosed     bool
}

// New returns a coordinator, whose Run the caller must start.
func New(n Node, logger *slog.Logger) *Coordinator {
	c := &Coordinator{
		node: n, logger: logger, creation: make(chan struct{}, 1),
		partitions: map[ids.Group]*offsetsPartition{}, closedWrites: map[ids.Group]termWrites{},
	}
	c.outage.Store(&outage{observationStartTime: n.GetLatestClusterTime()})
	return c
}

// Run follows leadership and expires sessions and offsets until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			c.observeOutage()
			for _, p := range c.listLedPartitions() {
				p.expireGroups(time.Now())
			}
		case <-ctx.Done():
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.isClosed = true
			for _, p := range c.partitions {
				p.close()
			}
			return
		}
	}
}

func (c *Coordinator) listLedPartitions() []*offsetsPartition {
	var partitions []*offsetsPartition
	if topic := c.node.GetCatalog().Topics[controller.OffsetsTopic]; topic != nil {
		for _, logGroup := range topic.Groups {
			if p := c.ensurePartition(logGroup); p != nil {
				partitions = append(partitions, p)
			}
		}
	}
	return partitions
}

// ensurePartition returns the offsets partition of the current term, which may be loading, or nil if another node leads.
func (c *Coordinator) ensurePartition(logGroup ids.Group) *offsetsPartition {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view := c.node.GetGroupView(logGroup)
	isLeader := view.Leader == c.node.GetID() && !c.isClosed
	if p := c.partitions[logGroup]; p != nil {
		if isLeader && p.term == view.Term && p.ctx.Err() == nil {
			return p
		}
		p.close()
		c.closedWrites[logGroup] = p.termWrites
		delete(c.partitions, logGroup)
	}
	if !isLeader {
		return nil
	}
	writes, exists := c.closedWrites[logGroup]
	if !exists || writes.term != view.Term {
		writes = newTermWrites(view.Term)
	}
	p := newPartition(c.node, c.logger, logGroup, writes)
	c.partitions[logGroup] = p
	go p.load()
	return p
}

func chooseLogGroup(topic *controller.Topic, groupID string) ids.Group {
	hash := fnv.New32a() // decides where offsets are stored, so it cannot change
	hash.Write([]byte(groupID))
	return topic.Groups[hash.Sum32()%uint32(len(topic.Groups))]
}

func isValidGroupID(groupID string) bool { return groupID != "" && len(groupID) <= maxNameBytes }

// lockPartition returns the loaded offsets partition of a consumer group with its mutex held, or an error code.
func (c *Coordinator) lockPartition(ctx context.Context, groupID string) (*offsetsPartition, int16) {
	if !isValidGroupID(groupID) {
		return nil, kerr.InvalidGroupID.Code
	}
	topic := c.node.GetCatalog().Topics[controller.OffsetsTopic]
	if topic == nil {
		return nil, kerr.NotCoordinator.Code
	}
	p := c.ensurePartition(chooseLogGroup(topic, groupID))
	if p == nil {
		return nil, kerr.NotCoordinator.Code
	}
	return p, p.lockWhenLoaded(ctx)
}

// FindNode returns the node that coordinates a consumer group, or ids.NoNode if none does by the end of a
// short wait. The first call in a cluster creates the offsets topic.
func (c *Coordinator) FindNode(ctx context.Context, groupID string) ids.Node {
	for {
		_, changed := c.node.WatchTopology()
		topic := c.node.GetCatalog().Topics[controller.OffsetsTopic]
		if topic == nil {
			if err := c.createOffsetsTopic(ctx); err != nil {
				return ids.NoNode
			}
		} else if leader := c.node.GetGroupView(chooseLogGroup(topic, groupID)).Leader; leader != ids.NoNode {
			return leader
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ids.NoNode
		}
	}
}

func (c *Coordinator) createOffsetsTopic(ctx context.Context) error {
	select {
	case c.creation <- struct{}{}:
		defer func() { <-c.creation }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.node.GetCatalog().Topics[controller.OffsetsTopic] != nil {
		return nil
	}
	command := controller.Command{CreateTopic: &controller.CreateTopic{
		Name:         controller.OffsetsTopic,
		GroupCount:   offsetsPartitionCount,
		ReplicaCount: -1,
		Config:       map[string]string{controller.CleanupPolicySetting: "compact", controller.CompactionRetainBytesSetting: offsetsRetainBytes},
		IsInternal:   true,
	}}
	err, waitErr := node.Await(ctx, func(done func(error)) { c.node.Execute(command, requestTimeout, done) })
	if refusal, isRefusal := errors.AsType[*controller.Error](err); isRefusal {
		if refusal.Code == controller.CodeExists {
			return nil
		}
		c.logger.Warn("cannot create the topic for consumer groups", "topic", controller.OffsetsTopic, "error", err)
	}
	return errors.Join(err, waitErr)
}

// VisitCommittedOffsets visits the offsets that this node holds in memory, without confirming its terms.
func (c *Coordinator) VisitCommittedOffsets(visit func(groupID, topic string, partition int32, offset int64)) {
	catalog := c.node.GetCatalog()
	for _, p := range c.listLedPartitions() {
		p.mutex.Lock()
		if p.isLoaded {
			for _, groupID := range slices.Sorted(maps.Keys(p.groups)) {
				for key, offset := range p.groups[groupID].offsets.iterateOffsets() {
					if !offset.isFallback() && !offset.isOrphaned(catalog) {
						visit(groupID, key.topic, key.partition, offset.offset)
					}
				}
			}
		}
		p.mutex.Unlock()
	}
}
