package kafka

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/retry"
)

// A client waits for its own timeout on a connection to a silent node. The surviving nodes shorten that wait with
// one response per connection, which depends on the library; journal/client-failover.md has the measurements.
//
//   - librdkafka gets a leader hint whose endpoints put the silent node at a live node's address, so it reconnects.
//     The hint is true and the response has no error, so nothing is retried or reordered.
//   - A Java consumer gets NOT_LEADER_OR_FOLLOWER for one partition, and refreshes its metadata. A Java producer gets
//     nothing: after a refresh it would stall its healthy partitions too.
//   - franz-go gets that error for one fetched partition or one idempotent batch.

const (
	// noticeDelay lets the node find an indirect route to a peer whose only fault is its link to this node.
	noticeDelay = 300 * time.Millisecond
	// noticeElectionTimeout bounds the wait for the leaders that a client's refresh must name.
	noticeElectionTimeout = 1500 * time.Millisecond
)

var errFailureNotice = refuse(kerr.NotLeaderForPartition, "another node has failed; refresh the metadata")

// failureNotice lists the nodes that were silent when one more went silent. It is immutable.
type failureNotice struct{ silentNodes []ids.Node }

// failureNotifier publishes the latest notice.
type failureNotifier struct {
	node   Node
	latest atomic.Pointer[failureNotice]
}

func (f *failureNotifier) selectSilentNodes(nodes []ids.Node) []ids.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(id ids.Node) bool { return f.node.IsNodeAlive(id) || !f.node.IsNodeSilent(id) })
}

func (f *failureNotifier) watchNodes(ctx context.Context) {
	var previous []ids.Node
	for ctx.Err() == nil {
		_, changed := f.node.WatchTopology()
		catalog := f.node.GetCatalog()
		silent := f.selectSilentNodes(catalog.GetNodeIDs())
		if slices.ContainsFunc(silent, func(id ids.Node) bool { return !slices.Contains(previous, id) }) {
			retry.Sleep(ctx, noticeDelay)
			waitForLeaders(ctx, f.node, catalog.GetGroupIDs(), time.Now().Add(noticeElectionTimeout))
			f.latest.Store(&failureNotice{silent})
		}
		previous = silent
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// takeSilentNodes returns the nodes that the client must be notified of, once per notice.
func (c *connection) takeSilentNodes() []ids.Node {
	notice := c.server.notifier.latest.Load()
	if c.handledNotice.Load() == notice || c.handledNotice.Swap(notice) == notice ||
		!slices.Contains(c.server.config.NotifiedLibraries, c.getProfile().library) {
		return nil
	}
	return c.server.notifier.selectSilentNodes(notice.silentNodes)
}

// takeHintNotice reports whether a partition without an error must get a leader hint, and adds the endpoints for it.
func (c *connection) takeHintNotice(hints *leaderHints) bool {
	if !c.hasTrait(takesHintNotice) {
		return false
	}
	silentNodes := c.takeSilentNodes()
	for _, id := range silentNodes {
		// Survivors choose the same substitute, so that the client reconnects once.
		if brokers := c.server.getTopology().brokers; len(brokers) > 0 {
			substitute := brokers[c.getAddressHash()%uint64(len(brokers))]
			substitute.id = id
			hints.brokers = append(hints.brokers, substitute)
		}
	}
	return len(silentNodes) > 0
}

// addPreferredEndpoint is takeHintNotice for a partition that names a preferred replica, which may be ids.NoNode. It
// restores the address that an earlier notice has replaced, because no error would make the client refresh it.
func (c *connection) addPreferredEndpoint(hints *leaderHints, preferredReplica ids.Node) bool {
	if !c.hasTrait(takesHintNotice) || preferredReplica == ids.NoNode {
		return false
	}
	preferred, isAlive := c.server.getTopology().findBroker(preferredReplica)
	if isAlive {
		hints.addBroker(preferred)
	}
	return isAlive
}

func (c *connection) getAddressHash() uint64 { return xxhash.Sum64(c.clientAddress.Addr().AsSlice()) }

// takeFetchNotice reports whether a fetched partition must get errFailureNotice.
func (c *connection) takeFetchNotice() bool {
	return c.hasTrait(takesFetchNotice) && len(c.takeSilentNodes()) > 0
}

// takeProduceNotice reports whether records must be refused with errFailureNotice.
func (c *connection) takeProduceNotice(records batch.Batch) bool {
	return c.hasTrait(takesProduceNotice) && records.GetProducerID() >= 0 && len(c.takeSilentNodes()) > 0
}
