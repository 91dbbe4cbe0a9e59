package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/iosched"
)

func TestShrinkingFetchesUseAllThatWasReadAhead(t *testing.T) {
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
