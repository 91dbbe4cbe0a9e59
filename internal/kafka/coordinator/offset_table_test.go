package coordinator

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestOffsetTableActsAsAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table offsetTable
	expected := map[topicPartition]committedOffset{}
	for _, putPercent := range []int{90, 50, 0, 70} {
		for range 20_000 {
			key := topicPartition{fmt.Sprint("topic-", random.IntN(4)), random.Int32N(300) - 1}
			if random.IntN(100) < putPercent {
				expected[key] = committedOffset{
					random.Int64(), random.Int32(), random.Int32(), "metadata"[:random.IntN(3)], random.Int64(),
					ids.Group(random.IntN(2)), random.Int64(), time.Duration(random.Int64()),
				}
				table.putOffset(key, expected[key])
			} else {
				delete(expected, key)
				table.removeOffset(key)
			}
			offset, exists := table.findOffset(key)
			_, isExpected := expected[key]
			require.True(t, offset == expected[key] && exists == isExpected, "key %v", key)
		}
		require.Equal(t, expected, maps.Collect(table.iterateOffsets()))
		require.Len(t, expected, table.count)
	}
}
