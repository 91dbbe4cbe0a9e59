package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

func TestRecentCommandsExcludeAnEntityOnlyByCompleteRecords(t *testing.T) {
	var recent RecentCommands
	addBatch := func(offset int64, keys ...string) {
		var records []batch.Record
		for index, key := range keys {
			records = append(records, batch.Record{Offset: offset + int64(index), Key: []byte(key)})
		}
		recent.AddBatch(records)
	}
	topic := []string{"topic/a"}
	addBatch(0, "topic/a")
	addBatch(1, "group/7", "next-group/", "topic/b")
	addBatch(4, "acl/{}")
	require.True(t, recent.MayName(topic, 0, 5))
	require.False(t, recent.MayName(topic, 1, 5))
	require.True(t, recent.MayName(topic, 1, 6), "the last record is missing")
	require.True(t, recent.MayName([]string{"user/a"}, 1, 5))
	require.True(t, recent.MayName([]string{"restore/"}, 1, 5))

	addBatch(5, string(NewUnchangedRecord(NewCatalog()).Key))
	require.True(t, recent.MayName(topic, 5, 6))
	addBatch(7, "voters/7")
	require.True(t, recent.MayName(topic, 6, 8), "offset 6 is compacted")
	require.False(t, recent.MayName(topic, 7, 8))

	addBatch(8, "topic/a")
	for index := range int64(maxRecentScopeCount) {
		addBatch(9+index, "topic/b")
	}
	require.True(t, recent.MayName(topic, 8, recent.endOffset), "offset 8 is evicted")
	require.False(t, recent.MayName(topic, 9, recent.endOffset))
}
