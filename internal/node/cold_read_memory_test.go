package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/reads"
)

type fixedReadMemory int

func (m fixedReadMemory) TryGrow(size int) bool { return size <= int(m) }

func (l coldLog) readWithMemory(maxBytes int, memory ReadMemory) *ReadRequest {
	isDone := false
	request := &ReadRequest{
		Consistency: Local, MaxBytes: maxBytes, Groups: []GroupRead{{Group: testGroup, Offset: 1, MaxBytes: maxBytes, Term: NoTerm}},
		Memory: memory, Done: func() { isDone = true },
	}
	l.node.Read(request)
	l.waitUntil(func() bool { return isDone })
	require.NoError(l.t, request.Groups[0].Err)
	return request
}

func TestColdReadStartsOnlyWithMemory(t *testing.T) {
	t.Parallel()
	l := newColdLog(t)
	refused := l.readWithMemory(4096, fixedReadMemory(4095))
	require.True(t, refused.IsMemoryRefused)
	require.Empty(t, refused.Groups[0].Chunks)
	require.EqualValues(t, 1, refused.Groups[0].NextOffset)

	granted := l.readWithMemory(4096, fixedReadMemory(4096))
	require.False(t, granted.IsMemoryRefused)
	require.NotEmpty(t, granted.Groups[0].Chunks)
}

func TestReadAheadIsDroppedIfItsBatchExceedsTheMemoryLimit(t *testing.T) {
	t.Parallel()
	for coldReadBytes, expectedCount := range map[int]int{500: 0, 5000: 1} {
		l := newColdLog(t)
		l.node.process.Limits.ColdReadBytes = coldReadBytes
		l.readWithMemory(100, nil)
		l.cluster.scheduler.RunFor(reads.ReadAheadTimeout - time.Second)
		require.Equal(t, expectedCount, findField(&l.node.reads, "readAheads").Len())
	}
}
