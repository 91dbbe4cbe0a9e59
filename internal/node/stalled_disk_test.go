package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

func TestReadsDoNotWaitForAStalledDisk(t *testing.T) {
	t.Parallel()
	const stallDuration = 20 * time.Second
	l := newColdLog(t)
	l.loop.GetWorkDelay = func() time.Duration { return stallDuration }
	l.node.Append(&AppendRequest{ // its WAL write reveals the stall
		Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte("key")}}), Timeout: time.Second, Done: func(AppendResult) {},
	})
	var results []error
	request := &ReadRequest{
		Consistency: Linearizable, MaxBytes: 4096, Groups: []GroupRead{{Group: testGroup, Offset: 1, MaxBytes: 4096, Term: NoTerm}},
	}
	request.Done = func() { results = append(results, request.Groups[0].Err) }
	l.node.Read(request)
	l.node.StartLookup(&Lookup{
		Kind: LookupTimestamp, Group: testGroup, Consistency: Linearizable, Term: NoTerm,
		Done: func(result LookupResult) { results = append(results, result.Err) },
	})
	l.cluster.scheduler.RunFor(2 * time.Second)
	require.Equal(t, []error{ErrUnavailable, ErrUnavailable}, results)

	l.loop.GetWorkDelay = func() time.Duration { return 0 }
	l.cluster.scheduler.RunFor(2 * stallDuration)
	require.Len(t, results, 2)
	require.Empty(t, request.Groups[0].Chunks)
}
