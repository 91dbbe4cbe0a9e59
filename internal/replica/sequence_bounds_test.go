package replica

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// newGrownLeader has taken the sequences from 100*count on at each group count from 1 to lastCount-1.
func newGrownLeader(t *testing.T, lastCount int) *testHost {
	return newGrownLeaderAtVersion(t, lastCount, version.NewestCluster)
}

func newGrownLeaderAtVersion(t *testing.T, lastCount int, clusterVersion version.Cluster) *testHost {
	h := newLeader(t)
	h.ProposeClusterVersion(clusterVersion)
	for count := 1; count < lastCount; count++ {
		for index := range 2 * windowLength {
			named := &NamedProducer{Name: "truck", Sequence: int64(100*count + index), GroupCount: count}
			h.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: named})
		}
		h.ProposeGroupCount(h.getGroupCountVersion(count + 1))
		h.commit()
	}
	return h
}

func TestEachGrowthBoundsTheKeysThatHadLeft(t *testing.T) {
	const lastCount = maxSequenceBoundCount + 2
	h := newGrownLeader(t, lastCount)
	for mappedCount := 1; mappedCount < lastCount-1; mappedCount++ {
		lastSequence := int64(100*mappedCount + 2*windowLength - 1)
		for sequence, expected := range map[int64]error{lastSequence: ErrSequenceTooOld, lastSequence + 1: nil} {
			next := &NamedProducer{Name: "truck", Sequence: sequence, GroupCount: lastCount, LastMappedGroupCount: mappedCount}
			_, _, err := h.ResolvePreviousAppend(next, 0)
			require.Equal(t, expected, err, "sequence %d", sequence)
		}
	}
	require.Len(t, h.producers.list[0].beforeGroupCount.earlier, maxSequenceBoundCount)
}

func TestAppendMayStayUnansweredDuringAGrowthAndARestart(t *testing.T) {
	for _, clusterVersion := range []version.Cluster{version.Cluster4, version.NewestCluster} {
		h := newGrownLeaderAtVersion(t, 3, clusterVersion)
		next := &NamedProducer{Name: "truck", Sequence: 199, GroupCount: 3, LastMappedGroupCount: 1}
		_, _, err := h.ResolvePreviousAppend(next, 0)
		require.NoError(t, err)
		for _, encodeBase := range []func(*wire.Writer){h.encodeBase, h.encodeBaseWithoutBatches} {
			_, _, err = h.reloadBase(t, encodeBase).ResolvePreviousAppend(next, 0)
			require.NoError(t, err)
		}
	}
}

func (h *testHost) reloadBase(t *testing.T, encodeBase func(*wire.Writer)) *Replica {
	var w wire.Writer
	encodeBase(&w)
	restarted, err := DecodeBase(h, &wire.Reader{Buffer: w.Buffer})
	require.NoError(t, err)
	return restarted
}

func TestAppendMayStayUnansweredDuringAGrowthAndAnEviction(t *testing.T) {
	h := newGrownLeader(t, 3)
	h.evictAll()
	restarted := h.reloadBase(t, h.encodeBase)
	require.Equal(t, 1, restarted.evicted.GetStatus().UnwrittenCount, "the evictions follow the bounds")
	_, _, err := restarted.ResolvePreviousAppend(&NamedProducer{Name: "truck", Sequence: 199, GroupCount: 3, LastMappedGroupCount: 1}, 0)
	require.NoError(t, err)
}

func TestBaseHasNoSequenceBoundsBeforeClusterVersion4(t *testing.T) {
	h := newLeaderAboveItsCatalog(t)
	h.ProposeClusterVersion(version.Cluster3)
	h.commit()
	var w wire.Writer
	h.encodeBase(&w)
	require.NotContains(t, string(w.Buffer), sequenceBoundsMarker)
}

// resolveInNewGeneration stores sequence 500, whose key was mapped with mappedGroupCount, and then resolves sequence
// for a key that maps elsewhere with 2 groups. The previous generation had 2 groups too.
func resolveInNewGeneration(t *testing.T, mappedGroupCount int, sequence int64) (PreviousAppend, error) {
	h := newGrownLeader(t, 2)
	h.generation, h.topicGroupCount = h.generation+1, mappedGroupCount
	h.hasRetainedGroups = mappedGroupCount == 2
	outcome := h.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: 500, GroupCount: mappedGroupCount}})
	h.commit()
	require.NoError(t, outcome.Err)
	h.topicGroupCount = 2
	next := &NamedProducer{Name: "truck", Sequence: sequence, GroupCount: 2, LastMappedGroupCount: 1}
	_, _, err := h.ResolvePreviousAppend(next, 0)
	require.NoError(t, err)
	h.commit()
	previous, isReady, err := h.ResolvePreviousAppend(next, 0)
	require.True(t, isReady)
	return previous, err
}

func TestNewGenerationWithAnUnchangedGroupCountKeepsTheSequenceBound(t *testing.T) {
	_, err := resolveInNewGeneration(t, 2, 499)
	require.NoError(t, err)
}

func TestRetryIsADuplicateAfterAForgottenGrowthIsRepeated(t *testing.T) {
	previous, err := resolveInNewGeneration(t, 1, 500)
	require.NoError(t, err)
	require.True(t, previous.IsDuplicate)
}

// The first recovery forgets a growth, and the second one starts from a catalog that has it.
func TestAppendWithAForgottenGroupCountDiscardsTheSequenceBounds(t *testing.T) {
	h := newGrownLeader(t, 2)
	h.generation, h.topicGroupCount = 1, 1
	for index := range int64(2 * windowLength) {
		h.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: 500 + index, GroupCount: 1}})
	}
	h.commit()
	h.generation, h.topicGroupCount, h.hasRetainedGroups = 2, 2, true
	h.ProposeGroupCount(h.getGroupCountVersion(2))
	h.commit()
	_, _, err := h.ResolvePreviousAppend(&NamedProducer{Name: "truck", Sequence: 500, GroupCount: 2, LastMappedGroupCount: 1}, 0)
	require.ErrorIs(t, err, ErrSequenceTooOld)
}

func (h *testHost) startNextTerm(t *testing.T) {
	term := h.GetTerm()
	h.AbstainThrough(term + 1)
	for range 3 {
		h.elapsedTime += time.Minute
		h.Tick(math.MaxInt)
		h.commit()
	}
	require.True(t, h.IsEstablishedLeader())
	require.Greater(t, h.GetTerm(), term)
}

func TestAppendOfAnEarlierLeaderWithAForgottenGroupCountIsNotNew(t *testing.T) {
	var count wire.Writer
	Version{Number: 2}.encode(&count)
	for name, startEarlierLeader := range map[string]func(*testHost){
		"it committed the count": func(h *testHost) { h.consensus.Propose(raft.Entry{Kind: entryGroupCount, Data: count.Buffer}) },
		"it was elected later": func(h *testHost) {
			h.Apply(&raft.Entry{Kind: raft.EntryLeader, Term: h.GetTerm() + 1, Data: make([]byte, 3)})
		},
	} {
		h := newGrownLeader(t, 2)
		startEarlierLeader(h)
		// Without a GroupCount, the log has the entries of a leader that lacks proposeLowerGroupCount.
		for index := range int64(2 * windowLength) {
			require.NoError(t, h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: 500 + index}}).Err)
		}
		require.ErrorIs(t, h.resolveInNextTerm(t, 500), ErrSequenceTooOld, name)
	}
}

func TestAppendMayStayUnansweredDuringARecoveryAfterALeaderChange(t *testing.T) {
	h := newGrownLeader(t, 2)
	require.NoError(t, h.appendMapped(500, 2).Err)
	h.Replica = h.reloadBase(t, h.encodeBase)
	require.NoError(t, h.resolveInNextTerm(t, 499))
}

// resolveInNextTerm resolves sequence after an election and a recovery from a catalog that has the second group.
func (h *testHost) resolveInNextTerm(t *testing.T, sequence int64) error {
	h.startNextTerm(t)
	h.generation, h.topicGroupCount, h.hasRetainedGroups = 2, 2, true
	h.ProposeGroupCount(h.getGroupCountVersion(2))
	h.commit()
	_, isReady, err := h.ResolvePreviousAppend(&NamedProducer{Name: "truck", Sequence: sequence, GroupCount: 2, LastMappedGroupCount: 1}, 0)
	require.True(t, isReady)
	return err
}

func (h *testHost) appendMapped(sequence int64, groupCount int) Outcome {
	return h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: sequence, GroupCount: groupCount}})
}

func TestForgottenGroupCountOfASenderIsNotCommitted(t *testing.T) {
	h := newGrownLeader(t, 3)
	h.generation, h.topicGroupCount = 1, 1
	for _, groupCount := range []int{2, 3, 4} {
		_, _, err := h.ResolvePreviousAppend(&NamedProducer{Name: "truck", Sequence: 500, GroupCount: groupCount}, 0)
		require.ErrorIs(t, err, ErrStaleGroupCount)
		require.ErrorIs(t, h.appendMapped(500, groupCount).Err, ErrStaleGroupCount)
	}
	require.NoError(t, h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), GroupCount: 1}).Err)
	require.NoError(t, h.appendMapped(500, 1).Err)

	h.ProposeGroupCount(Version{1, 2}) // A growth can reach the log before the leader's catalog.
	require.NoError(t, h.appendMapped(501, 2).Err)
}

func newLeaderAboveItsCatalog(t *testing.T) *testHost {
	h := newLeader(t)
	h.generation, h.topicGroupCount = 1, 1
	h.ProposeGroupCount(Version{1, 2})
	h.commit()
	return h
}

func TestCatalogOverridesAForgottenGroupCountThatAnEarlierReleaseCommitted(t *testing.T) {
	h := newLeaderAboveItsCatalog(t)
	require.NoError(t, h.appendMapped(0, 2).Err)
	h.StartGroupCountCheck()(true)
	for sequence := range int64(2 * windowLength) {
		h.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: 1 + sequence, GroupCount: 1}})
	}
	require.EqualValues(t, 1+2*windowLength, h.GetProposedOffset())

	h.topicGroupCount = 2
	retry := &NamedProducer{Name: "truck", Sequence: 1, GroupCount: 2, LastMappedGroupCount: 1}
	_, isReady, _ := h.ResolvePreviousAppend(retry, 0)
	require.False(t, isReady, "the committed bounds are those of the forgotten growth")
	_, isReady, _ = h.ResolvePreviousAppend(retry, 0)
	require.False(t, isReady, "the repeated count is not committed")
	h.commit()
	_, _, err := h.ResolvePreviousAppend(retry, 0)
	require.ErrorIs(t, err, ErrSequenceTooOld)
	require.Nil(t, h.StartGroupCountCheck())
}

func TestCatalogThatMayLagOverridesNoGroupCount(t *testing.T) {
	for name, confirmCatalog := range map[string]func(*testHost) bool{
		"unconfirmed":  func(*testHost) bool { return false },
		"caught up":    func(h *testHost) bool { h.topicGroupCount = 2; return true },
		"next term":    func(h *testHost) bool { h.startNextTerm(t); return true },
		"later growth": func(h *testHost) bool { h.ProposeGroupCount(Version{1, 3}); h.commit(); return true },
		"reported bound": func(h *testHost) bool {
			_, isReady, err := h.ResolvePreviousAppend(&NamedProducer{Name: "truck", GroupCount: 2}, 0)
			require.True(t, isReady && err == nil)
			return true
		},
	} {
		h := newLeaderAboveItsCatalog(t)
		finish := h.StartGroupCountCheck()
		finish(confirmCatalog(h))
		require.ErrorIs(t, h.appendMapped(1, 1).Err, ErrStaleGroupCount, name)
	}
}

func TestSharedStateIncludesAnUncommittedGroupCount(t *testing.T) {
	h := newGrownLeader(t, 2)
	h.ProposeGroupCount(h.getGroupCountVersion(3))
	encoded, err := h.EncodeSharedState(&StateRequest{History: h.GetWholeHistory()}, nil)
	require.NoError(t, err)
	shared, err := h.DecodeSharedState(encoded)
	require.NoError(t, err)
	require.EqualValues(t, 3, shared.replica.state.GroupCount.Number)
}

func TestUpgradeFromVersion5KeepsTheSequenceBounds(t *testing.T) {
	h := newGrownLeaderAtVersion(t, 3, version.Cluster5)
	h.ProposeClusterVersion(version.Cluster6)
	h.commit()
	require.Equal(t, version.Cluster6, h.GetState().GetClusterVersion())
	_, _, err := h.ResolvePreviousAppend(&NamedProducer{Name: "truck", Sequence: 199, GroupCount: 3, LastMappedGroupCount: 1}, 0)
	require.NoError(t, err)
}
