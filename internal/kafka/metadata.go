package kafka

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

var (
	errCatalogBehind    = errors.New("this node's catalog is missing, or behind the metadata group")
	errTopicUnconfirmed = refuse(kerr.LeaderNotAvailable, "no leader has confirmed that the topic still exists")
)

type metadataTopic struct {
	name        *string
	requestedID [16]byte
	topic       *controller.Topic // nil with an error
	err         error
}

func (c *call) handleMetadata(request *kmsg.MetadataRequest) error {
	c.createMissingTopics(request)
	err := c.writeMetadata(request) // returns before a refusal, which must not hold metadataWindow while it reads
	if errors.Is(err, errCatalogBehind) {
		c.refuseMetadata(closeCatalogBehind)
	} else if errors.Is(err, errIsolatedFromTopics) {
		c.refuseMetadata(closeIsolated)
	}
	return err
}

func (c *call) writeMetadata(request *kmsg.MetadataRequest) error {
	if !c.hasProduced {
		c.confirmLeaders(c.ctx, request)
		c.waitForElections(c.ctx, request)
	} else if c.hasTrait(backsOffAfterRedirect) {
		c.waitForFailover(request)
	}
	confirmation := c.confirmTopics(request)
	// A producing connection is exempt: its appends would wait behind the response.
	if !c.hasProduced {
		confirmation = c.confirmOfflineTopics(request, confirmation)
		size := c.estimateMetadataBytes(request)
		if err := c.server.metadataWindow.Acquire(c.ctx, size); err != nil {
			return err
		}
		defer c.releaseAfterTransmission(size, maxTransmissionPollCount)
	}
	catalog, isCatalogConfirmed := node.GetCatalogAfter(confirmation, c.server.node)
	t := c.server.getTopology()
	topics, hasUnconfirmed := c.selectMetadataTopics(t, request), false
	for index, topic := range topics {
		if absence, isAbsent := errors.AsType[*localAbsence](topic.err); isAbsent {
			if topics[index].err = errTopicUnconfirmed; isCatalogConfirmed {
				if err := absence.resolve(catalog); !errors.Is(err, errCatalogLoading) {
					topics[index].err = err
				}
			}
		}
		if topic.topic != nil && !confirmation.IsConfirmed(topic.topic) {
			topics[index].topic, topics[index].err = nil, errTopicUnconfirmed
		}
		hasUnconfirmed = hasUnconfirmed || errors.Is(topics[index].err, errTopicUnconfirmed)
	}
	stopsClient := hasUnconfirmed && c.isStoppedByUnconfirmedTopic(t, request, topics)
	if len(t.brokers) == 0 || (confirmation.IsCatalogBehind || stopsClient) && !c.hasProduced {
		return errCatalogBehind
	}
	if c.isIsolatedFromTopics(t, request) {
		return errIsolatedFromTopics
	}
	if hasUnconfirmed {
		c.scheduleMetadataRefresh()
	}
	e := c.output
	if c.version >= 3 {
		e.writeInt32(0) // throttle time
	}
	c.writeBrokers(e, c.listMetadataBrokers(t), c.version >= 1)
	if c.version >= 2 {
		e.writeString(c.server.getClusterID())
	}
	if c.version >= 1 {
		e.writeInt32(int32(c.server.getControllerID(t)))
	}
	e.writeLength(len(topics))
	for _, topic := range topics {
		c.writeMetadataTopic(t, topic, request.IncludeTopicAuthorizedOperations)
	}
	if c.version >= 8 && c.version <= 10 {
		e.writeInt32(c.getClusterOperations(request.IncludeClusterAuthorizedOperations))
	}
	if c.version >= 13 {
		e.writeInt16(0) // error code
	}
	e.writeNoTags()
	return nil
}

// refuseMetadata ends the connection, because the protocol has no error that makes a client ask another node.
func (c *connection) refuseMetadata(reason string) {
	c.countAbort(reason)
	c.drainRequests()
}

// drainRequests ends the connection after an unanswered request. It first admits the Produce requests with acks=0,
// which a reset would discard uncounted. The client repeats the others.
func (c *connection) drainRequests() {
	var frame []byte
	if !c.socket.expectsNoResponse.Swap(true) {
		c.socket.expireReadDeadline() // only the input that has arrived is searched for a first request with acks=0
		if frame, _ = c.readNextProduce(); !hasAcksZero(frame) {
			c.appendMemory.Release()
			c.socket.resetOnClose()
			c.socket.Close()
			return
		}
		c.restoreReadDeadline()
	}
	c.socket.CloseWrite()
	ctx, cancel := context.WithTimeout(c.server.ctx, dropGracePeriod)
	defer cancel()
	defer context.AfterFunc(ctx, c.stopReading)()
	for {
		if hasAcksZero(frame) && c.admitProduce(frame, c.appendMemory.Detach()) != nil {
			return
		}
		c.appendMemory.Release()
		var err error
		if frame, err = c.readNextProduce(); err != nil && !errors.Is(err, errResponseNotSent) {
			return
		}
	}
}

// readNextProduce skips to the next Produce request, which appendMemory then holds.
func (c *connection) readNextProduce() ([]byte, error) {
	for {
		c.requestMemory.Release() // of the previous request, which gets no response
		c.waitForBacklog()
		frame, _, err := c.readFrame()
		if err != nil {
			return nil, err
		}
		if getKey(frame) == kmsg.Produce {
			return frame, nil
		}
	}
}

// getControllerID names the metadata leader, although every node serves administrative requests. A client that gets
// the same answer from all nodes sends its changes over one connection, where they do not make each other outdated.
func (s *Server) getControllerID(t *topology) ids.Node {
	for _, id := range []ids.Node{s.node.GetGroupView(ids.MetadataGroup).Leader, s.node.GetID()} {
		if _, isListed := t.findBroker(id); isListed {
			return id
		}
	}
	return ids.NoNode
}

// confirmTopics precedes every response, because franz-go keeps the first topic ID that it gets, and this node may
// have missed the topic's deletion and re-creation. A producing connection's appends wait meanwhile.
func (c *call) confirmTopics(request *kmsg.MetadataRequest) node.TopicConfirmation {
	confirm := func(topics []*controller.Topic) node.TopicConfirmation {
		confirmation, _ := node.Await(c.ctx, func(done func(node.TopicConfirmation)) {
			// An urgent check waits only for its topics, so it cannot show that a requested one is unknown.
			c.server.node.ConfirmTopics(topics, c.hasProduced && (len(topics) > 0 || len(request.Topics) == 0), done)
		})
		return confirmation
	}
	topics := c.listRequestedTopics(c.server.getTopology(), request)
	// Only the metadata leader can tell that a list of topics is complete, or that a topic does not exist.
	if (!c.hasProduced || len(request.Topics) > 0) && len(topics) > 0 && len(topics) != len(request.Topics) && c.server.hasMetadataLeader() {
		if confirmation := confirm(nil); confirmation.IsCatalogConfirmed || confirmation.IsCatalogBehind {
			return confirmation
		}
	}
	return confirm(topics)
}

func (s *Server) hasMetadataLeader() bool {
	return s.node.GetGroupView(ids.MetadataGroup).Leader != ids.NoNode
}

// waitForElections delays a response that would name a dead leader, or none, just after a node failed: some
// clients wait for seconds before they ask again.
func (c *call) waitForElections(ctx context.Context, request *kmsg.MetadataRequest) {
	const maxElectionTime = time.Second
	t := c.server.getTopology()
	deadline := t.failureTime.Add(maxElectionTime)
	if time.Now().After(deadline) {
		return
	}
	var groups []ids.Group
	for _, topic := range c.listRequestedTopics(t, request) {
		groups = append(groups, topic.Groups...)
	}
	waitForLeaders(ctx, c.server.node, groups, deadline)
}

// listRequestedTopics omits the topics that would get an error.
func (c *call) listRequestedTopics(t *topology, request *kmsg.MetadataRequest) (topics []*controller.Topic) {
	for _, selected := range c.selectMetadataTopics(t, request) {
		if selected.topic != nil {
			topics = append(topics, selected.topic)
		}
	}
	return topics
}

func (c *call) selectMetadataTopics(t *topology, request *kmsg.MetadataRequest) []metadataTopic {
	var topics []metadataTopic
	if request.Topics == nil || (c.version == 0 && len(request.Topics) == 0) {
		for _, name := range slices.Sorted(maps.Keys(t.catalog.Topics)) {
			if topic := t.catalog.Topics[name]; c.principal.CanDescribe(name) {
				topics = append(topics, metadataTopic{name: &topic.Name, topic: topic})
			}
		}
		return topics
	}
	isListed := map[*controller.Topic]bool{} // a repeated name must not multiply the response
	for _, requested := range request.Topics {
		result := metadataTopic{name: requested.Topic, requestedID: requested.TopicID}
		var topic *controller.Topic
		if requested.TopicID != [16]byte{} || requested.Topic == nil {
			result.name = nil // Java sends "" beside the ID, and would cache that as the topic's name
			if topic = t.catalog.GetTopicByID(requested.TopicID); topic == nil {
				result.err = &localAbsence{id: &requested.TopicID}
			} else {
				result.err = c.checkDescribeRight(topic.Name)
			}
		} else if result.err = c.checkDescribeRight(*requested.Topic); result.err == nil {
			if topic = t.catalog.Topics[*requested.Topic]; topic == nil || topic.IsHidden() {
				result.err = newMissingTopic(*requested.Topic)
				if invalid := controller.ValidateTopicName(*requested.Topic); invalid != nil {
					result.err = refuse(kerr.InvalidTopicException, invalid.Message)
				}
			}
		}
		switch {
		case result.err == nil && isListed[topic]:
			continue
		case result.err == nil:
			isListed[topic] = true
			result.name, result.topic = &topic.Name, topic
		case !c.server.node.GetCatalogStatus().IsCurrent || errors.Is(result.err, errRightsUnconfirmed):
			result.err = errTopicUnconfirmed
		}
		topics = append(topics, result)
	}
	return topics
}

func (c *call) writeMetadataTopic(t *topology, topic metadataTopic, includesOperations bool) {
	e := c.output
	e.writeInt16(getReadErrorCode(topic.err))
	if topic.name == nil && c.version < 12 {
		topic.name = new("")
	}
	e.writeNullableString(topic.name)
	if c.version >= 10 && topic.topic != nil {
		e.writeUUID(topic.topic.ID)
	} else if c.version >= 10 {
		e.writeUUID(topic.requestedID)
	}
	if c.version >= 1 {
		e.writeBool(topic.topic != nil && controller.IsInternalTopic(topic.topic.Name))
	}
	if topic.topic == nil {
		e.writeLength(0)
	} else {
		e.writeShared(c.getEncodedPartitions(t, topic.topic))
	}
	if c.version >= 8 {
		var operations int32 = operationsNotRequested
		if includesOperations && topic.topic != nil {
			operations = c.getTopicOperations(topic.topic.Name)
		}
		e.writeInt32(operations)
	}
	e.writeNoTags()
}
