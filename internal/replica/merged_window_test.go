package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveryKeepsANamedAppendThatPrecedesFiveLostOnes(t *testing.T) {
	appendNamed := func(h *testHost, sequence int64) Outcome {
		return h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: sequence}})
	}
	checkRetry := func(lostCount int64) error {
		recovered, donor := newLeader(t), newLeader(t)
		recovered.append(Proposal{Batch: buildBatch(-1, -1, -1, 1)}) // segments hold no names
		for sequence := range 1 + lostCount {
			require.NoError(t, appendNamed(donor, sequence).Err)
		}
		recovered.mergeState(SharedState{replica: donor.Replica})
		if outcome := appendNamed(recovered, 0); outcome.Err == nil && !outcome.IsDuplicate {
			return errors.New("the retry was written again")
		}
		require.Equal(t, Outcome{BaseOffset: 1}, appendNamed(recovered, max(1, lostCount+1-windowLength)), "a remembered lost append is written")
		return nil
	}
	require.NoError(t, checkRetry(windowLength-1))
	require.NoError(t, checkRetry(windowLength))
	require.NoError(t, checkRetry(3*windowLength))
}

func TestNamedSnapshotOfAnotherGenerationIsIgnored(t *testing.T) {
	appendNamed := func(h *testHost) Outcome {
		return h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck"}})
	}
	for generation, isDuplicate := range []bool{true, false} {
		recovered, donor := newLeader(t), newLeader(t)
		recovered.append(Proposal{Batch: buildBatch(-1, -1, -1, 1)})
		require.NoError(t, appendNamed(donor).Err)
		encoded, err := newLeader(t).EncodeSharedState(&StateRequest{Generation: uint64(generation)}, donor.EncodeNamedSnapshot())
		require.NoError(t, err)
		shared, err := recovered.DecodeSharedState(encoded)
		require.NoError(t, err)
		recovered.mergeState(shared)
		require.Equal(t, isDuplicate, appendNamed(recovered).IsDuplicate)
	}
}
