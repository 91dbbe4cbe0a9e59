package iosched

import (
	"math"
	"time"
)

// Pressure multiplies the weight of a class by thousands, and clients' reads have none. Their share therefore follows the
// weight that pressure has added to the other classes, and grows with their wait. See
// journal/bugs/bug-reads-wait-on-a-congested-disk.md.

const (
	// Between these waits of the oldest read, the share grows from minAwaitedShare to maxLateReadShare.
	minLateReadWait = 250 * time.Millisecond
	maxLateReadWait = time.Second
	// maxLateReadShare leaves three quarters of the jobs' time to the work without which appends are refused.
	maxLateReadShare = 1.0 / 3
)

// getMinColdReadWeight takes the weights of all classes.
func (s *Scheduler) getMinColdReadWeight(weights *[ClassCount]float64) float64 {
	jobs := s.queues[ColdRead].jobs
	if len(jobs) == 0 {
		return 0
	}
	var addedWeight float64
	for class, weight := range weights {
		if queue := &s.queues[class]; queue.pressure > 0 && len(queue.jobs)+queue.runningCount > 0 {
			addedWeight += weight - classProperties[class].weight
		}
	}
	progress := float64(s.loop.Now()-jobs[0].submitTime-minLateReadWait) / float64(maxLateReadWait-minLateReadWait)
	return addedWeight * minAwaitedShare * math.Pow(maxLateReadShare/minAwaitedShare, min(max(progress, 0), 1))
}
