package cli

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

// buildIdempotentBatch has one record per character of keys, with the producer ID, epoch and sequence 0.
func buildIdempotentBatch(keys string, baseOffset int64, term int32) batch.Batch {
	var records []batch.Record
	for _, key := range []byte(keys) {
		records = append(records, batch.Record{Key: []byte{key}, Value: []byte("value"), Timestamp: 1})
	}
	data := batch.Build(records)
	binary.BigEndian.PutUint64(data[43:], 0)
	binary.BigEndian.PutUint16(data[51:], 0)
	binary.BigEndian.PutUint32(data[53:], 0)
	data.SetPosition(baseOffset, term)
	return data
}

func TestResendIsRecognizedAfterCompaction(t *testing.T) {
	for name, test := range map[string]struct {
		logKeys, removedKeys string
		isResend             bool
	}{
		"first record removed":   {"abc", "a", true},
		"last records removed":   {"abc", "bc", true},
		"other remaining record": {"abx", "a", false},
		"other offset deltas":    {"acb", "a", false},
		"other offset count":     {"abcd", "a", false},
	} {
		t.Run(name, func(t *testing.T) {
			displaced, index := buildIdempotentBatch("abc", 0, 1), newResends()
			filtered, err := buildIdempotentBatch(test.logKeys, 10, 2).AppendFiltered(nil, func(record batch.KeyedRecord) bool {
				return !slices.Contains([]byte(test.removedKeys), record.Key[0])
			})
			require.NoError(t, err)
			index.addDisplacedBatch(displaced)
			index.addLogBatch(filtered)
			position, isFound := index.findResend(displaced)
			require.Equal(t, test.isResend, isFound)
			if isFound {
				require.Equal(t, batchPosition{term: 2, offset: 10, isInLog: true}, position)
			}
		})
	}
}
