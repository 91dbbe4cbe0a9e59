package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/flush"
	"pacelog/internal/storage/iosched"
)

func TestShrinkingFetchesUseAllThatWasReadAhead(t *testing.T) {
	t.Parallel()
	l := newColdLog(t)
	getReadBytes := func() int64 { return l.node.scheduler.GetStatus().UsageByClass[iosched.ColdRead].ReadBytes }
	offset := l.readWithMemory(16<<10, nil).Groups[0].NextOffset
	l.cluster.scheduler.RunFor(time.Second)
	readBytes := getReadBytes()
	for range 2 {
		read := l.startRead(offset)()
		data := slices.Concat(read.Chunks...)
		require.LessOrEqual(t, len(data), read.MaxBytes)
		for contained := range batch.Split(data) {
			require.Equal(t, offset, contained.GetBaseOffset())
			offset = contained.GetNextOffset()
		}
		require.Equal(t, offset, read.NextOffset)
	}
	require.Equal(t, readBytes, getReadBytes())
}

func TestFetchesOfManyGroupsFindTheirReadAheadsInAnyOrder(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	const groupCount, partBytes = 20, 512 << 10
	reorderings := map[string]func(parts []GroupRead) []GroupRead{
		"rotated by one": func(parts []GroupRead) []GroupRead { return append(parts[1:], parts[0]) },
		"served parts last": func(parts []GroupRead) []GroupRead {
			slices.SortStableFunc(parts, func(a, b GroupRead) int { return min(len(a.Chunks), 1) - min(len(b.Chunks), 1) })
			return parts
		},
	}
	for name, reorderParts := range reorderings {
		t.Run(name, func(t *testing.T) {
			delayedCount := countDelayedFetches(t, 512<<20, groupCount, partBytes, reorderParts)
			require.LessOrEqual(t, delayedCount, groupCount/4, "a fetch waits only at first, or if the replay limit rises")

			require.LessOrEqual(t, countDelayedFetches(t, 64<<20, 40, 128<<10, reorderParts), 2, "fetches of 40 that wait with 64 MiB")
		})
	}
}

func countDelayedFetches(t *testing.T, memoryBytes int64, groupCount, partBytes int, reorderParts func([]GroupRead) []GroupRead) int {
	const batchCount = 8
	s := newScenarioWithMemory(t, memoryBytes)
	var parts []GroupRead
	for _, id := range s.createTopicWithConfig("replayed", groupCount, nil) {
		parts = append(parts, GroupRead{Group: id})
		for range batchCount {
			data := batch.Build([]batch.Record{{Value: make([]byte, partBytes-1000)}})
			s.awaitCall(func(done func(error)) { s.appendUntil(s.scheduler.Now()+time.Minute, id, data, done) })
		}
	}
	s.runFor(2 * flush.MaxUnsyncedAge)
	s.leader.emulateDisk(100<<20, 0)
	delayedCount, servedGroups := 0, map[ids.Group]bool{}
	for range groupCount {
		for index, part := range parts {
			parts[index] = GroupRead{Group: part.Group, Offset: part.NextOffset, MaxBytes: partBytes, Term: NoTerm}
		}
		startTime := s.scheduler.Now()
		s.leader.node.Read(&ReadRequest{Consistency: Local, MaxBytes: 16 << 20, Groups: parts, Done: func() {
			if s.scheduler.Now() > startTime {
				delayedCount++
			}
		}})
		s.runFor(500 * time.Millisecond)
		for _, part := range parts {
			require.NoError(t, part.Err)
			if len(part.Chunks) > 0 {
				servedGroups[part.Group] = true
			}
		}
		parts = reorderParts(parts)
	}
	require.Len(t, servedGroups, groupCount)
	return delayedCount
}
