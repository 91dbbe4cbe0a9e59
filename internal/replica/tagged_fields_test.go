package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// newReplicaWithOptionalState has every value that cluster version 4 stores as a sentinel.
func newReplicaWithOptionalState(clusterVersion version.Cluster) *Replica {
	r := &Replica{state: State{
		NextOffset: 50, PurgeCandidate: 40, PurgeCandidateTime: 1234, HasPurgeWaitStarted: true,
		lostRanges: []segment.Range{{Start: 3, End: 5}}, unlistedLossEnd: new(int64(7)), clusterVersion: clusterVersion,
	}}
	named := r.producers.getOrCreate(producerKey{-1, "truck"})
	named.windowCount, named.window[0], named.window[1] = 2, rememberedAppend{9, 77, 30}, rememberedAppend{4, floorCheck, 20}
	kafka := r.producers.getOrCreate(producerKey{id: 5})
	kafka.windowCount, kafka.abandoned = 1, &BatchList{{sequence: 3, check: 99}}
	return r
}

func TestOptionalStateSurvivesEachEncoding(t *testing.T) {
	var floor, flaggedTime wire.Writer
	floor.PutUint(floorCheck)
	flaggedTime.PutInt(1234 + purgeWaitFlag)
	for _, clusterVersion := range []version.Cluster{version.Cluster4, version.Cluster5} {
		source := newReplicaWithOptionalState(clusterVersion)
		encoded := source.EncodeState()
		decoded, err := newLeader(t).decodeDetachedState(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, decoded.EncodeState())
		require.True(t, decoded.state.HasPurgeWaitStarted)
		require.EqualValues(t, 1234, decoded.state.PurgeCandidateTime)
		require.Equal(t, source.state.lostRanges, decoded.state.lostRanges)
		require.EqualValues(t, 7, decoded.state.getUnlistedLossEnd())
		require.Equal(t, source.producers.list, decoded.producers.list)
		for _, sentinel := range []string{string(floor.Buffer), string(flaggedTime.Buffer)} {
			if clusterVersion == version.Cluster4 {
				require.Contains(t, string(encoded), sentinel)
			} else {
				require.NotContains(t, string(encoded), sentinel)
			}
		}
		for _, p := range source.producers.list {
			var w wire.Writer
			p.encodeWhole(&w, source.state.usesTaggedFields(), storedBounds{})
			whole, _ := decodeWholeProducer(&wire.Reader{Buffer: w.Buffer})
			require.Equal(t, *p, whole)
		}
	}
}

func TestStateWithAnUnknownTagIsMalformed(t *testing.T) {
	w := wire.Writer{Buffer: newReplicaWithOptionalState(version.Cluster5).EncodeState()}
	w.PutField(31, func(field *wire.Writer) { field.PutInt(1) })
	_, err := newLeader(t).DecodeState(w.Buffer)
	require.ErrorIs(t, err, wire.ErrMalformed)
}

// resolveUnansweredAppend resolves an append that was first sent with one group, and that later ones have overtaken.
func (h *testHost) resolveUnansweredAppend(t *testing.T, sequence int64, groupCount int) error {
	_, isReady, err := h.ResolvePreviousAppend(&NamedProducer{Name: "truck", Sequence: sequence, GroupCount: groupCount, LastMappedGroupCount: 1}, 0)
	require.True(t, isReady)
	return err
}

func (h *testHost) installOwnCheckpoint(t *testing.T) {
	install, err := h.DecodeState(h.EncodeState())
	require.NoError(t, err)
	install()
}

func TestSequenceBoundsAreReplicatedState(t *testing.T) {
	const lastStored = 100 + 2*windowLength - 1 // with one group
	commitGrowth := func(h *testHost) {
		h.ProposeGroupCount(h.getGroupCountVersion(3))
		h.commit()
	}
	for name, change := range map[string]func(*testHost){
		"checkpoint after the growth":  func(h *testHost) { commitGrowth(h); h.installOwnCheckpoint(t) },
		"checkpoint before the growth": func(h *testHost) { h.installOwnCheckpoint(t); commitGrowth(h) },
		"eviction before the growth":   func(h *testHost) { h.evictAll(); commitGrowth(h) },
		"eviction and a later append": func(h *testHost) {
			h.evictAll()
			require.NoError(t, h.appendMapped(300, 2).Err)
			commitGrowth(h)
		},
	} {
		h := newGrownLeader(t, 2)
		for index := range int64(2 * windowLength) {
			require.NoError(t, h.appendMapped(200+index, 2).Err)
		}
		change(h)
		require.NoError(t, h.resolveUnansweredAppend(t, lastStored+1, 3), name)
		require.ErrorIs(t, h.resolveUnansweredAppend(t, lastStored, 3), ErrSequenceTooOld, name)
	}
}

func TestAppendMayStayUnansweredDuringACheckpointAndAMetadataRecovery(t *testing.T) {
	for _, firstVersion := range []version.Cluster{version.Cluster4, version.Cluster5} {
		h := newGrownLeaderAtVersion(t, 2, firstVersion)
		h.ProposeClusterVersion(version.Cluster5)
		require.NoError(t, h.appendMapped(500, 2).Err)
		h.installOwnCheckpoint(t)
		require.NoError(t, h.resolveInNextTerm(t, 499))
	}
}

func TestEvictedProducerLosesDiscardedSequenceBounds(t *testing.T) {
	for name, discardBounds := range map[string]func(*testHost){
		"forgotten growth": func(h *testHost) {
			h.generation, h.topicGroupCount = 1, 3
			h.ProposeGroupCount(Version{1, 1})
			h.ProposeGroupCount(Version{1, 3})
			h.commit()
		},
		"recovery of the group": func(h *testHost) {
			h.Apply(&raft.Entry{Kind: raft.EntryLeader, Term: raft.GetFirstTerm(2), Index: 999, Data: []byte{0, 0, 0, 1}})
		},
	} {
		for _, isEvicted := range []bool{false, true} {
			h := newGrownLeader(t, 3)
			if isEvicted {
				h.evictAll()
			}
			require.NoError(t, h.resolveUnansweredAppend(t, 199, 3), name)
			discardBounds(h)
			require.ErrorIs(t, h.resolveUnansweredAppend(t, 199, 3), ErrSequenceTooOld, name)
		}
	}
}

func TestRetainedGroupsOfTheLeaderDecideOnEveryReplica(t *testing.T) {
	h := newGrownLeader(t, 2)
	require.NoError(t, h.appendMapped(500, 2).Err)
	h.generation, h.topicGroupCount, h.hasRetainedGroups = 2, 2, true
	h.ProposeGroupCount(h.getGroupCountVersion(2))
	h.hasRetainedGroups = false // as on a follower with an older catalog
	h.commit()
	require.NoError(t, h.resolveUnansweredAppend(t, 499, 2))
}

func TestNamedSnapshotKeepsAFloor(t *testing.T) {
	h := newGrownLeader(t, 2)
	source := h.producers.list[0]
	source.window[windowLength-1].check = floorCheck
	state := h.NewStoredState(10)
	state.AddNamedSnapshot(h.EncodeNamedSnapshot(), &StateRequest{History: h.GetWholeHistory()}, true)
	require.Equal(t, source.window, state.replica.producers.list[0].window)
}
