package iosched

import "pacelog/internal/storage/vfs"

// StartUnpacedJob is for work that the WAL waits for, and that is a small, fixed share of the WAL's own. It starts at once
// while appends wait for admission or its class has pressure. Otherwise it is paced, because a burst of syncs would delay the WAL.
func (s *Scheduler) StartUnpacedJob(job Job) {
	if s.load.IsSaturated() || s.queues[job.Class].pressure >= maxYieldingPressure {
		s.StartForegroundJob(job)
	} else {
		s.SubmitJob(job)
	}
}

// StartForegroundJob starts job at once and counts its usage. The caller bounds how many such jobs run.
func (s *Scheduler) StartForegroundJob(job Job) {
	var usage vfs.Usage
	started := &operation{}
	s.model.startOperation(s.loop.Now(), started)
	s.loop.Go(func() { usage = job.Run() }, func() {
		s.advanceClock(s.loop.Now())
		s.status.UsageByClass[job.Class].Add(usage)
		s.throttle.chargeBytes(usage.WrittenBytes)
		s.recordCompletion(s.loop.Now(), started, usage)
		job.Done()
	})
}
