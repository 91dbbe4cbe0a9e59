package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const revokedOwner = 1000

func (h *testHost) IsOwnerRevoked(owner uint64) bool { return owner == revokedOwner }

func TestNewOwnerOfAReleasedNameInheritsNothing(t *testing.T) {
	for _, previousEpoch := range []int64{0, 9} {
		h := newLeader(t)
		appendNamed := func(owner uint64, epoch, sequence int64) Outcome {
			named := &NamedProducer{Name: "truck", Epoch: epoch, Sequence: sequence}
			return h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: named, Owner: owner})
		}
		for sequence := range int64(3) {
			require.Equal(t, Outcome{BaseOffset: sequence}, appendNamed(revokedOwner, previousEpoch, sequence))
		}
		last, _, err := h.FindProducer("truck", 1, 0)
		require.NoError(t, err)
		require.Nil(t, last)
		require.Equal(t, Outcome{BaseOffset: 3}, appendNamed(1, 0, 1))
		require.Equal(t, Outcome{Err: ErrSequenceTooOld}, appendNamed(1, 0, 0))
		require.Equal(t, Outcome{BaseOffset: 4}, appendNamed(1, 0, 2))
		require.Equal(t, Outcome{BaseOffset: 3, IsDuplicate: true}, appendNamed(1, 0, 1))
		require.Equal(t, Outcome{Err: ErrProducerOwner}, appendNamed(2, 0, 3))
		require.Equal(t, Outcome{Err: ErrProducerOwner}, appendNamed(revokedOwner, previousEpoch, 3))
	}
}

func TestRetryOfARevokedOwnersAppendIsADuplicate(t *testing.T) {
	h := newLeader(t)
	appendNamed := func(owner, fingerprint uint64) Outcome {
		named := &NamedProducer{Name: "truck", Sequence: 1, Fingerprint: fingerprint}
		return h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: named, Owner: owner})
	}
	require.Equal(t, Outcome{}, appendNamed(revokedOwner, 7))
	require.Equal(t, Outcome{IsDuplicate: true}, appendNamed(1, 7))
	require.Equal(t, Outcome{BaseOffset: 1}, appendNamed(1, 8))
}
