package sim

import "time"

// overloadDiskBytesPerSecond lets a few hundred appends saturate a cluster.
const overloadDiskBytesPerSecond = 400 << 10

// startOverload slows every disk, and sends several times what they take on new connections.
func (c *cluster) startOverload() {
	const connectionCount, interval = 8, 6 * time.Millisecond
	if c.drawTopicName() == "" || c.getTime() < c.burstEnd+c.profile.duration/3 {
		return
	}
	var producers []*producer
	for range connectionCount {
		producers = append(producers, c.addRandomProducer())
	}
	duration := c.drawDuration(500*time.Millisecond, 2*time.Second)
	c.burstEnd, c.overloadEnd = c.getTime()+duration, c.getTime()+2*duration
	for delay := time.Duration(0); delay < duration; delay += interval {
		c.scheduler.After(delay, func() {
			if !c.isLoadStopped {
				drawElement(c.random, producers...).produce(c.drawRecords())
			}
		})
	}
}

func (c *cluster) getDiskRate() int64 {
	if c.getTime() < c.overloadEnd {
		return overloadDiskBytesPerSecond
	}
	return c.profile.diskBytesPerSecond
}
