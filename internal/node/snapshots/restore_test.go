package snapshots

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// jobCounter has an open store for every replica, and completes each job without running it.
type jobCounter struct {
	jobCount int
	isFull   bool
}

func (c *jobCounter) IsFull() bool { return c.isFull }

func (c *jobCounter) HasOpenStore(*group.Group) bool { return true }

func (c *jobCounter) RunStoreJob(
	_ *group.Group, _ iosched.Class, _ int, _ func(*segment.Store) (vfs.Usage, error), done func(error),
) {
	c.jobCount++
	done(nil)
}

func TestBlocksAreWrittenOnlyToAnExistingReplicaWithDiskSpace(t *testing.T) {
	f, disk := componenttest.NewFixture(t), &jobCounter{}
	var service Service
	service.Init(f.Context, Dependencies{Groups: f.Groups, Stores: disk, Disk: disk})
	g := f.AddReplicaWithGap(3)
	restoreBlocks := func(id ids.Group) (result error) {
		service.RestoreBlocks(id, nil, true, func(err error) { result = err })
		f.RunFor(time.Millisecond)
		return result
	}
	require.NoError(t, restoreBlocks(g.ID))
	require.ErrorIs(t, restoreBlocks(g.ID+1), nodeerr.ErrUnavailable)
	disk.isFull = true
	require.ErrorContains(t, restoreBlocks(g.ID), "the disk of node 1 is full")
	require.Equal(t, 1, disk.jobCount)
}
