package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/recovery"
	"pacelog/internal/storage/vfs/memfs"
)

func TestSourceRefusesToRecoverAGroupWithALeader(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	for _, m := range []*testMember{s.leader, s.third} {
		var refusal error
		s.awaitCall(func(done func(error)) {
			m.node.RecoverGroup(RecoveryRequest{Group: testGroup}, func(err error) { refusal = err; done(nil) })
		})
		require.ErrorContains(t, refusal, "needs no recovery")
	}
}

func TestDisplacedReplicaSurvivesAPowerLossAtAnyTime(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for delay := time.Duration(0); delay < 20*time.Millisecond; delay += 500 * time.Microsecond {
		s := newScenario(t)
		s.cutPower(s.third)
		s.appendKeys("stored")
		s.runFor(time.Second)
		s.second.loop.Post(func() { s.second.node.flusher.SyncEverything(s.second.getGroup()) })
		s.runFor(time.Second)
		s.appendKeys("committed")
		s.appendKeys("uncommitted")
		directory := s.second.getDisplacedPath()
		s.cutPower(s.leader, s.second)
		s.leader.fs = memfs.New(2)
		s.start(s.third)
		s.runFor(time.Second)
		s.recoverGroups(s.third, ids.MetadataGroup, testGroup)
		s.runFor(time.Second)

		s.start(s.leader, s.second)
		require.True(t, s.scheduler.RunUntil(func() bool {
			_, err := s.second.fs.List("/displaced")
			return err == nil
		}, time.Minute), "no replica was kept")
		s.runFor(delay)
		s.cutPower(s.second)
		s.start(s.second)
		s.requireConvergence()
		s.runFor(3 * recovery.QuarantineInterval)

		require.Contains(t, s.second.node.ListDisplacedReplicas(), directory)
		keys := readDisplacedKeys(t, s.second, directory)
		require.Equal(t, []string{"stored", "committed", "uncommitted"}, keys[1:], "power loss after %s", delay)
	}
}

func TestRedundantCopyIsDeleted(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.runFor(time.Second)
	s.cutPower(s.leader)
	s.leader.fs = memfs.New(2)
	other := s.second.getGroup()
	s.second.loop.Post(func() { s.second.node.rollback.StopReplica(other) })
	s.runFor(3 * time.Second)
	request := RecoveryRequest{Group: testGroup, RedundantCopies: []recovery.RedundantCopy{
		{Group: testGroup, Node: s.second.id, StoreID: other.StoreID, LastTerm: other.GetLastTerm(), LastIndex: other.GetLastIndex()},
	}}
	s.awaitCall(func(done func(error)) { s.third.node.RecoverGroup(request, done) })
	s.start(s.leader)
	s.requireConvergence()
	require.Empty(t, s.second.node.ListDisplacedReplicas())
}
