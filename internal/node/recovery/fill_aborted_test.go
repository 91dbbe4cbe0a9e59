package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/storage/segment"
)

func TestFillBelowThePurgePointOmitsAbortedRecords(t *testing.T) {
	t.Parallel()
	buildRecord := func(producerID int64) batch.Batch { return batch.BuildTransactional([]batch.Record{{}}, producerID, 0) }
	var log []segment.Batch
	for offset, data := range []batch.Batch{
		buildRecord(1), buildRecord(2), batch.Build([]batch.Record{{}}), buildRecord(3),
		batch.BuildMarker(batch.Marker{ProducerID: 1, IsCommit: true, OffsetCount: 4}, 0),
		batch.BuildMarker(batch.Marker{ProducerID: 2, OffsetCount: 4}, 0),
		batch.BuildMarker(batch.Marker{ProducerID: 3, IsCommit: true, OffsetCount: 3}, 0),
	} {
		data.SetPosition(int64(offset), 1)
		log = append(log, segment.Batch{Data: data})
	}
	for name, c := range map[string]struct {
		filledEnd, copyEnd, purgePoint int64
		copyEndErr                     error
		expected                       []int64
	}{
		"markers in the fill":              {7, 7, 7, nil, []int64{0, 2, 3, 4, 5, 6}},
		"markers after the fill":           {4, 7, 7, nil, []int64{0, 2, 3}},
		"a block across the purge point":   {7, 7, 6, nil, []int64{0, 2, 3, 4, 5, 6}},
		"the log still lists the abort":    {4, 7, 5, nil, []int64{0, 1, 2, 3}},
		"the copy ends before a marker":    {4, 6, 7, errOffsetNotInCopy, []int64{0, 2}},
		"a failed read decides no outcome": {4, 6, 7, nodeerr.ErrUnavailable, nil},
	} {
		var options segment.Options
		readCopy := func(offsets segment.Range, done func([]segment.Block, error)) {
			if offsets.Start >= c.copyEnd {
				done(nil, c.copyEndErr)
			} else {
				done(options.EncodeBlocks(log[offsets.Start:offsets.Start+1], true), nil)
			}
		}
		var offsets []int64
		removeAborted(options, options.EncodeBlocks(log[:c.filledEnd], true), c.purgePoint, readCopy, func(blocks []segment.Block, err error) {
			require.Equal(t, c.expected == nil, err != nil, name)
			for _, block := range blocks {
				raw, err := block.AppendBatches(nil)
				require.NoError(t, err)
				for data := range batch.Split(raw) {
					offsets = append(offsets, data.GetBaseOffset())
				}
			}
		})
		require.Equal(t, c.expected, offsets, name)
	}
}
