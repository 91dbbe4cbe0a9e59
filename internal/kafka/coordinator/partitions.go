package coordinator

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// confirmPartitions checks that this node has not missed a deletion or creation of the partitions in keys. Topics with
// a leader are confirmed even while the metadata group is down. The caller does not hold the mutex.
func (p *offsetsPartition) confirmPartitions(ctx context.Context, keys []topicPartition) (confirmation node.TopicConfirmation) {
	catalog, topics, hasUnknownPartition := p.node.GetCatalog(), map[string]*controller.Topic{}, false
	for _, key := range keys {
		if findLogGroup(catalog, key) == 0 {
			hasUnknownPartition = true
		} else {
			topics[key.topic] = catalog.Topics[key.topic]
		}
	}
	confirmTopics := func(topics []*controller.Topic) {
		// An urgent check waits only for its topics. After an error, the result confirms nothing.
		confirmation, _ = node.Await(ctx, func(done func(node.TopicConfirmation)) { p.node.ConfirmTopics(topics, len(topics) > 0, done) })
	}
	if hasUnknownPartition {
		confirmTopics(nil)
	}
	if len(topics) > 0 && !confirmation.IsCatalogConfirmed {
		confirmTopics(slices.Collect(maps.Values(topics)))
		// Clients commit and fetch all their topics together, so an offline one would stop the others.
		confirmedIDs := map[[16]byte]bool{}
		areNamesConfirmed := sync.OnceValue(func() bool {
			isConfirmed, _ := node.Await(ctx, func(done func(bool)) { p.node.ConfirmTopicNames(p.logGroup, done) })
			return isConfirmed
		})
		for _, topic := range topics {
			confirmedIDs[topic.ID] = confirmation.ConfirmedIDs[topic.ID] || node.IsTopicUnconfirmable(p.node, topic) && areNamesConfirmed()
		}
		confirmation.ConfirmedIDs = confirmedIDs
	}
	return confirmation
}

// resolvePartition returns the log group of key, or an error code. catalog was read after confirmation.
func resolvePartition(catalog *controller.Catalog, confirmation node.TopicConfirmation, key topicPartition) (ids.Group, int16) {
	switch logGroup := findLogGroup(catalog, key); {
	case logGroup != 0 && confirmation.IsConfirmed(catalog.Topics[key.topic]):
		return logGroup, 0
	case confirmation.IsCatalogConfirmed:
		return 0, kerr.UnknownTopicOrPartition.Code
	}
	return 0, kerr.CoordinatorLoadInProgress.Code
}
