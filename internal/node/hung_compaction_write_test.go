package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs/memfs"
)

func TestCompactionThatHangsInAWriteReleasesItsSlot(t *testing.T) {
	t.Parallel()
	s, hasHung, doneDelay := newScenario(t), false, time.Duration(0)
	s.appendKeys("a", "a")
	directory := s.third.node.stores.GetStoreDirectory(s.third.getGroup())
	s.third.fs.SetFaultHook(func(operation memfs.Operation, name string) error {
		if !hasHung && operation == memfs.Write && strings.HasPrefix(name, directory) && strings.HasSuffix(name, ".tmp") &&
			s.third.node.compactor.IsRewriting(s.third.getGroup()) {
			hasHung, doneDelay = true, 10*time.Minute
		}
		return nil
	})
	s.third.loop.GetDoneDelay = func() (delay time.Duration) {
		delay, doneDelay = doneDelay, 0
		return delay
	}
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	s.runFor(90 * time.Second)
	require.True(t, hasHung)
	require.NotEmpty(t, s.third.node.health.GetDiskProblem())
	compactionCount := accessField[int](&s.third.node.compactor, "compactionCount")
	require.Zero(t, *compactionCount)

	s.runFor(10 * time.Minute)
	require.Empty(t, s.third.node.health.GetDiskProblem())
	require.Zero(t, *compactionCount)
	require.Equal(t, s.leader.getGroup().GetCoverage().CompactedThrough, s.third.getGroup().GetCoverage().CompactedThrough)
}
