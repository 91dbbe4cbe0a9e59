package iosched

import (
	"slices"
	"time"
)

const (
	// A read that has run for overdueTimeout leaves the window, so that it does not block the reads of other files.
	overdueTimeout = 5 * time.Second
	// HungReadTimeout is when it counts as a problem of the disk.
	HungReadTimeout = 3 * overdueTimeout
)

// runningJob is a paced job between its start and its completion.
type runningJob struct {
	class         Class
	estimatedCost int64
	startTime     time.Duration
	overdueTime   time.Duration // 0 while the job is in the window
}

func (s *Scheduler) releaseWindow(job *runningJob) {
	s.queues[job.class].runningCount--
	s.runningCount--
	s.limiters[classProperties[job.class].direction].runningBytes -= job.estimatedCost
}

// mayRead also holds for the classes that are paced as writes, but have jobs that read.
func (c Class) mayRead() bool {
	return classProperties[c].direction == read || c == Compaction || c == Flush
}

// releaseOverdueReads judges by WAL writes that have overtaken a read, so neither a pause of the process nor a stall of
// the whole disk counts. At most maxRunningJobs are overdue at once.
func (s *Scheduler) releaseOverdueReads() {
	for _, job := range s.runningJobs {
		if job.overdueTime == 0 && job.class.mayRead() &&
			s.finishedWALStartTime-job.startTime > overdueTimeout && len(s.runningJobs)-s.runningCount < maxRunningJobs {
			job.overdueTime = s.loop.Now()
			s.releaseWindow(job)
		}
	}
}

// HasHungRead reports a job that may read and has run for HungReadTimeout.
func (s *Scheduler) HasHungRead() bool {
	return slices.ContainsFunc(s.runningJobs, func(job *runningJob) bool {
		return job.overdueTime != 0 && s.loop.Now()-job.overdueTime > HungReadTimeout-overdueTimeout
	})
}
