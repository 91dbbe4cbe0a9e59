package batch

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func validateInvalidRecords(t *testing.T, rules Rules, records []Record) *InvalidRecordsError {
	_, err := rules.Validate(Build(records))
	invalid, hasRecords := errors.AsType[*InvalidRecordsError](err)
	require.True(t, hasRecords, "%v", err)
	return invalid
}

func TestEveryInvalidRecordIsNamedWithItsOwnCause(t *testing.T) {
	t.Parallel()
	key := []byte("k")
	rules := Rules{RequiresKeys: true, MaxRecordBytes: 100, LimitsTimestamps: true, MinTimestamp: 10, MaxTimestamp: 20}
	records := []Record{
		{Key: key, Timestamp: 10}, {Key: key, Timestamp: 9}, {Key: key, Timestamp: noTimestamp}, {Key: key, Timestamp: 21},
		{Timestamp: 10}, {Key: key, Timestamp: 10, Value: make([]byte, 100)}, {Key: key, Timestamp: 20},
		{Key: key, Timestamp: 10, Headers: make([]Header, MaxHeaderCount+1)}, {Key: key, Timestamp: 21},
	}
	invalid := validateInvalidRecords(t, rules, records)
	require.ErrorIs(t, invalid, ErrInvalidRecord)
	require.NotErrorIs(t, invalid, ErrInvalidTimestamp)
	require.ErrorContains(t, invalid, "6 records are invalid, at indexes 1 3 4 5 7 8")
	expected := map[int]string{1: "timestamp 9", 3: "timestamp 21", 4: "no key", 5: "max.decompressed.message.bytes", 7: "headers", 8: "timestamp 21"}
	require.Len(t, invalid.Records, len(expected))
	for _, record := range invalid.Records {
		require.Contains(t, record.Message, expected[record.Index])
	}
	require.ErrorIs(t, validateInvalidRecords(t, rules, records[:4]), ErrInvalidTimestamp)
}

func TestListOfInvalidRecordsIsBounded(t *testing.T) {
	t.Parallel()
	invalid := validateInvalidRecords(t, Rules{RequiresKeys: true}, make([]Record, 3*MaxRecordErrors))
	require.Len(t, invalid.Records, MaxRecordErrors)
	require.Equal(t, 3*MaxRecordErrors, invalid.Count)
	require.Less(t, len(invalid.Error()), 256)
}
