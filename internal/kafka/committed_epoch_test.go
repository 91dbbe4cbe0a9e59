package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
)

func TestCommittedEpochAboveThePartitionsTermIsNotServed(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	term := int32(h.node.GetGroupView(ids.MetadataGroup).Term)
	for committed, expected := range map[int32]int32{term: term, term + 1: -1} {
		request := c.newCommit(5)
		request.Version, request.Topics[0].Partitions[0].LeaderEpoch = 6, committed
		requireCode(t, nil, exchange[*kmsg.OffsetCommitResponse](c.client, request).Topics[0].Partitions[0].ErrorCode)
		fetch := &kmsg.OffsetFetchRequest{Version: 7, Group: testGroup, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: testTopic, Partitions: []int32{0}}}}
		partition := exchange[*kmsg.OffsetFetchResponse](c.client, fetch).Topics[0].Partitions[0]
		require.EqualValues(t, 5, partition.Offset)
		require.Equal(t, expected, partition.LeaderEpoch)
	}
}
