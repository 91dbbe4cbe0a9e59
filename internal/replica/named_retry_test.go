package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
)

func TestPreviousPartitionAcknowledgesNoLostAppend(t *testing.T) {
	h := newLeader(t)
	h.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: 1, GroupCount: 2}})
	h.ProposeGroupCount(h.getGroupCountVersion(3))
	h.commit()
	retry := &NamedProducer{Name: "truck", Sequence: 1, GroupCount: 3}
	previous, _, err := h.ResolvePreviousAppend(retry, 0)
	require.NoError(t, err)
	require.True(t, previous.IsDuplicate)

	h.state.addLostRanges([]segment.Range{{Start: 0, End: 1}})
	_, _, err = h.ResolvePreviousAppend(retry, 0)
	require.ErrorIs(t, err, ErrAppendLost)
}
