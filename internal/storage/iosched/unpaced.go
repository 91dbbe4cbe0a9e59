package iosched

import "pacelog/internal/storage/vfs"

// StartUnpacedJob starts job at once, and only counts its usage. It is for work that the WAL waits for, and that is a
// small, fixed share of the WAL's own. During a backfill the job is paced until its class has pressure, because no third
// replica hides a burst of syncs.
func (s *Scheduler) StartUnpacedJob(job Job) {
	if s.isBackfillRunning() && !s.load.IsSaturated() && s.queues[job.Class].pressure < maxYieldingPressure {
		s.SubmitJob(job)
		return
	}
	s.StartForegroundJob(job)
}

// StartForegroundJob starts job at once and counts its usage. The caller bounds how many such jobs run.
func (s *Scheduler) StartForegroundJob(job Job) {
	var usage vfs.Usage
	s.loop.Go(func() { usage = job.Run() }, func() {
		s.status.UsageByClass[job.Class].Add(usage)
		job.Done()
	})
}
