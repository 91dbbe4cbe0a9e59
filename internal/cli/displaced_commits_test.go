package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

func TestDisplacedCommitMarkerCoversOnlyItsOwnBatches(t *testing.T) {
	commits := displacedCommits{}
	for _, offset := range []int64{12, 14, 16} {
		marker := batch.BuildMarker(batch.Marker{ProducerID: 7, IsCommit: offset != 14, OffsetCount: 1}, 0)
		marker.SetPosition(offset, 2)
		commits.addBatch(marker)
		require.False(t, commits.coversBatch(marker))
	}
	for _, test := range []struct {
		producerID, offset int64
		term               int32
		isCovered          bool
	}{{7, 10, 2, false}, {7, 11, 2, true}, {7, 11, 1, false}, {8, 11, 2, false}, {7, 13, 2, false}, {7, 15, 2, true}, {7, 17, 2, false}} {
		data := batch.BuildTransactional([]batch.Record{{}}, test.producerID, 0)
		data.SetPosition(test.offset, test.term)
		require.Equal(t, test.isCovered, commits.coversBatch(data), "%+v", test)
	}
}
