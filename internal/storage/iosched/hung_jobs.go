package iosched

import (
	"slices"
	"time"
)

const (
	// A read that has run for overdueTimeout gives up its slot, so that it does not block the reads of other files.
	overdueTimeout = 5 * time.Second
	// HungReadTimeout is when it counts as a problem of the disk.
	HungReadTimeout = 3 * overdueTimeout
)

// mayRead also holds for the classes that are paced as writes, but have jobs that read.
func (c Class) mayRead() bool {
	return classProperties[c].direction == read || c == Compaction || c == Flush
}

// releaseOverdueReads judges by WAL writes that have overtaken a read, so neither a pause of the process nor a stall of
// the whole disk counts. At most maxRunningJobs are overdue at once.
func (s *Scheduler) releaseOverdueReads() {
	for _, job := range s.runningJobs {
		if job.overdueTime == 0 && job.class.mayRead() &&
			s.wal.finishedStartTime-job.startTime > overdueTimeout && len(s.runningJobs)-s.runningCount < maxRunningJobs {
			job.overdueTime = s.loop.Now()
			s.releaseWindow(job)
			s.releaseSlot(job)
		}
	}
}

// HasHungRead reports a job that may read and has run for HungReadTimeout.
func (s *Scheduler) HasHungRead() bool {
	return slices.ContainsFunc(s.runningJobs, func(job *runningJob) bool {
		return job.overdueTime != 0 && s.loop.Now()-job.overdueTime > HungReadTimeout-overdueTimeout
	})
}
