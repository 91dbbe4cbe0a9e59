package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

// Limits.UncommittedBytes can exceed the WAL's target, which is capped. An idle node writes about a page per second.
func TestUncommittedEntriesAreNotRewrittenForEver(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	value := make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	s.leader.node.status.Limits.WALTargetBytes = int64(len(value))
	s.cutPower(s.second, s.third)
	s.leader.node.Append(&AppendRequest{
		Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte("large"), Value: value}}), Timeout: time.Second, Done: func(AppendResult) {},
	})
	s.runFor(time.Minute)
	require.Greater(t, s.leader.getGroup().GetUncommittedBytes(), len(value))
	before := s.leader.fs.GetUsage().WrittenBytes
	s.runFor(time.Minute)
	require.Less(t, s.leader.fs.GetUsage().WrittenBytes-before, int64(8*len(value)))
}
