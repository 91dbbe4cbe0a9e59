package batch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestMarkerHasKafkasFormat(t *testing.T) {
	t.Parallel()
	for isCommit, expectedType := range map[bool]kmsg.ControlRecordKeyType{false: kmsg.ControlRecordKeyTypeAbort, true: kmsg.ControlRecordKeyTypeCommit} {
		marker := Marker{ProducerID: 1 << 50, ProducerEpoch: 3, CoordinatorEpoch: 9, IsCommit: isCommit, OffsetCount: 300, Page: []byte("page")}
		data := BuildMarker(marker, 5)
		require.Equal(t, marker, data.DecodeMarker())
		require.Equal(t, isCommit, data.IsCommitMarker())
		require.Equal(t, data.computeChecksum(), data.GetChecksum())
		require.NoError(t, data.VisitRecords(func(record *Record) bool {
			var key kmsg.ControlRecordKey
			var value kmsg.EndTxnMarker
			require.NoError(t, key.ReadFrom(record.Key))
			require.NoError(t, value.ReadFrom(record.Value))
			require.Equal(t, expectedType, key.Type)
			require.EqualValues(t, 9, value.CoordinatorEpoch)
			return true
		}))
	}
}

func TestOnlyTheServerWritesMarkersAndBatchesWithoutASequence(t *testing.T) {
	t.Parallel()
	rules := Rules{IsTransactional: true}
	_, err := rules.Validate(BuildMarker(Marker{}, 0))
	require.ErrorIs(t, err, ErrUnsupported)
	_, err = rules.Validate(BuildTransactional([]Record{{}}, 1, 0))
	require.ErrorIs(t, err, ErrInvalidRecord)
	_, err = rules.Validate(Build([]Record{{}}))
	require.ErrorIs(t, err, ErrInvalidRecord)
}
