package compaction

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs/memfs"
)

func TestErasureDeletesAFileThatWasReplacedInPart(t *testing.T) {
	log := &segmenttest.Log{}
	log.Append([]batch.Record{{Key: []byte("person"), Value: []byte("secret")}}, 0)
	log.Append([]batch.Record{{Key: []byte("person")}}, 0)
	log.AppendRandom(rand.New(rand.NewPCG(1, 0)), 200, segmenttest.Shape{MaxRecordCount: 1, ValueBytes: 1000})
	for _, mustErase := range []bool{false, true} {
		r := newReplica(t, 1, segment.Options{BlockBytes: 4 << 10, SegmentBytes: 32 << 10})
		r.write(t, log.Batches)
		files := r.fs.ListFiles()
		firstPath := files[slices.IndexFunc(files, func(file memfs.FileInfo) bool { return strings.HasSuffix(file.Path, ".seg") })].Path
		r.compact(t, Target{CompactionPoint: 2, MustErase: mustErase})
		target := Target{CompactionPoint: log.End, MustErase: mustErase}
		r.compact(t, target)
		r.requireContent(t, log, target)
		require.Equal(t, mustErase, r.countFiles(firstPath) == 0)

		target.MustErase = true // a deadline that is set after the last pass
		require.Equal(t, !mustErase, IsNeeded(r.store.GetCoverage(), target))
		r.compact(t, target)
		r.requireContent(t, log, target)
		require.Zero(t, r.countFiles(firstPath))
	}
}
