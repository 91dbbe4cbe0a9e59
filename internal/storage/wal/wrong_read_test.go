package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
)

func TestOneWrongReadNeverShortensTheLog(t *testing.T) {
	fs, _ := newFilledLog(t)
	totalCount := 0
	fs.SetReadHook(func(string, int64, []byte) { totalCount++ })
	require.NoError(t, readLog(fs, testDirectory, ignorePayload))
	for wrongIndex := range totalCount {
		readCount := 0
		fs.SetReadHook(func(_ string, _ int64, data []byte) {
			if readCount++; readCount == wrongIndex+1 {
				clear(data)
			}
		})
		var lastSequence uint64
		err := readLog(fs, testDirectory, func(sequence uint64, _ []byte) error {
			lastSequence = sequence
			return nil
		})
		if err != nil {
			require.ErrorIs(t, err, vfs.ErrDamaged, "the caller reads again")
		} else {
			require.EqualValues(t, 10, lastSequence, "read %d", wrongIndex)
		}
	}
}

func TestOneWrongReadHidesNoPayloadFromASalvage(t *testing.T) {
	fs, _ := newFilledLog(t)
	totalCount := 0
	fs.SetReadHook(func(string, int64, []byte) { totalCount++ })
	require.NoError(t, SalvagePayloads(fs, testDirectory, ignorePayload))
	for wrongIndex := range totalCount {
		readCount, payloadCount := 0, 0
		fs.SetReadHook(func(_ string, _ int64, data []byte) {
			if readCount++; readCount == wrongIndex+1 {
				clear(data)
			}
		})
		require.NoError(t, SalvagePayloads(fs, testDirectory, func(uint64, []byte) error {
			payloadCount++
			return nil
		}))
		require.Equal(t, 10, payloadCount, "read %d", wrongIndex)
	}
}
