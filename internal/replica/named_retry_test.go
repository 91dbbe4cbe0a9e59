package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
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
	previous, _, err = h.ResolvePreviousAppend(retry, 0)
	require.NoError(t, err)
	require.False(t, previous.IsDuplicate)
	require.Nil(t, previous.Last)
}

func TestLostAppendsAreResentInOrderAfterAGrowth(t *testing.T) {
	h := newLeader(t)
	appendReading := func(sequence int64) {
		h.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: sequence}})
		h.commit()
	}
	isDuplicate := func(sequence int64) bool {
		previous, _, err := h.ResolvePreviousAppend(&NamedProducer{Name: "truck", Sequence: sequence, GroupCount: 3}, 0)
		require.NoError(t, err)
		return previous.IsDuplicate
	}
	for sequence := range int64(3) {
		appendReading(sequence + 1)
	}
	h.ProposeGroupCount(h.getGroupCountVersion(3))
	h.commit()
	h.state.addLostRanges([]segment.Range{{Start: 1, End: 3}})
	require.Equal(t, []bool{true, false, false}, []bool{isDuplicate(1), isDuplicate(2), isDuplicate(3)})
	appendReading(2)
	require.Equal(t, []bool{true, true, false}, []bool{isDuplicate(1), isDuplicate(2), isDuplicate(3)})
	appendReading(3)
	require.True(t, isDuplicate(3))
}

func TestProducerLookupNamesNoLostAppend(t *testing.T) {
	h := newLeader(t)
	for sequence := range int64(6) {
		h.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: 10 * (sequence + 1), GroupCount: 2}})
	}
	h.ProposeGroupCount(h.getGroupCountVersion(3))
	h.commit()
	for _, expected := range []struct{ lostStart, sequence, offset int64 }{{6, 60, 5}, {5, 50, 4}, {1, 19, -1}} {
		h.state.addLostRanges([]segment.Range{{Start: expected.lostStart, End: 7}})
		last, offset, err := h.FindProducer("truck", 0, 3)
		require.NoError(t, err)
		require.Equal(t, []int64{expected.sequence, expected.offset}, []int64{last.Sequence, offset})

		previous, _, err := h.ResolvePreviousAppend(&NamedProducer{Name: "truck", Sequence: 99, GroupCount: 3}, 0)
		require.NoError(t, err)
		require.Equal(t, []int64{expected.sequence, expected.offset}, []int64{previous.Last.Sequence, previous.Offset})
	}
}

func TestProducerWhoseOnlyAppendIsLostIsUnknown(t *testing.T) {
	h := newLeader(t)
	h.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: 1}})
	h.commit()
	h.state.addLostRanges([]segment.Range{{Start: 0, End: 1}})
	last, _, err := h.FindProducer("truck", 0, 0)
	require.NoError(t, err)
	require.Nil(t, last)
}

func TestRangeThatLeavesTheFullListMayBeLost(t *testing.T) {
	r := &Replica{state: State{NextOffset: 3 * maxLostRangeCount, clusterVersion: version.Cluster5}}
	var ranges []segment.Range
	for index := range int64(maxLostRangeCount + 1) {
		ranges = append(ranges, segment.Range{Start: 2 * index, End: 2*index + 1})
	}
	r.state.addLostRanges(ranges[1:])
	require.False(t, r.MayBeLost(2))
	r.state.addLostRanges(ranges[:1])
	require.False(t, r.isLost(rememberedAppend{offset: 2}))
	require.True(t, r.MayBeLost(2))
}

func TestProducerResumesAfterItsLastStoredAppend(t *testing.T) {
	h := newLeader(t)
	appendReading := func(sequence int64, fingerprint uint64) {
		h.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: sequence, Fingerprint: fingerprint}})
		h.commit()
	}
	appendReading(1, 1)
	for offset := int64(1); offset <= 3; offset++ {
		appendReading(2, uint64(offset))
		require.Equal(t, offset+1, h.state.NextOffset, "other content at a lost sequence is written")
		appendReading(2, 9)
		require.Equal(t, offset+1, h.state.NextOffset, "other content at a stored sequence is refused")
		h.state.addLostRanges([]segment.Range{{Start: offset, End: offset + 1}})
		last, lastOffset, err := h.FindProducer("truck", 0, 0)
		require.NoError(t, err)
		require.Equal(t, []int64{1, 0}, []int64{last.Sequence, lastOffset})
		appendReading(1, 9)
		require.Equal(t, offset+1, h.state.NextOffset)
	}
}
