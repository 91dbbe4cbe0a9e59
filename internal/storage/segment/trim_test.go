package segment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs/memfs"
)

func deleteExpiredFiles(store *segment.Store, logStart int64) (err error) {
	for isDone := false; !isDone && err == nil; {
		isDone, _, err = store.DeleteStep(logStart)
	}
	return err
}

func trimStore(store *segment.Store, logStart int64) error {
	err := deleteExpiredFiles(store, logStart)
	trimmer := store.NewTrimmer(logStart, func(segment.Trim) bool { return true })
	for isDone := trimmer == nil; !isDone && err == nil; {
		isDone, _, err = trimmer.Step()
	}
	if err != nil {
		return err
	}
	return deleteExpiredFiles(store, logStart)
}

func TestTrimSurvivesAPowerLossAtAnyOperation(t *testing.T) {
	originalFS, log := memfs.New(1), generateLog(1, 50)
	original := openStore(t, originalFS)
	writeAndSync(t, original, log.Batches)
	retained := segment.Range{Start: log.GetBoundary(41), End: log.End}
	for operationNumber, isDone := 1, false; !isDone; operationNumber++ {
		fs := originalFS.Clone()
		store := openStore(t, fs)
		fs.FailPowerAt(operationNumber)
		isDone = trimStore(store, retained.Start) == nil
		fs.PowerCycle()
		store = openStore(t, fs)
		scrubStore(t, store)
		require.NoError(t, trimStore(store, retained.Start))

		data, err := segmenttest.ReadRange(store, retained, 1<<20)
		require.NoError(t, err)
		require.Equal(t, log.GetBytes(retained), data)
		coverage := store.GetCoverage()
		require.Zero(t, coverage.DamageCount)
		require.Equal(t, original.GetCoverage().EndDigest, coverage.EndDigest)
		require.Less(t, coverage.RawBytes, original.GetCoverage().RawBytes/3)
	}
}
