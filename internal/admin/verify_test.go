package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// hashLog hashes a log with one record per character of values; "." is a removed record.
func hashLog(t *testing.T, values string, stage recordHashes) *recordHashes {
	read := &node.GroupRead{NextOffset: int64(len(values))}
	for offset, value := range []byte(values) {
		if value != '.' {
			current := batch.Build([]batch.Record{{Key: []byte("key"), Value: []byte{value}}})
			current.SetPosition(int64(offset), 1)
			read.Chunks = append(read.Chunks, current)
		}
	}
	require.NoError(t, stage.addRead(read, read.NextOffset))
	return &stage
}

func TestCompareHashes(t *testing.T) {
	whole, pending, compacted := recordHashes{IsCompacted: true}, recordHashes{CompactionPoint: 3}, recordHashes{CompactionPoint: 3, IsCompacted: true}
	for name, test := range map[string]struct {
		first, second           string
		firstStage, secondStage recordHashes
		difference              string
		unmatchedCount          int64
	}{
		"equal":                       {"abcd", "abcd", whole, whole, "", 0},
		"other value":                 {"abcd", "abxd", whole, whole, "offset 2 differs", 0},
		"other value while compacted": {"abcd", "..xd", pending, compacted, "offset 2 differs", 2},
		"missing record":              {"abcd", "a.cd", whole, whole, "node 1 has a record at offset 1, and node 2 has none", 1},
		"compaction pending on one":   {"abcd", "..cd", pending, compacted, "", 2},
		"point not yet applied":       {"abcd", "..cd", whole, compacted, "", 2},
		"missing above the point":     {"abcd", "..c.", pending, compacted, "offset 3", 3},
		"deleted key reappeared":      {"..cd", "a.cd", compacted, compacted, "node 2 has a record at offset 0", 1},
		"survivor missing":            {"ab.d", "..cd", pending, compacted, "node 2 has a record at offset 2", 3},
		"retention ahead on one":      {"abcd", "..cd", whole, recordHashes{LogStart: 2}, "", 2},
		"shorter answer":              {"abcd", "ab", whole, whole, "", 0},
	} {
		t.Run(name, func(t *testing.T) {
			result := &api.GroupVerification{EndOffset: 4}
			compareHashes(map[ids.Node]*recordHashes{1: hashLog(t, test.first, test.firstStage), 2: hashLog(t, test.second, test.secondStage)}, result)
			require.Equal(t, test.difference == "", result.Difference == "", result.Difference)
			require.Contains(t, result.Difference, test.difference)
			require.Equal(t, test.unmatchedCount, result.UnmatchedRecordCount)
			require.Equal(t, int64(len(test.second)), result.NextOffset)
		})
	}
}

func TestHashingStopsAtItsBound(t *testing.T) {
	read := &node.GroupRead{NextOffset: 10}
	for offset := range read.NextOffset {
		current := batch.Build([]batch.Record{{Value: make([]byte, maxHashedBytes/4)}})
		current.SetPosition(offset, 1)
		read.Chunks = append(read.Chunks, current)
	}
	hashes := &recordHashes{}
	require.NoError(t, hashes.addRead(read, read.NextOffset))
	require.Equal(t, int64(4), hashes.NextOffset)
	require.Len(t, hashes.Records, 4*recordHashBytes)
}
