package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

func TestPassReachesAnAllowedPointInsideABatch(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	record := batch.Record{Key: []byte("a"), Value: []byte("a")}
	s.awaitCall(func(done func(error)) {
		s.leader.node.Append(&AppendRequest{
			Group: testGroup, Batch: batch.Build([]batch.Record{record, record, record, record}),
			Timeout: time.Minute, Done: func(result AppendResult) { done(result.Err) },
		})
	})
	suspendCompaction(s.members)
	s.awaitCall(func(done func(error)) { s.findLeader().node.CompactGroup(testGroup, 0, done) })
	s.storeEarlierCancellation(0)
	s.restartAllMembers()
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "compact"))
	s.requireLocalValuesAfterPasses("", "a", "a", "a", "a")

	g := s.findLeader().getGroup()
	g.ProposeCompactionLimit(g.GetState().CompactionPoint - 2)
	s.requireLocalValuesAfterPasses("", "a", "a", "a")
	s.restartAllMembers()
	s.requireLocalValuesAfterPasses("", "a", "a", "a")
	s.awaitCall(func(done func(error)) { s.findLeader().node.CompactGroup(testGroup, 0, done) })
	s.requireLocalValuesAfterPasses("", "a")
}
