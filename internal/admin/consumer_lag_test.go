package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
)

func TestLagCoversCommittedPartitionsWithAReportedEnd(t *testing.T) {
	group := api.ConsumerGroupDetail{Partitions: []api.ConsumerPartition{
		{Topic: "a", Group: 2, CommittedOffset: new(int64(3))},
		{Topic: "a", Group: 3, CommittedOffset: new(int64(99))}, // beyond the end
		{Topic: "a", Group: 4},
		{Topic: "b", Group: 5, CommittedOffset: new(int64(0))},
		{Topic: "b", Group: 6, CommittedOffset: new(int64(1))}, // without a leader
	}}
	setLag(&group, logEnds{2: 10, 3: 10, 4: 10, 5: 10})
	require.Equal(t, api.Lag{OffsetCount: 17, UnreportedPartitionCount: 1}, group.Lag)
	require.Equal(t, []api.TopicLag{
		{Topic: "a", Lag: api.Lag{OffsetCount: 7}}, {Topic: "b", Lag: api.Lag{OffsetCount: 10, UnreportedPartitionCount: 1}},
	}, group.Topics)
	for index, expected := range []*int64{new(int64(7)), new(int64(0)), nil, new(int64(10)), nil} {
		require.Equal(t, expected, group.Partitions[index].Lag, "index %d", index)
	}
}
