package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/flush"
)

// coldLog is a leader whose records, all with one key, are in segments only.
type coldLog struct {
	*testMember
	t *testing.T
}

const coldLogEnd = 41

func newColdLog(t *testing.T) coldLog {
	c := startTestCluster(t)
	l := coldLog{c.members[c.members[0].node.GetGroupView(testGroup).Leader-1], t}
	for range coldLogEnd - 1 {
		l.node.Append(&AppendRequest{
			Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte("key"), Value: make([]byte, 1000)}}),
			Timeout: time.Second, Done: func(result AppendResult) { require.NoError(t, result.Err) },
		})
		c.scheduler.RunFor(10 * time.Millisecond)
	}
	c.scheduler.RunFor(2 * flush.MaxUnsyncedAge)
	return l
}

func (l coldLog) waitUntil(condition func() bool) {
	require.True(l.t, l.cluster.scheduler.RunUntil(condition, time.Minute))
}

func (l coldLog) startRead(offset int64) (finish func() GroupRead) {
	isDone := false
	request := &ReadRequest{
		Consistency: Local, MaxBytes: 4096, Groups: []GroupRead{{Group: testGroup, Offset: offset, MaxBytes: 4096, Term: NoTerm}},
		Done: func() { isDone = true },
	}
	l.node.Read(request)
	return func() GroupRead {
		l.waitUntil(func() bool { return isDone })
		require.NoError(l.t, request.Groups[0].Err)
		return request.Groups[0]
	}
}

func (l coldLog) compact() {
	l.node.CompactGroup(testGroup, 0, func(err error) { require.NoError(l.t, err) })
	l.waitUntil(func() bool { return l.node.groups.FindGroup(testGroup).GetCoverage().CompactedThrough == coldLogEnd })
}

func TestReadAheadDoesNotOutliveACompaction(t *testing.T) {
	t.Parallel()
	l := newColdLog(t)
	offset := l.startRead(1)().NextOffset
	l.compact()
	require.Equal(t, 1, findField(&l.node.reads, "readAheads").Len())
	require.EqualValues(t, coldLogEnd, l.startRead(offset)().NextOffset, "only the last record is left")
}

func TestColdReadReportsACompactionThatOvertookIt(t *testing.T) {
	t.Parallel()
	l := newColdLog(t)
	coldBytes := accessField[int](&l.node.reads, "coldBytes")
	coldQueue := accessField[[]func()](&l.node.reads, "coldQueue")
	*coldBytes = l.node.process.Limits.ColdReadBytes // the read waits for memory
	finish := l.startRead(1)
	l.compact()
	require.Len(t, *coldQueue, 1)
	l.loop.Post((*coldQueue)[0])
	*coldBytes, *coldQueue = 0, nil
	read := finish()
	require.EqualValues(t, coldLogEnd, read.NextOffset)
	require.EqualValues(t, coldLogEnd, read.Position.CompactionPoint)
}
