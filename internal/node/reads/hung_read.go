package reads

import (
	"slices"
	"sync/atomic"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
)

// chunkJob is the I/O of one chunk of a cold read.
type chunkJob struct {
	group     *group.Group
	requested segment.Range
	maxBytes  int
	startTime atomic.Int64 // set off the loop; 0 while the job is queued
	deadline  atomic.Int64 // see coldRead.deadline
	isSettled bool         // it has returned, or its files are suspended
}

// suspendHungChunks makes backfill replace the files whose read does not return.
func (s *Service) suspendHungChunks() {
	s.chunkJobs = slices.DeleteFunc(s.chunkJobs, func(job *chunkJob) bool { return job.isSettled })
	for _, job := range s.chunkJobs {
		if startTime := time.Duration(job.startTime.Load()); startTime != 0 && s.Now()-startTime > iosched.HungReadTimeout {
			job.isSettled = s.Stores.SuspendHungRead(job.group, job.requested, job.maxBytes)
		}
	}
}
