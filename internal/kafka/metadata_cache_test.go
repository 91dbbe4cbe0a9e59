package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
)

// The fake node gives all groups the new leader but reports one, which shows what the server has cached.
func TestChangeOfOneGroupDiscardsOnlyItsTopicsMetadata(t *testing.T) {
	h := startHarness(t)
	h.createTopic("unchanged", 1, nil)
	c := h.connect()
	requireLeader := func(topic string, expected ids.Node) {
		t.Helper()
		require.EqualValues(t, expected, exchange[*kmsg.MetadataResponse](c, newMetadata(9, topic)).Topics[0].Partitions[0].Leader)
		require.Equal(t, []ids.Node{expected}, *h.node.probedNodes.Swap(nil))
	}
	requireLeader(testTopic, 1)
	requireLeader("unchanged", 1)

	h.node.changeTopology(func() { h.node.leader, h.node.changedGroups = 2, []ids.Group{h.getGroup(2)} })
	h.createTopic("added", 1, nil)
	requireLeader(testTopic, 2)
	requireLeader("unchanged", 1)

	h.node.changeTopology(func() { h.node.deadNode.Store(3) })
	requireLeader("unchanged", 2)

	exchange[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 9, Topics: []kmsg.MetadataRequestTopic{}})
	require.Nil(t, h.node.probedNodes.Load(), "a list of brokers names no leader")
}
