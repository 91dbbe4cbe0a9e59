package datadir_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func TestSecondaryThatReturnsToBeforeItsLastSyncIsNoticed(t *testing.T) {
	m := newMachine(t, 1)
	first := m.start("/a", "/b")
	snapshot := m.disk.Clone()
	snapshot.PowerCycle()
	require.NoError(t, vfs.WriteSmallFile(first.Disks.Span.NewView(func() int { return 1 }), first.GetCurrentDirectory()+"/1.seg", nil))
	m.restoreDirectory("/b", snapshot)
	require.NotEqual(t, first.GetIncarnation(), m.start("/a", "/b").GetIncarnation())
}

// Each goroutine copies the secondary just before a sync of its own, while the others' syncs share their confirmations.
func TestSecondaryThatLosesOneOfSeveralConcurrentSyncsIsNoticed(t *testing.T) {
	const writerCount = 8
	m := newMachine(t, 1)
	first := m.start("/a", "/b")
	view := first.Disks.Span.NewView(func() int { return 1 })
	before, after := make([]*memfs.FS, writerCount), make([]*memfs.FS, writerCount)
	var writers sync.WaitGroup
	for index := range writerCount {
		file, err := view.Open(fmt.Sprintf("%s/%d.seg", first.GetCurrentDirectory(), index), vfs.Create)
		require.NoError(t, err)
		writers.Go(func() {
			assert.NoError(t, file.Allocate(vfs.Alignment))
			before[index] = m.disk.Clone()
			assert.NoError(t, errors.Join(file.Sync(), file.Close()))
			after[index] = m.disk.Clone()
		})
	}
	writers.Wait()
	for index := range writerCount {
		before[index].PowerCycle()
		after[index].PowerCycle()
		m.disk = after[index].Clone()
		require.Equal(t, first.GetIncarnation(), m.start("/a", "/b").GetIncarnation(), "a power loss is no rollback")
		m.disk = after[index]
		m.restoreDirectory("/b", before[index])
		require.NotEqual(t, first.GetIncarnation(), m.start("/a", "/b").GetIncarnation())
	}
}
