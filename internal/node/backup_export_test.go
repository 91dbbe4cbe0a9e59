package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

// A backup starts again whenever the purge point is above the clean point of its blocks.
func TestBackfilledBlocksAreCleanThroughThePurgePoint(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.awaitCall(func(done func(error)) {
		s.leader.node.Execute(controller.Command{AlterTopic: &controller.AlterTopic{
			Name: s.leader.getGroup().Placement.Topic, SetConfig: map[string]string{"cleanup.policy": "compact", "delete.retention.ms": "0"},
		}}, time.Minute, done)
	})
	s.appendKeys("a", "b", "a")
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	s.waitUntil("a purge commits", func() bool { return s.leader.getGroup().GetState().PurgePoint > 0 })
	s.cutPower(s.third)
	s.third.fs = memfs.New(2)
	s.start(s.third)
	require.True(t, s.scheduler.RunUntil(func() bool {
		g := s.third.getGroup()
		return g != nil && g.GetStoredEnd(0) > 0
	}, time.Minute))
	g := s.third.getGroup()
	s.awaitCall(func(done func(error)) {
		offsets := segment.Range{End: g.GetState().NextOffset}
		s.third.node.GetSnapshots().ReadSnapshotBlocks(testGroup, int64(g.GetTerm()), offsets, func(result *SnapshotBlocks, err error) {
			require.NoError(t, err)
			require.GreaterOrEqual(t, result.CleanPoint, result.PurgePoint)
			done(nil)
		})
	})
}
