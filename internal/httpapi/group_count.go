package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/replica"
)

// maxCachedPreviousAppends holds a whole fleet, at about 200 bytes each.
const maxCachedPreviousAppends = 1 << 16

// previousAppendCache holds each producer's last append in a partition from before a group count, or nil. That
// append is final until the metadata group is recovered, so a producer that is past it needs that partition no more.
type previousAppendCache struct {
	mutex   sync.RWMutex
	entries map[previousAppendKey]*replica.NamedProducer
}

type previousAppendKey struct {
	group      ids.Group
	lastGroup  ids.Group // of the topic; unlike the count, it differs if a forgotten growth is repeated
	generation uint64    // of the metadata group; a recovery can also restore a forgotten growth
	owner      uint64
	name       string
}

func (c *previousAppendCache) isKnownToBeNew(key previousAppendKey, next *replica.NamedProducer) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	last, isCached := c.entries[key]
	return isCached && next.IsAfter(last)
}

func (c *previousAppendCache) addEntry(key previousAppendKey, last *replica.NamedProducer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		c.entries = map[previousAppendKey]*replica.NamedProducer{}
	}
	if len(c.entries) >= maxCachedPreviousAppends {
		for evicted := range c.entries { // Map order makes this a random eviction.
			delete(c.entries, evicted)
			break
		}
	}
	c.entries[key] = last
}

// routedOperation is an append or a producer lookup, whose partition may depend on the topic's group count.
type routedOperation struct {
	topic    *controller.Topic
	index    int64 // of the named partition, or noPartition
	records  []batch.Record
	producer *replica.NamedProducer // may be nil
	owner    uint64
	deadline time.Time
	memory   *exchange
}

// listPreviousPartitions returns the partitions, other than current, that a named producer's keys selected
// under the topic's previous group counts, newest first.
func (o *routedOperation) listPreviousPartitions(current partition) (previous []partition) {
	if o.producer == nil || o.producer.GroupCount == 0 {
		return nil
	}
	for _, groupCount := range slices.Backward(o.topic.PreviousGroupCounts) {
		index, failure := mapKeys(o.records, groupCount)
		if candidate := (partition{o.topic, index}); failure == nil && candidate != current && !slices.Contains(previous, candidate) {
			previous = append(previous, candidate)
		}
	}
	return previous
}

// findLastMappedGroupCount returns the topic's highest group count with which the keys select target, or 0.
func (o *routedOperation) findLastMappedGroupCount(target partition) int {
	for _, groupCount := range slices.Backward(append(slices.Clone(o.topic.PreviousGroupCounts), len(o.topic.Groups))) {
		if index, failure := mapKeys(o.records, groupCount); failure == nil && index == target.index {
			return groupCount
		}
	}
	return 0
}

// getMappingGroupCount returns the group count with which the keys select the partition, or 0 if no key does.
func (o *routedOperation) getMappingGroupCount() int {
	if o.index == noPartition && slices.ContainsFunc(o.records, func(record batch.Record) bool { return record.Key != nil }) {
		return len(o.topic.Groups)
	}
	return 0
}

// runWithCurrentGroupCount repeats run with this node's next catalog while a leader knows of more groups.
func (s *Server) runWithCurrentGroupCount(ctx context.Context, o *routedOperation, run func() *apiError) *apiError {
	for mayBeWritten, isFirstAttempt := false, true; ; isFirstAttempt = false {
		if groupCount := o.getMappingGroupCount(); o.producer != nil && groupCount != 0 {
			o.producer = new(*o.producer) // The node may still hold the previous one.
			o.producer.GroupCount = groupCount
		}
		failure := run()
		if failure == nil {
			return nil
		}
		mayBeWritten = mayBeWritten || failure.isOutcomeUnknown
		if failure.kind == errStaleGroupCount && isFirstAttempt {
			// This only hastens the next catalog, which peers also provide without a metadata leader.
			s.node.ConfirmTopics(nil, false, func(node.TopicConfirmation) {})
		}
		if failure.kind != errStaleGroupCount || time.Until(o.deadline) <= maxRetryDelay || !s.sleep(ctx, maxRetryDelay) {
			failure.isOutcomeUnknown = mayBeWritten
			return failure
		}
		if topic := s.node.GetCatalog().GetTopicByID(o.topic.ID); topic != nil {
			o.topic = topic
		}
	}
}

func (s *Server) runGroupRequest(ctx context.Context, o *routedOperation, request groupRequest, target partition) (groupResponse, *apiError) {
	request.owner, request.producer = o.owner, o.producer
	if o.producer == nil {
		request.groupCount = o.getMappingGroupCount()
	}
	if request.kind == previousAppendKind {
		request.offset = int64(o.findLastMappedGroupCount(target))
	}
	return s.runDispatch(ctx, &dispatch{
		request: request, target: target, timeout: max(time.Until(o.deadline), time.Millisecond), memory: o.memory,
	})
}

// mayUseCachedBound is false on a node that may have missed a recovery, except that a previous partition without a
// leader does not stop a current one that has one. The current one's leader then notices a recovery.
func (s *Server) mayUseCachedBound(previous, current partition) bool {
	hasLeader := func(p partition) bool {
		return p.topic != nil && s.node.GetGroupView(p.getGroup()).Leader != ids.NoNode
	}
	status := s.node.GetCatalogStatus()
	return !status.MayPrecedeRecovery && (!status.MayHaveMissedChanges || hasLeader(current) && !hasLeader(previous))
}

// findPreviousAttempt returns the answer to an append that a previous partition of its keys holds, or nil if
// none does or ever will. See replica/group_count.go.
func (s *Server) findPreviousAttempt(ctx context.Context, o *routedOperation, current partition) (*appendResponse, *apiError) {
	var refusal *apiError
	partitions := o.listPreviousPartitions(current)
	// A key can return to a previous partition. That one also has to commit the group count before it takes
	// the append, which would otherwise count as one by the previous mapping.
	if o.producer != nil && o.producer.GroupCount != 0 && current.topic != nil &&
		slices.ContainsFunc(o.topic.PreviousGroupCounts, func(groupCount int) bool { return current.index < groupCount }) {
		partitions = append(partitions, current)
	}
	if len(partitions) == 0 {
		if o.producer != nil && o.producer.BoundGeneration != nil { // of an attempt with a forgotten growth
			o.producer.BoundGeneration = nil
		}
		return nil, nil
	}
	// An attempt is repeated only after a refusal, which the cache may have caused.
	generation, mayUseCache := s.node.GetCatalogGeneration(), o.producer.BoundGeneration == nil
	o.producer.BoundGeneration = &generation // even an uncached bound can expire while the append waits for its leader
	for _, previous := range partitions {
		key := previousAppendKey{previous.getGroup(), o.topic.Groups[len(o.topic.Groups)-1], generation, o.owner, o.producer.Name}
		if mayUseCache && s.mayUseCachedBound(previous, current) && s.previousAppends.isKnownToBeNew(key, o.producer) {
			continue
		}
		response, failure := s.runGroupRequest(ctx, o, groupRequest{kind: previousAppendKind}, previous)
		switch {
		case failure == nil && response.isDuplicate:
			return &appendResponse{previous.index, response.offset, len(o.records), true}, nil
		case failure == nil:
			s.previousAppends.addEntry(key, response.producer)
		case failure.kind == errSequenceTooOld: // An older partition may still know the append.
			refusal = failure
		default:
			return nil, failure
		}
	}
	return nil, refusal
}
