package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The test host translates foreignOwner to translatedOwner below restoredEnd.
const foreignOwner, translatedOwner, restoredEnd = 2000, 2001, 2

func (h *testHost) GetCurrentOwner(stored uint64, offset int64) uint64 {
	if stored == foreignOwner && offset < restoredEnd {
		return translatedOwner
	}
	return stored
}

func (h *testHost) appendAsOwner(owner uint64, sequence int64) Outcome {
	named := &NamedProducer{Name: "truck", Sequence: sequence, Fingerprint: 7}
	return h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: named, Owner: owner})
}

func TestNamedProducerContinuesUnderItsCurrentOwner(t *testing.T) {
	for name, owners := range map[string]struct{ stored, current uint64 }{
		"restore from another cluster": {foreignOwner, translatedOwner},
		"authentication turned on":     {anonymousOwner, 1},
		"authentication turned off":    {1, anonymousOwner},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLeader(t)
			for sequence := range int64(restoredEnd) {
				require.Equal(t, Outcome{BaseOffset: sequence}, h.appendAsOwner(owners.stored, sequence))
			}
			last, _, err := h.FindProducer("truck", owners.current, 0)
			require.NoError(t, err)
			require.EqualValues(t, 1, last.Sequence)
			require.Equal(t, Outcome{BaseOffset: 1, IsDuplicate: true}, h.appendAsOwner(owners.current, 1))
			require.Equal(t, Outcome{BaseOffset: 2}, h.appendAsOwner(owners.current, 2))
			require.Equal(t, Outcome{BaseOffset: 0, IsDuplicate: true}, h.appendAsOwner(owners.current, 0), "the new owner keeps the remembered appends")
			if owners.current != anonymousOwner {
				require.Equal(t, Outcome{Err: ErrProducerOwner}, h.appendAsOwner(2, 3))
			}
		})
	}
}

func TestTranslatedOwnerGetsNoProducerOfAnotherUser(t *testing.T) {
	h := newLeader(t)
	require.Equal(t, Outcome{}, h.appendAsOwner(foreignOwner, 0))
	require.Equal(t, Outcome{Err: ErrProducerOwner}, h.appendAsOwner(2, 1))
	for sequence := int64(1); sequence <= restoredEnd; sequence++ {
		require.Equal(t, Outcome{BaseOffset: sequence}, h.appendAsOwner(foreignOwner, sequence))
	}
	require.Equal(t, Outcome{Err: ErrProducerOwner}, h.appendAsOwner(translatedOwner, 3), "the last append is from this cluster")
}
