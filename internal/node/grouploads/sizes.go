package grouploads

import (
	"time"

	"pacelog/internal/ids"
)

const (
	sizeInterval = 5 * time.Second
	sizeLifetime = 3 * sizeInterval
)

// groupSizes is the latest round that MeasureStoredBytes has started.
type groupSizes struct {
	storedBytes       map[ids.Group]int64 // never modified, because planning reads it off the loop
	nextStart, expiry time.Duration
}

// MeasureStoredBytes starts a round for GetStoredBytes, unless the previous one is younger than sizeInterval.
func (c *Collector) MeasureStoredBytes() {
	if c.Now() < c.sizes.nextStart {
		return
	}
	c.sizes.nextStart = c.Now() + sizeInterval
	c.startRound(func(samples map[ids.Group]sample, _ map[ids.Node]bool) {
		c.sizes.storedBytes, c.sizes.expiry = make(map[ids.Group]int64, len(samples)), c.Now()+sizeLifetime
		for id, current := range samples {
			c.sizes.storedBytes[id] = current.storedBytes
		}
	})
}

// GetStoredBytes returns the size of each group whose leader has answered within sizeLifetime.
func (c *Collector) GetStoredBytes() map[ids.Group]int64 {
	if c.Now() > c.sizes.expiry {
		c.sizes.storedBytes = nil
	}
	return c.sizes.storedBytes
}
