package datadir_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/storage/vfs"
)

func TestSecondaryThatReturnsToBeforeItsLastSyncIsNoticed(t *testing.T) {
	m := newMachine(t, 1)
	first := m.start("/a", "/b")
	snapshot := m.disk.Clone()
	snapshot.PowerCycle()
	require.NoError(t, vfs.WriteSmallFile(first.Disks.Span.NewView(func() int { return 1 }), first.GetCurrentDirectory()+"/1.seg", nil))
	m.restoreDirectory("/b", snapshot)
	var err error
	if m.start("/a", "/b").GetIncarnation() == first.GetIncarnation() {
		err = errors.New("the rollback since the last probe is not noticed")
	}
	expectedtest.RequireFailure(t, err, "is not noticed")
}
