package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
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
		recovered.mergeState(SharedState{donor.Replica})
		if outcome := appendNamed(recovered, 0); outcome.Err == nil && !outcome.IsDuplicate {
			return errors.New("the retry was written again")
		}
		return nil
	}
	require.NoError(t, checkRetry(windowLength-1))
	expectedtest.RequireFailure(t, checkRetry(windowLength), "written again")
}
