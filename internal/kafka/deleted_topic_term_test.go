package kafka

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// unannouncedNode has heard of no leader of unknownGroup since it started.
type unannouncedNode struct {
	*fakeNode
	unknownGroup *atomic.Uint64
}

func (n unannouncedNode) GetGroupView(id ids.Group) node.GroupView {
	if uint64(id) == n.unknownGroup.Load() {
		return node.GroupView{Leader: ids.NoNode}
	}
	return n.fakeNode.GetGroupView(id)
}

func TestOffsetOfADeletedTopicWaitsForTheTermOfItsPartition(t *testing.T) {
	var unknownGroup atomic.Uint64
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = unannouncedNode{n, &unknownGroup} })
	requireCode(t, nil, h.newConsumer().commit(40))
	group := h.node.GetCatalog().Topics[testTopic].Groups[0]
	h.execute(undoableTestTopicDeletion)
	c := h.connect()
	exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "apache-kafka-java", ClientSoftwareVersion: "4.4.0"})
	request := &kmsg.OffsetFetchRequest{
		Version: 7, Group: testGroup, RequireStable: true, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: testTopic, Partitions: []int32{0}}},
	}
	unknownGroup.Store(uint64(group))
	requireCode(t, kerr.CoordinatorLoadInProgress, exchange[*kmsg.OffsetFetchResponse](c, request).ErrorCode)
	unknownGroup.Store(0)
	fetched := exchange[*kmsg.OffsetFetchResponse](c, request).Topics[0].Partitions[0]
	require.EqualValues(t, 40, fetched.Offset)
	require.Positive(t, fetched.LeaderEpoch)
}

// Only the epoch lets a consumer with assign() detect a successor.
func TestRaisedOffsetOfADeletedTopicHasALeaderEpoch(t *testing.T) {
	h := startHarness(t)
	h.node.clockError.Store(int64(time.Hour))
	requireCode(t, nil, h.newConsumer().commit(1))
	h.execute(undoableTestTopicDeletion)
	restoreConsumerGroup(h)
	c := declareSoftware(h.connect(), "apache-kafka-java")
	fetched := fetchGroupOffsets(c, true, firstTestPartition).Topics[0].Partitions[0]
	require.EqualValues(t, restoredLogStart, fetched.Offset)
	require.Positive(t, fetched.LeaderEpoch)
}
