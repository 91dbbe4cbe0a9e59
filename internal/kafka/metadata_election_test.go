package kafka

import (
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/node"
)

// leaderlessCatalogNode fails the next failureCount confirmations at once, as a node without a metadata leader does.
type leaderlessCatalogNode struct {
	*fakeNode
	failureCount *atomic.Int32
	onElection   func() // precedes the first confirmation after those
}

func (n leaderlessCatalogNode) ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(node.TopicConfirmation)) {
	remainingCount := n.failureCount.Add(-1)
	if remainingCount >= 0 {
		done(node.TopicConfirmation{})
		return
	}
	if remainingCount == -1 && n.onElection != nil {
		n.onElection()
	}
	n.fakeNode.ConfirmTopics(topics, isUrgent, done)
}

func TestTopicChangesWaitForAMetadataElection(t *testing.T) {
	var failureCount atomic.Int32
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = leaderlessCatalogNode{n, &failureCount, nil} })
	c := h.connect()
	failureCount.Store(3)
	growth := &kmsg.CreatePartitionsRequest{Version: 3, TimeoutMillis: 60_000, Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: testTopic, Count: 4}}}
	requireCode(t, nil, exchange[*kmsg.CreatePartitionsResponse](c, growth).Topics[0].ErrorCode)

	failureCount.Store(3)
	topicID := h.node.GetCatalog().Topics[testTopic].ID
	deletion := &kmsg.DeleteTopicsRequest{Version: 6, TimeoutMillis: 60_000, Topics: []kmsg.DeleteTopicsRequestTopic{{TopicID: topicID}}}
	requireCode(t, nil, exchange[*kmsg.DeleteTopicsResponse](c, deletion).Topics[0].ErrorCode)
}

func TestCreatePartitionsGrowsNoTopicThatWasRecreatedDuringItsWait(t *testing.T) {
	var failureCount atomic.Int32
	failureCount.Store(-1)
	var h *harness
	h = startHarness(t, func(n *fakeNode, config *Config) {
		config.Node = leaderlessCatalogNode{n, &failureCount, func() {
			h.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic}})
			h.createTopic(testTopic, 1, nil)
		}}
	})
	failureCount.Store(3)
	growth := &kmsg.CreatePartitionsRequest{Version: 3, TimeoutMillis: 60_000, Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: testTopic, Count: 4}}}
	requireCode(t, kerr.RequestTimedOut, exchange[*kmsg.CreatePartitionsResponse](h.connect(), growth).Topics[0].ErrorCode)
}
