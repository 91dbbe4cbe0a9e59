package iosched

import "time"

// ObserveProbe is called on a device without a WAL after a sync that began at startTime. Like a WAL write, it shows that
// the older reads hang although the device works.
func (s *Scheduler) ObserveProbe(startTime time.Duration) {
	s.wal.finishedStartTime = startTime
	s.releaseOverdueReads()
	s.dispatchJobs()
}
