package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/reads"
)

// replaceAndCompact appends a newer record of the log's only key, and removes all others.
func (l coldLog) replaceAndCompact(timestamp int64) {
	l.node.Append(&AppendRequest{
		Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte("key"), Value: []byte("new"), Timestamp: timestamp}}), Timeout: time.Second,
		Done: func(result AppendResult) {
			require.NoError(l.t, result.Err)
			l.node.CompactGroup(testGroup, 0, func(err error) { require.NoError(l.t, err) })
		},
	})
	l.waitUntil(func() bool { return l.getGroup().GetCoverage().CompactedThrough == coldLogEnd+1 })
}

// suspendColdReads makes reads of segments wait until resume is called.
func (l coldLog) suspendColdReads() (resume func()) {
	coldBytes, coldQueue := accessField[int](&l.node.reads, "coldBytes"), accessField[[]func()](&l.node.reads, "coldQueue")
	*coldBytes = l.node.process.Limits.ColdReadBytes
	return func() {
		require.Len(l.t, *coldQueue, 1)
		l.loop.Post((*coldQueue)[0])
		*coldBytes, *coldQueue = 0, nil
	}
}

func (l coldLog) startCommittedRead() (finish func() GroupRead) {
	isDone := false
	request := &ReadRequest{
		Consistency: Linearizable, IsCommittedOnly: true, MaxBytes: 4096, Done: func() { isDone = true },
		Groups: []GroupRead{{Group: testGroup, MaxBytes: 4096, Term: NoTerm}},
	}
	l.node.Read(request)
	l.cluster.scheduler.RunFor(100 * time.Millisecond)
	return func() GroupRead {
		l.waitUntil(func() bool { return isDone })
		return request.Groups[0]
	}
}

func TestCommittedReadFindsAKeyThatIsReplacedAndCompactedDuringItsWait(t *testing.T) {
	t.Parallel()
	l := newColdLog(t)
	resume := l.suspendColdReads()
	finish := l.startCommittedRead()
	l.replaceAndCompact(0)
	resume()
	read := finish()
	require.NoError(t, read.Err)
	require.Len(t, read.Chunks, 1)
	require.EqualValues(t, coldLogEnd+1, read.NextOffset)
	require.EqualValues(t, coldLogEnd+1, read.Position.StableEnd)
}

func TestReadThatRetentionOvertakesIsOutOfRange(t *testing.T) {
	t.Parallel()
	l := newColdLog(t)
	resume := l.suspendColdReads()
	finish := l.startCommittedRead()
	l.node.DeleteRecords(testGroup, coldLogEnd, 0, func(err error) { require.NoError(t, err) })
	l.cluster.scheduler.RunFor(5 * time.Second)
	resume()
	read := finish()
	require.ErrorIs(t, read.Err, ErrOffsetOutOfRange)
	require.EqualValues(t, coldLogEnd, read.Position.LogStart)
}

func TestTimestampSearchIsRepeatedAfterACompactionHasPassedIt(t *testing.T) {
	t.Parallel()
	const timestamp = 1000
	for name, kind := range map[string]reads.LookupKind{"first": LookupTimestamp, "largest": LookupMaxTimestamp} {
		t.Run(name, func(t *testing.T) {
			l := newColdLog(t)
			var results []LookupResult
			// The simulated loop runs a job at its start, so the test delays the answer instead.
			l.loop.GetDoneDelay = func() time.Duration {
				l.loop.GetDoneDelay = nil
				return 10 * time.Second
			}
			l.node.StartLookup(&Lookup{
				Group: testGroup, Kind: kind, Consistency: Local, Term: NoTerm, Timestamp: timestamp,
				Done: func(result LookupResult) { results = append(results, result) },
			})
			l.cluster.scheduler.RunFor(100 * time.Millisecond)
			l.replaceAndCompact(timestamp)
			require.Empty(t, results)
			l.waitUntil(func() bool { return len(results) > 0 })
			require.NoError(t, results[0].Err)
			require.EqualValues(t, coldLogEnd, results[0].Offset)
			require.EqualValues(t, coldLogEnd+1, results[0].Position.StableEnd)
		})
	}
}
