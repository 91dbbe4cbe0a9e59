package kafka

import (
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// leaderDiscoveryTimeout is how long after a change of the live nodes their leaders may still be unknown.
const leaderDiscoveryTimeout = 3 * time.Second

// confirmOfflineTopics adds the requested topics that no leader can confirm, if no name has passed to a newer topic.
// They are then listed with leaderless partitions. After a topic-level error, most clients would not join their consumer
// group, and so read no other topic. A cut-off minority is excluded, because the others may have added partitions.
func (c *call) confirmOfflineTopics(request *kmsg.MetadataRequest, confirmation node.TopicConfirmation) node.TopicConfirmation {
	s, t := c.server, c.server.getTopology()
	if confirmation.IsCatalogConfirmed || confirmation.IsCatalogBehind || s.hasMetadataLeader() || s.mayBeBehindPartition(t) {
		return confirmation
	}
	offlineIDs := map[[16]byte]bool{}
	for _, topic := range c.listRequestedTopics(t, request) {
		if !confirmation.IsConfirmed(topic) && node.IsTopicUnconfirmable(s.node, topic) {
			offlineIDs[topic.ID] = true
		}
	}
	if len(offlineIDs) > 0 && c.confirmTopicNames(t) {
		maps.Copy(offlineIDs, confirmation.ConfirmedIDs)
		confirmation.ConfirmedIDs = offlineIDs
	}
	return confirmation
}

// confirmTopicNames asks one local group of the offsets topic. It selects one with a leader, whose majority answers.
func (c *call) confirmTopicNames(t *topology) bool {
	n, offsets := c.server.node, t.catalog.Topics[controller.OffsetsTopic]
	if offsets == nil {
		return false
	}
	for _, group := range offsets.Groups {
		if view := n.GetGroupView(group); view.Leader != ids.NoNode && slices.Contains(view.Voters, n.GetID()) {
			isConfirmed, _ := node.Await(c.ctx, func(done func(bool)) { n.ConfirmTopicNames(group, done) })
			return isConfirmed
		}
	}
	return false
}

// isStoppedByUnconfirmedTopic reports whether the client is better served by a reset than by topics, of which one has
// no partitions. Kafka Streams then shuts down whatever the error, and an aiokafka consumer omits it for 5 minutes.
func (c *call) isStoppedByUnconfirmedTopic(t *topology, request *kmsg.MetadataRequest, topics []metadataTopic) bool {
	if c.hasTrait(stopsAtUnconfirmedTopic) {
		// For a pattern it asks for all topics, of which an unrelated one may be offline.
		isPartialList := request.Topics == nil && slices.ContainsFunc(topics, func(topic metadataTopic) bool {
			return topic.topic != nil && !controller.IsInternalTopic(topic.topic.Name)
		})
		return !isPartialList || c.server.mayTopicsBeLedElsewhere(t)
	}
	return c.hasTrait(omitsUnconfirmedTopic) && c.server.mayTopicsBeLedElsewhere(t)
}

func (s *Server) mayTopicsBeLedElsewhere(t *topology) bool {
	return s.mayBeBehindPartition(t) || time.Since(t.brokerChangeTime) < leaderDiscoveryTimeout
}

// mayPartitionHideTopics holds on either side of a partition, and until the node has caught up after it.
func (s *Server) mayPartitionHideTopics() bool {
	return s.node.GetCatalogStatus().MayHaveMissedChanges || s.mayTopicsBeLedElsewhere(s.getTopology())
}

// scheduleMetadataRefresh follows a response with an unconfirmed topic. An aiokafka consumer with its own client ID
// cannot be told from a producer, whose other topics a reset would stop.
func (c *call) scheduleMetadataRefresh() {
	if c.hasTrait(mayOmitUnconfirmedTopic) && !c.hasProduced && c.server.mayPartitionHideTopics() {
		c.needsMetadataRefresh.Store(true)
	}
}

// promptMetadataRefreshes closes the connections of scheduleMetadataRefresh once the partition has ended. aiokafka
// requests Metadata after any lost connection.
func (s *Server) promptMetadataRefreshes() {
	for _, c := range s.listConnections() {
		if c.needsMetadataRefresh.Load() && !s.mayPartitionHideTopics() && c.needsMetadataRefresh.Swap(false) {
			s.metrics.countClose(closeIsolated)
			c.stopReading()
		}
	}
}
