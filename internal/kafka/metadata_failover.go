package kafka

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const (
	// maxFailoverWait bounds how long a producing connection's appends wait behind its Metadata request.
	maxFailoverWait = 400 * time.Millisecond
	// lostBrokerPeriod covers the refreshes that follow the loss of a connection.
	lostBrokerPeriod = 3 * time.Second
)

// waitForFailover delays Metadata on a producing connection until it can name the successors of a killed node. A
// response that names that node costs librdkafka up to 1 s, and sarama one of its three retries.
func (c *call) waitForFailover(request *kmsg.MetadataRequest) {
	ctx, cancel := context.WithTimeout(c.ctx, maxFailoverWait)
	defer cancel()
	c.confirmLeaders(ctx, request)
	c.waitForElections(ctx, request)
}

// confirmLeaders probes the leaders that the response would name. The client may have seen one of them exit before
// this node has, and franz-go does not ask again for 5 s.
func (c *call) confirmLeaders(ctx context.Context, request *kmsg.MetadataRequest) {
	var leaders []ids.Node
	t := c.server.getTopology()
	for _, topic := range c.listRequestedTopics(t, request) {
		leaders = append(leaders, c.server.getCachedTopic(t, topic).getLeaders()...)
	}
	slices.Sort(leaders)
	if leaders = slices.Compact(leaders); len(leaders) > 0 {
		// The response is also valid after an error.
		_, _ = node.Await(ctx, func(done func(error)) { c.server.node.ConfirmLiveness(leaders, done) })
	}
}

func (t *topology) recordLostBrokers(previous *topology) {
	if t.failureTime = previous.failureTime; len(t.brokers) < len(previous.brokers) {
		t.failureTime = time.Now()
	}
	for _, candidates := range [][]broker{previous.brokers, previous.getLostBrokers()} {
		for _, b := range candidates {
			if _, isListed := t.findBroker(b.id); !isListed {
				t.lostBrokers = append(t.lostBrokers, b)
			}
		}
	}
}

func (t *topology) getLostBrokers() []broker {
	if time.Since(t.failureTime) > lostBrokerPeriod {
		return nil
	}
	return t.lostBrokers
}

// listMetadataBrokers returns the live nodes, and in two cases also those that have just been lost.
func (c *call) listMetadataBrokers(t *topology) []broker {
	switch lost := t.getLostBrokers(); {
	case len(lost) == 0:
	case t.isMinority():
		// This node may be the one that is cut off. Its clients must not forget the others before isIsolated holds.
		return slices.Concat(t.brokers, lost)
	case c.hasTrait(detachesPartitionsOfUnlistedNode):
		// If one response moves partitions and drops their old leader, librdkafka detaches them again for up to 1 s.
		// A silent node is still dropped, which ends the requests that wait for it.
		isSilent := func(b broker) bool { return c.server.node.IsNodeSilent(b.id) }
		return slices.Concat(t.brokers, slices.DeleteFunc(slices.Clone(lost), isSilent))
	}
	return t.brokers
}
