package httpapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

func TestKeyOffsetsReleaseTheMemoryOfRemovedRecords(t *testing.T) {
	t.Parallel()
	const capacity = 100
	for name, isTombstone := range map[string]bool{"retention": false, "purge": true} {
		server := &Server{config: Config{Limits: Limits{KeyIndexBytes: capacity * indexedKeyBytes}}}
		offsets := keyOffsets{server: server, share: &keyIndexShare{}, entries: map[uint64]keyEntry{}}
		for offset := range int64(10 * capacity) {
			if removalPoint := max(0, offset-capacity/2); isTombstone {
				offsets.removeEntries(0, removalPoint)
			} else {
				offsets.removeEntries(removalPoint, 0)
			}
			offsets.addEntry(uint64(offset), newKeyEntry(offset, isTombstone))
		}
		require.Zero(t, offsets.omittedEnds, name)
		require.Contains(t, offsets.entries, uint64(10*capacity-capacity/2), name)
		require.EqualValues(t, 10*capacity, offsets.removeEntries(10*capacity, 10*capacity), name)
		require.Zero(t, server.keyIndexes.usedBytes.Load(), name)
	}
}

func TestKeyOffsetsTakeNoRecordThatAnOmittedOneMayReplace(t *testing.T) {
	t.Parallel()
	server := &Server{}
	offsets := keyOffsets{server: server, share: &keyIndexShare{}, entries: map[uint64]keyEntry{}}
	offsets.addEntry(1, newKeyEntry(9, false))
	server.config.Limits.KeyIndexBytes = 1 << 20
	offsets.addEntry(1, newKeyEntry(5, false))
	require.Empty(t, offsets.entries)
	offsets.addEntry(1, newKeyEntry(10, false))
	offsets.addEntry(1, newKeyEntry(9, true))
	require.Equal(t, map[uint64]keyEntry{1: newKeyEntry(10, false)}, offsets.entries)
}

func TestRemovalTimesBoundEachRemovedRecord(t *testing.T) {
	t.Parallel()
	var times removalTimes
	addBatch := func(offset int64) {
		stored := batch.Build([]batch.Record{{Timestamp: 1000 + offset}})
		stored.SetPosition(offset, 1)
		times.addBatch(stored, 0)
	}
	addBatch(0)
	times.addHole(1, 3, 1)
	require.EqualValues(t, noRemovalTime, times.getMaxTimestamp(noKeyOffset), "above the removal point, a later record has replaced each")
	startMillis := time.Now().UnixMilli()
	times.addHole(3, 5, 5)
	require.InDelta(t, startMillis, times.getMaxTimestamp(noKeyOffset), float64(time.Hour.Milliseconds()), "no batch follows")
	const endOffset = 100_000
	for offset := int64(5); offset < endOffset; offset++ {
		if addBatch(offset); offset == 5 {
			require.EqualValues(t, 1005, times.getMaxTimestamp(noKeyOffset))
		}
		require.LessOrEqual(t, len(times.spans), maxTimeSpanCount+1)
	}
	for removedEnd := int64(6); removedEnd <= endOffset; removedEnd += 997 {
		times.noteRemoval(removedEnd)
		require.GreaterOrEqual(t, times.getMaxTimestamp(noKeyOffset), 1000+removedEnd-1)
		require.Less(t, times.getMaxTimestamp(noKeyOffset), 1000+removedEnd+endOffset/32)
	}
}
