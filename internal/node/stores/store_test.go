package stores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs/memfs"
)

// jobQueue holds the jobs until runJobs, and ignores the events.
type jobQueue struct {
	Events
	Scheduler
	jobs []iosched.Job
}

func (q *jobQueue) SubmitJob(job iosched.Job)    { q.jobs = append(q.jobs, job) }
func (q *jobQueue) HandleStoreOpen(*group.Group) {}
func (q *jobQueue) FinishStop()                  {}

func (q *jobQueue) runJobs(f *componenttest.Fixture) {
	for ; len(q.jobs) > 0; q.jobs = q.jobs[1:] {
		q.jobs[0].Run()
		q.jobs[0].Done()
	}
	f.RunFor(time.Millisecond)
}

type rootDirectory struct{ Directory }

func (rootDirectory) GetStoresDirectory() string { return "/" }

func TestRemovedStoreIsDeletedAfterItsLastUse(t *testing.T) {
	f, queue := componenttest.NewFixture(t), &jobQueue{}
	var manager Manager
	manager.Init(f.Context, Dependencies{FS: memfs.New(1), Scheduler: queue, Directory: rootDirectory{}, Events: queue})
	g := f.AddFollower()
	manager.OpenStore(g)
	manager.OpenStore(g)
	queue.runJobs(f)
	require.NotNil(t, manager.AcquireStore(g))

	g.MarkClosed()
	manager.DeleteStore(g)
	queue.runJobs(f)
	require.Equal(t, 1, manager.GetOpenStoreCount())
	require.Empty(t, manager.ListPendingDeletions())

	manager.ReleaseStore(g)
	queue.runJobs(f)
	require.Zero(t, manager.GetOpenStoreCount())
	require.Equal(t, []string{manager.GetStoreDirectory(g)}, manager.ListPendingDeletions())
}
