package segment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func TestMovedFileIsInOneStoreAfterAnyCrashAndLosesItsMarks(t *testing.T) {
	log := generateLog(1, 3)
	offsets := segment.Range{End: log.End}
	for operationNumber, isDone := 1, false; !isDone; operationNumber++ {
		for seed := range uint64(8) {
			files := memfs.New(seed)
			openAt := func(directory string) *segment.Store {
				store, _, err := segment.Open(files, directory, segment.Options{})
				require.NoError(t, err)
				return store
			}
			source, destination := openAt("/source"), openAt("/destination")
			writeAndSync(t, source, log.Batches)
			rewriter, err := source.NewRewriter(offsets)
			require.NoError(t, err)
			progress := segment.Progress{CleanPoint: log.End, PurgedPoint: log.End}
			require.NoError(t, rewriter.Append(&segment.Block{Range: offsets}, log.GetBytes(offsets), log.End, progress, &vfs.Usage{}))
			require.NoError(t, rewriter.Commit(&vfs.Usage{}))
			_, _, err = source.DeleteStep(0)
			require.NoError(t, err)
			require.NoError(t, files.SyncDirectory("/source"))

			files.FailPowerAt(operationNumber)
			_, err = destination.MoveFile(source, offsets)
			isDone = err == nil
			isMoved := isDone
			if seed%2 == 0 { // what a restarted process finds must survive a later power loss
				files.RestartProcess()
				isMoved = len(openAt("/destination").GetCoverage().Durable) > 0
			}
			files.PowerCycle()
			source, destination = openAt("/source"), openAt("/destination")
			holder, other := source, destination
			if isMoved || len(destination.GetCoverage().Durable) > 0 {
				holder, other = destination, source
			}
			require.Equal(t, []segment.Range{offsets}, holder.GetCoverage().Durable, "operation %d", operationNumber)
			requireContent(t, holder, log)
			require.Empty(t, other.GetCoverage().Written)
			require.Zero(t, destination.GetCoverage().CompactedThrough+destination.GetCoverage().PurgedThrough)
		}
	}
}
