package cli

import (
	"bufio"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
)

func TestConsumePrintsRecordsWithAnyTimestamp(t *testing.T) {
	for timestamp, expectedTime := range map[int64]string{
		-1:                  `"1969-12-31T23:59:59.999Z"`,
		4070908800000:       `"2099-01-01T00:00:00Z"`,
		253402300799999:     `"9999-12-31T23:59:59.999Z"`,
		253402300800000:     "null",
		1800000000000000000: "null", // nanoseconds
		math.MaxInt64:       "null",
		math.MinInt64:       "null",
	} {
		var printed strings.Builder
		c := &consumer{
			options: consumeOptions{isJSON: true}, output: bufio.NewWriter(&printed), ranges: map[int32]*offsetRange{0: {end: 2}},
		}
		partition := kgo.FetchPartition{Records: []*kgo.Record{{Timestamp: time.UnixMilli(timestamp), Value: []byte("v")}}}
		require.NoError(t, c.printRecords(t.Context(), kgo.Fetches{{Topics: []kgo.FetchTopic{{Partitions: []kgo.FetchPartition{partition}}}}}))
		expected := fmt.Sprintf(`{"group":0,"offset":0,"time":%s,"timestamp_ms":%d,"value":"v"}`, expectedTime, timestamp)
		require.Equal(t, expected+"\n", printed.String())
	}
}
