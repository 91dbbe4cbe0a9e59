package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
)

// advanceLogAtEachRead moves both ends of the log by three blocks for each block that is read.
func (f *fakeNode) advanceLogAtEachRead() {
	f.offsets, f.blockRawBytes = segment.Range{End: 128 * blockLength}, 1
	f.beforeRead = func(offset int64) error {
		if offset < f.offsets.Start {
			return newTransientError("the offset is below the log start")
		}
		f.offsets = segment.Range{Start: f.offsets.Start + 3*blockLength, End: f.offsets.End + 3*blockLength}
		return nil
	}
}

func (f *fakeNode) requireRetainedRecords() {
	require.NoError(f.t, f.createBackup())
	m, err := verifyBackup(f.t.Context(), f.path)
	require.NoError(f.t, err)
	copied := m.Groups[2]
	require.LessOrEqual(f.t, copied.Offsets.Start, f.offsets.Start, "the copy lacks a record that the cluster retains")
	require.GreaterOrEqual(f.t, copied.Offsets.End, int64(128*blockLength))
	require.Greater(f.t, copied.Offsets.End-copied.Offsets.Start, int64(16*blockLength))
	require.False(f.t, copied.IsTruncated)
	for index, next := range copied.Chunks[1:] {
		require.Equal(f.t, copied.Chunks[index].End, next.Start)
	}
}

func TestCopyThatRetentionOutrunsKeepsTheNewestRecords(t *testing.T) {
	f := startFakeNode(t)
	f.advanceLogAtEachRead()
	f.requireRetainedRecords()
}

func TestCutThatRetentionOutrunsKeepsTheNewestRecords(t *testing.T) {
	c := startFakeCoordinator(t)
	c.catalog.Topics = c.catalog.Topics[:2]
	c.advanceLogAtEachRead()
	advanceLog := c.beforeRead
	c.beforeRead = func(offset int64) error {
		c.markers = append(c.markers, 2)
		return advanceLog(offset)
	}
	c.requireRetainedRecords()
	require.Equal(t, 1, c.holdCount)
}
