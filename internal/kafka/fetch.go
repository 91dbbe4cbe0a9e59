package kafka

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const (
	// A fetch reads at most a quarter of the free memory for responses, within these bounds. Responses therefore
	// shrink before any fetch waits, and the smallest ones fit the budget's small pool.
	minFetchLimitBytes = 32 << 10
	maxFetchLimitBytes = 16 << 20

	// fetchPartitionBytes is the size of a partition in a response, without its records.
	fetchPartitionBytes = 42
	// fetchTopicBytes is typical for a topic in a response, without its partitions.
	fetchTopicBytes = 64

	// readCommitted is the isolation level of a Fetch or ListOffsets that must not see open or aborted transactions.
	readCommitted = 1

	maxFetchWait = 30 * time.Second
	// maxCompactedEndWait replaces it where the response would be a batch without records. kafka-go returns to offset 1
	// if that arrives before its own wait ends.
	maxCompactedEndWait = 10 * time.Minute
)

// fetchPartition is one requested partition: an error, or an index into the read's groups.
type fetchPartition struct {
	err              error
	readIndex        int
	preferredReplica ids.Node
}

// fetchPlan is the per-partition state of one fetch. It is recycled, because a tailing consumer lists all its
// partitions hundreds of times a second.
type fetchPlan struct {
	partitions  []fetchPartition
	read        node.ReadRequest
	isRequested map[ids.Group]bool
}

var fetchPlans = sync.Pool{New: func() any { return &fetchPlan{isRequested: map[ids.Group]bool{}} }}

// release requires that the node has completed the read.
func (p *fetchPlan) release() {
	const maxPooledPartitionCount = 1024
	if len(p.partitions) <= maxPooledPartitionCount {
		clear(p.read.Groups)
		clear(p.isRequested)
		p.partitions, p.read = p.partitions[:0], node.ReadRequest{Groups: p.read.Groups[:0]}
		fetchPlans.Put(p)
	}
}

// listLaggingPreferences returns the preferred replicas that would send the client back. The announced in-step set
// drops a follower seconds after it has begun to refuse reads.
func (p *fetchPlan) listLaggingPreferences(groups []node.GroupRead) (nodes []ids.Node) {
	for _, partition := range p.partitions {
		if id := partition.preferredReplica; partition.err == nil && len(groups) > 0 &&
			slices.Contains(groups[partition.readIndex].LaggingNodes, id) && !slices.Contains(nodes, id) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

var errRepeatedPartition = refuse(kerr.InvalidRequest, "the request lists the partition twice")

// handleFetch may run on the loop.
func (c *call) handleFetch(request *kmsg.FetchRequest) error {
	c.suspendDeadline()
	if code := c.applyFetchSession(request); code != 0 {
		c.output.writeMessage(&kmsg.FetchResponse{ErrorCode: code}, c.version)
		return nil
	}
	c.limitFetch(request)
	catalog, plan := c.server.node.GetCatalog(), c.planFetch(request, nil)
	deadline := time.Now().Add(plan.read.MaxWait)
	groups, copiedBytes, err := c.readWithinBudget(&plan.read)
	for err == nil && c.ctx.Err() == nil && c.fetchSession.extendRead(request, plan, deadline) {
		c.responseMemory.Release()
		plan.release()
		plan = c.planFetch(request, nil)
		plan.read.MaxWait = min(plan.read.MaxWait, max(0, time.Until(deadline)))
		groups, copiedBytes, err = c.readWithinBudget(&plan.read)
	}
	if laggingNodes := plan.listLaggingPreferences(groups); len(laggingNodes) > 0 {
		c.responseMemory.Release()
		plan = c.planFetch(request, laggingNodes)
		groups, copiedBytes, err = c.readWithinBudget(&plan.read)
	}
	if err == nil && c.server.node.GetCatalog() != catalog {
		err = c.recheckFetchRights(request, plan.partitions)
	}
	if err != nil {
		return err
	}
	c.hasPreferredReplica = request.Rack != "" && slices.ContainsFunc(plan.partitions, func(partition fetchPartition) bool {
		return partition.err == nil && partition.preferredReplica != ids.NoNode
	})
	c.waitForSuccessors(groups)
	c.delayReturnToLeader(request, groups)
	throttleMillis := c.chargeFetch(groups)
	listed := c.fetchSession.omitUnchanged(request, plan.partitions, groups)
	copiedBytes += len(listed)*fetchPartitionBytes + len(request.Topics)*fetchTopicBytes
	if copiedBytes > maxLoopResponseBytes {
		c.socket.LeaveLoop()
	}
	c.output.borrowBuffer(copiedBytes)
	c.encodeFetch(request, listed, groups, throttleMillis)
	c.output.retainedBytes = c.output.sharedBytes
	if c.ctx.Err() == nil { // otherwise awaitRead may have left the read with the node
		plan.release()
	}
	return nil
}

// readWithinBudget returns the results of read once responseMemory covers them, and how many of their bytes the
// encoder will copy. A long poll reserves nothing. Records that do not fit are dropped, and read again after a wait.
func (c *call) readWithinBudget(read *node.ReadRequest) ([]node.GroupRead, int, error) {
	reservation := &c.responseMemory
	c.afterWrite = func() error {
		reservation.Release()
		return nil
	}
	freeBytes := c.server.config.Memory.Responses.GetUsage().FreeLargeBytes
	read.MaxBytes = min(read.MaxBytes, max(freeBytes/4, minFetchLimitBytes))
	read.MinBytes = min(read.MinBytes, read.MaxBytes)
	read.Memory = reservation
	for {
		groups := c.awaitRead(read)
		copiedBytes, sharedBytes := countEncodedBytes(groups)
		if copiedBytes+sharedBytes == 0 {
			if c.ctx.Err() != nil || !read.IsMemoryRefused {
				return groups, 0, nil
			}
		} else if reservation.TryGrow(copiedBytes + sharedBytes) {
			return groups, copiedBytes, nil
		}
		for index := range groups {
			groups[index].Chunks = nil
		}
		reservedBytes, err := reservation.RetryRefused()
		if err != nil {
			reservation.Release()
			return nil, 0, err
		}
		read.MaxWait, read.MaxBytes = 0, min(read.MaxBytes, reservedBytes) // the log may have grown meanwhile
	}
}

func (c *call) planFetch(request *kmsg.FetchRequest, laggingNodes []ids.Node) *fetchPlan {
	plan := fetchPlans.Get().(*fetchPlan)
	read := &plan.read
	*read = node.ReadRequest{
		Groups:          read.Groups,
		Consistency:     node.Linearizable,
		MinBytes:        max(0, int(request.MinBytes)),
		MaxBytes:        min(max(1, int(request.MaxBytes)), maxFetchLimitBytes),
		MaxWait:         clampTimeout(request.MaxWaitMillis, 0, maxFetchWait),
		IsCommittedOnly: request.IsolationLevel == readCommitted,
		// KafkaJS and kafka-go do not advance past a batch without records, and would repeat the fetch at once.
		WaitAtCompactedEnd: true,
	}
	read.CompactedEndExtension = clampTimeout(request.MaxWaitMillis, 0, maxCompactedEndWait) - read.MaxWait
	if c.hasRequestMemory {
		read.ShouldEndWait = c.requestMemory.HasWaiters
	}
	// A client that names no rack expects the leader, whose reads reflect every acknowledged append.
	if request.Rack != "" {
		read.Consistency = node.LeaderOrFollower
	}
	preferredRack := c.getPreferredRack(request)
	for _, requestedTopic := range request.Topics {
		topic, topicErr := c.findFetchTopic(&requestedTopic)
		for _, requested := range requestedTopic.Partitions {
			group, err := c.resolveGroup(topic, topicErr, requested.Partition)
			if err == nil && plan.isRequested[group] {
				err = errRepeatedPartition
			}
			if err != nil {
				plan.partitions = append(plan.partitions, fetchPartition{err: err})
				read.MaxWait = 0
				continue
			}
			plan.isRequested[group] = true
			groupRead := node.GroupRead{
				Group:    group,
				Offset:   requested.FetchOffset,
				MaxBytes: max(1, int(requested.PartitionMaxBytes)),
				Term:     c.getFetchTerm(group, requested.CurrentLeaderEpoch),
			}
			preferredReplica := c.server.choosePreferredReplica(group, preferredRack, laggingNodes)
			if preferredReplica != ids.NoNode {
				// The leader still checks the offset, because a follower may not call it out of range.
				groupRead.MaxBytes, read.MaxWait = 1, 0
			}
			plan.partitions = append(plan.partitions, fetchPartition{readIndex: len(read.Groups), preferredReplica: preferredReplica})
			read.Groups = append(read.Groups, groupRead)
		}
	}
	c.fetchSession.requestWatches(plan)
	return plan
}

func (c *call) findFetchTopic(requested *kmsg.FetchRequestTopic) (*controller.Topic, error) {
	if c.version < 13 {
		return c.findTopic(auth.Consume, requested.Topic)
	}
	name, err := c.server.getTopicName(requested.TopicID)
	if err != nil {
		return nil, err
	}
	topic, err := c.findTopic(auth.Consume, name)
	if err == nil && topic.ID != requested.TopicID {
		return nil, errCatalogLoading // recreated between the two lookups
	}
	return topic, err
}

func getRequestedTerm(leaderEpoch int32) int64 {
	if leaderEpoch < 0 {
		return node.NoTerm
	}
	return int64(leaderEpoch)
}

// acceptsPreferredReplica guards every source of a preferred replica, be it a follower or the leader. KafkaJS keeps one
// that has failed and left its Metadata, and then fetches from no node for 5 minutes.
func (c *call) acceptsPreferredReplica() bool {
	return c.hasTrait(leavesFailedPreferredReplica)
}

// getPreferredRack returns the rack to which this fetch may be sent, or "". A client's last Metadata lacks a follower
// that has failed or has just returned. kafka-python and aiokafka then return to the leader, so it serves each fetch
// that follows a preference.
func (c *call) getPreferredRack(request *kmsg.FetchRequest) string {
	if c.hasPreferredReplica || !c.acceptsPreferredReplica() {
		return ""
	}
	return request.Rack
}

// choosePreferredReplica returns an in-step follower in rack if this node leads group from another rack.
func (s *Server) choosePreferredReplica(group ids.Group, rack string, laggingNodes []ids.Node) ids.Node {
	if rack == "" {
		return ids.NoNode
	}
	nodes := s.node.GetCatalog().Nodes
	isInRack := func(id ids.Node) bool { return nodes[id] != nil && nodes[id].Rack == rack }
	view := s.node.GetGroupView(group)
	if view.Leader != s.node.GetID() || isInRack(view.Leader) {
		return ids.NoNode
	}
	index := slices.IndexFunc(view.InStep, func(id ids.Node) bool {
		return isInRack(id) && nodes[id].State == controller.NodeActive && s.node.IsNodeAlive(id) && !slices.Contains(laggingNodes, id)
	})
	if index < 0 {
		return ids.NoNode
	}
	return view.InStep[index]
}

// awaitRead returns the results of read, or a retriable error for each group if the server closes first.
func (c *call) awaitRead(read *node.ReadRequest) []node.GroupRead {
	if len(read.Groups) == 0 {
		return nil
	}
	var isDone atomic.Bool
	read.Done = func() {
		isDone.Store(true)
		c.socket.SignalReader()
	}
	defer context.AfterFunc(c.ctx, c.socket.SignalReader)()
	c.server.node.Read(read)
	for !isDone.Load() {
		if c.ctx.Err() != nil {
			refusals := make([]node.GroupRead, len(read.Groups)) // the node still owns read.Groups
			for index := range refusals {
				refusals[index] = node.GroupRead{Group: read.Groups[index].Group, Err: node.ErrNotLeader}
			}
			return refusals
		}
		c.socket.WaitForSignal()
	}
	return read.Groups
}

// countEncodedBytes returns the size of the records that a read has found, by how writeShared treats them.
func countEncodedBytes(groups []node.GroupRead) (copiedBytes, sharedBytes int) {
	for index := range groups {
		for _, chunk := range groups[index].Chunks {
			if len(chunk) < minSharedBytes {
				copiedBytes += len(chunk)
			} else {
				sharedBytes += len(chunk)
			}
		}
	}
	return copiedBytes, sharedBytes
}

func (c *call) encodeFetch(request *kmsg.FetchRequest, partitions []fetchPartition, groups []node.GroupRead, throttleMillis int32) {
	e := c.output
	e.writeInt32(throttleMillis)
	if c.version >= 7 {
		e.writeInt16(0) // error code
		e.writeInt32(c.fetchSession.id)
	}
	var hints leaderHints
	e.writeLength(len(request.Topics))
	for _, topic := range request.Topics {
		if c.version >= 13 {
			e.writeUUID(topic.TopicID)
		} else {
			e.writeString(topic.Topic)
		}
		e.writeLength(len(topic.Partitions))
		for index, requested := range topic.Partitions {
			partition := partitions[index]
			result := &node.GroupRead{Err: partition.err}
			if partition.err == nil {
				result = &groups[partition.readIndex]
			}
			e.writeInt32(requested.Partition)
			c.encodeFetchPartition(request, result, partition.preferredReplica, &hints)
		}
		partitions = partitions[len(topic.Partitions):]
		e.writeNoTags()
	}
	if c.version >= 16 {
		hints.writeEndpointsTag(c.connection, e)
	} else {
		e.writeNoTags()
	}
}

func (c *call) encodeFetchPartition(request *kmsg.FetchRequest, result *node.GroupRead, preferredReplica ids.Node, hints *leaderHints) {
	e := c.output
	code := getReadErrorCode(result.Err)
	if code == 0 && c.takeFetchNotice() {
		code, result = getReadErrorCode(errFailureNotice), &node.GroupRead{}
	}
	logStart, stableEnd, logEnd, chunks := result.Position.LogStart, result.Position.StableEnd, result.Position.LogEnd, result.Chunks
	switch {
	case code != 0:
		logStart, stableEnd, logEnd, chunks, preferredReplica = -1, -1, -1, nil, ids.NoNode
	case preferredReplica != ids.NoNode:
		chunks = nil
	case len(chunks) == 0 && result.NextOffset > result.Offset &&
		(c.hasTrait(acceptsLateEmptyBatch) || int64(request.MaxWaitMillis) <= maxCompactedEndWait.Milliseconds()):
		chunks = [][]byte{c.buildSkippingBatch(result.Offset, result.NextOffset, result.LastTerm)}
	}
	hasAddressHint := c.addPreferredEndpoint(hints, preferredReplica)
	isRedirect := result.Group != 0 && (code == kerr.NotLeaderForPartition.Code || code == kerr.FencedLeaderEpoch.Code)
	if isRedirect {
		c.server.noteRedirect()
		if preferredReplica = c.findLeaderToPrefer(result.Group); preferredReplica != ids.NoNode {
			code = 0
		}
	}
	if leader := c.findLeaderForRackFetch(request, result); leader != ids.NoNode {
		code, preferredReplica = 0, leader
	}
	e.writeInt16(code)
	e.writeInt64(logEnd)    // high watermark
	e.writeInt64(stableEnd) // last stable offset
	if c.version >= 5 {
		e.writeInt64(logStart)
	}
	e.writeLength(0) // aborted transactions: the node has removed their batches
	if c.version >= 11 {
		e.writeInt32(int32(preferredReplica))
	}
	recordBytes := 0
	for _, chunk := range chunks {
		recordBytes += len(chunk)
	}
	e.writeLength(recordBytes)
	for _, chunk := range chunks {
		e.writeShared(chunk)
	}
	if c.version >= 16 && (isRedirect || hasAddressHint || code == 0 && c.takeHintNotice(hints)) {
		hints.writeLeaderTag(c.server, e, 1, result.Group)
	} else {
		e.writeNoTags()
	}
}

// buildSkippingBatch moves a consumer past offsets without a record for it. librdkafka doubles its fetch size after each
// response without a record, and reports MSG_SIZE_TOO_LARGE from 1 GiB on, so it gets a marker that ends no transaction.
// The client keeps the batch's epoch with its position, and needs it to notice a recreated topic.
func (c *connection) buildSkippingBatch(offset, nextOffset int64, lastTerm uint64) batch.Batch {
	epoch := cmp.Or(int32(lastTerm), -1)
	if !c.hasTrait(takesEmptyBatchForLargeRecord) {
		return batch.BuildEmpty(offset, nextOffset, epoch)
	}
	marker := batch.BuildMarker(batch.Marker{ProducerID: -1, ProducerEpoch: -1, IsCommit: true}, -1)
	marker.SetPosition(nextOffset-1, epoch)
	return marker
}
