package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const revokedOwner, recreatedOwner = 1000, 1001

// recreatedUsers has the name that a front end sends with an owner's appends.
var recreatedUsers = map[uint64]string{recreatedOwner: "driver"}

func (h *testHost) IsSameUser(owner uint64, name string) bool {
	return owner == revokedOwner && name == recreatedUsers[recreatedOwner]
}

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

func TestCopyOfARevokedOwnersAppendIsRefusedOnlyForTheSameUser(t *testing.T) {
	for _, owner := range []uint64{recreatedOwner, 1} {
		h := newLeader(t)
		appendNamed := func(owner uint64, epoch int64) Outcome {
			named := &NamedProducer{Name: "truck", Epoch: epoch, Sequence: 1, Fingerprint: 7, RecreatedUser: recreatedUsers[owner]}
			return h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: named, Owner: owner})
		}
		require.Equal(t, Outcome{}, appendNamed(revokedOwner, 0))
		if owner == recreatedOwner {
			require.Equal(t, Outcome{Err: ErrAmbiguousRetry}, appendNamed(owner, 0))
			require.Equal(t, Outcome{BaseOffset: 1}, appendNamed(owner, 1))
		} else {
			require.Equal(t, Outcome{BaseOffset: 1}, appendNamed(owner, 0))
		}
	}
}

func TestPreviousPartitionRefusesTheRetryOfARecreatedUser(t *testing.T) {
	h := newLeader(t)
	named := NamedProducer{Name: "truck", Sequence: 1, Fingerprint: 7, GroupCount: 2}
	h.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: new(named), Owner: revokedOwner})
	h.ProposeGroupCount(h.getGroupCountVersion(3))
	h.commit()
	named.GroupCount = 3
	for owner, expected := range map[uint64]error{recreatedOwner: ErrAmbiguousRetry, 1: nil} {
		named.RecreatedUser = recreatedUsers[owner]
		previous, _, err := h.ResolvePreviousAppend(&named, owner)
		require.Equal(t, expected, err)
		require.False(t, previous.IsDuplicate)
	}
}
