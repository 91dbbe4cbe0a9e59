package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
)

type clockHost struct {
	*testHost
	now time.Duration
}

func (h *clockHost) Now() time.Duration { return h.now }

func (h *testHost) buildCheckpoint() *raft.Checkpoint {
	return &raft.Checkpoint{
		Index: h.GetCommitIndex(), TermStarts: h.GetTermStarts(), Membership: h.GetMembership(), State: h.EncodeState(),
	}
}

// The follower's copy of the eviction may be one of the majority's, although it never heard of the commit.
func TestCheckpointKeepsAnEvictionFromATermBelowTheLogStart(t *testing.T) {
	first := newEvictingLeader(t)
	first.appendKafka(7, 0, 0, 1)
	follower, err := New(&testHost{}, raft.Member{ID: 2, Node: 2}, first.buildCheckpoint())
	require.NoError(t, err)
	first.EvictProducers(0, 0)
	follower.Step(0, &raft.Message{
		Kind: raft.MessageAppend, From: 1, To: 2, Term: first.GetTerm(), LogTerm: first.GetTerm(),
		Index: first.GetCommitIndex(), Commit: first.GetCommitIndex(), Entries: slices.Clone(first.GetUncommittedEntries()),
	})
	require.Len(t, follower.GetUncommittedEntries(), 1)
	first.commit()

	second := &testHost{wallTime: first.wallTime}
	clock := &clockHost{testHost: second}
	checkpoint := first.buildCheckpoint()
	membership := *checkpoint.Membership
	membership.Members, checkpoint.Membership = append(slices.Clone(membership.Members), follower.GetSelf()), &membership
	second.Replica, err = New(clock, first.GetSelf(), checkpoint)
	require.NoError(t, err)
	for ; clock.now < time.Minute; clock.now += time.Second {
		second.Tick(math.MaxInt)
		second.commit()
	}
	require.Greater(t, second.GetTerm(), first.GetTerm())
	second.appendKafka(8, 0, 0, 2)
	second.ProposeRetention(Retention{LogStart: 3}, 2*time.Hour, CompleterFunc(func(Outcome) {}))
	second.commit()
	second.RefreshGaps(nil)

	follower.Step(0, &raft.Message{
		Kind: raft.MessageCheckpoint, From: 1, To: 2, Term: second.GetTerm(), Checkpoint: second.buildCheckpoint(),
	})
	require.EqualValues(t, 3, follower.GetState().LogStart)
	require.Empty(t, follower.GetProducerStore().GetGaps())
}
