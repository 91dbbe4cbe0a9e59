package stores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs/memfs"
)

type ignoredEvents struct{ Events }

func (ignoredEvents) HandleStoreOpen(*group.Group) {}
func (ignoredEvents) FinishStop()                  {}

type rootDirectory struct{ Directory }

func (rootDirectory) GetStoresDirectory() string { return "/" }

func TestRemovedStoreIsDeletedAfterItsLastUse(t *testing.T) {
	f := componenttest.NewFixture(t)
	var manager Manager
	manager.Init(f.Context, Dependencies{
		Disks: datadir.NewSingleDisk(memfs.New(1), "/"), Schedulers: []*iosched.Scheduler{iosched.New(f.Context.Loop)},
		Directory: rootDirectory{}, Events: ignoredEvents{},
	})
	g := f.AddFollower()
	manager.OpenStore(g)
	manager.OpenStore(g)
	f.RunFor(time.Second)
	require.NotNil(t, manager.AcquireStore(g))

	g.MarkClosed()
	manager.DeleteStore(g)
	f.RunFor(time.Second)
	require.Equal(t, 1, manager.GetOpenStoreCount())
	require.Empty(t, manager.ListPendingDeletions())

	manager.ReleaseStore(g)
	f.RunFor(time.Second)
	require.Zero(t, manager.GetOpenStoreCount())
	require.Equal(t, []string{manager.GetStoreDirectory(g)}, manager.ListPendingDeletions())
}
