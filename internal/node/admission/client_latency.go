package admission

import "time"

// CountCommit estimates the latency that a client sees for the commit, to which background work yields. windowFullTime is
// that of replica.Outcome.
func (c *Controller) CountCommit(proposeTime, windowFullTime time.Duration) {
	// The answer passes one of the two queues in a round trip.
	roundTrip := c.Load.RoundTrip + c.Load.LinkDelay/2
	latency := c.Now() - proposeTime + roundTrip
	if windowFullTime > 0 {
		latency += c.Now() - windowFullTime + c.Load.RoundTrip // the producer's next records have waited for this long
	}
	c.commits.RecordCommit(latency, c.Load.Budget.Target)
}
