package iosched

import "time"

const (
	// minRereadInterval is the first delay before repeating a read that has not returned.
	minRereadInterval = time.Minute
	// rereadBackoffFactor keeps the repeats few, because the scheduler exempts a limited number of hung reads from its window.
	rereadBackoffFactor = 8
)

// IsRereadDue reports whether to repeat a read that has not returned, and was submitted first at firstTime and last at lastTime.
func IsRereadDue(now, firstTime, lastTime time.Duration) bool {
	return now-lastTime >= max(minRereadInterval, rereadBackoffFactor*(lastTime-firstTime))
}
