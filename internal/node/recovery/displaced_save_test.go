package recovery

import (
	"bytes"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/datadir"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

func TestDamagedBlockOfAQuarantinedStoreCostsNoOtherRecord(t *testing.T) {
	files := writeTerms(t, 5, 0)
	source, _, err := segment.Open(files, "/store", segment.Options{})
	require.NoError(t, err)
	for _, file := range files.ListFiles() {
		opened, err := files.Open(file.Path, vfs.Existing)
		require.NoError(t, err)
		content := vfs.NewBuffer(int(file.Size))
		_, err = opened.ReadAt(content, 0)
		require.NoError(t, err)
		if index := bytes.Index(content, []byte("term-3")); index >= 0 {
			require.NoError(t, files.FlipBit(file.Path, int64(8*index)))
		}
	}
	s := &Service{Context: &process.Context{}, Dependencies: Dependencies{FS: files}}
	_, err = s.saveRecentRecords(source, nil, "/displaced/2-1", &quarantinedRanges{{End: 5}})
	require.NoError(t, err)
	saved, _, err := segment.Open(files, path.Join("/displaced/2-1", datadir.DisplacedRecentName), segment.Options{})
	require.NoError(t, err)
	require.Equal(t, []segment.Range{{End: 2}, {Start: 3, End: 5}}, saved.GetCoverage().Written)
}
