package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestListOffsetsReportsEveryRecordAsLocal(t *testing.T) {
	t.Parallel()
	c := startHarness(t).connect()
	listOffset := func(version int16, timestamp int64) kmsg.ListOffsetsResponseTopicPartition {
		return exchange[*kmsg.ListOffsetsResponse](c, &kmsg.ListOffsetsRequest{Version: version, Topics: []kmsg.ListOffsetsRequestTopic{
			{Topic: testTopic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{CurrentLeaderEpoch: -1, Timestamp: timestamp}}},
		}}).Topics[0].Partitions[0]
	}
	for timestamp, expected := range map[int64]int64{timestampEarliestLocal: 0, timestampLatestTiered: -1, timestampEarliestPendingUpload: -1} {
		listed := listOffset(11, timestamp)
		requireCode(t, nil, listed.ErrorCode)
		require.Equal(t, expected, listed.Offset)
		requireCode(t, kerr.UnsupportedVersion, listOffset(7, timestamp).ErrorCode)
	}
}
