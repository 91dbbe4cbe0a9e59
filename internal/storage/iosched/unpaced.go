package iosched

import "pacelog/internal/storage/vfs"

// StartUnpacedJob starts job at once, and only counts its usage. It is for work that the WAL waits for, and that is a
// small, fixed share of the WAL's own.
func (s *Scheduler) StartUnpacedJob(job Job) {
	var usage vfs.Usage
	s.loop.Go(func() { usage = job.Run() }, func() {
		s.status.UsageByClass[job.Class].Add(usage)
		job.Done()
	})
}
