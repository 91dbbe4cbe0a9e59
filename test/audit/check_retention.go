package main

import "time"

// checkRetentionByAge requires the last deleted record to have been sent at least retention.ms before the response
// that reports its deletion. At most one clock is wrong here, so the tolerance only covers rounding.
func (c *groupChecker) checkRetentionByAge() {
	const tolerance = 5 * time.Millisecond
	if c.topic.retentionAge == 0 {
		return
	}
	sendTimes := map[string]time.Duration{}
	for _, attempt := range c.appends {
		for _, record := range attempt.Records {
			if earlier, exists := sendTimes[record.ID]; !exists || attempt.Start < earlier {
				sendTimes[record.ID] = attempt.Start
			}
		}
	}
	for _, read := range c.reads {
		if record, isKnown := c.records[read.LogStart-1]; isKnown {
			age := read.End - sendTimes[record.ID]
			c.require(promiseRetentionAge, age >= c.topic.retentionAge-tolerance, "%v: node %d %v has deleted offset %d at an age of at most %v",
				c.group, read.Node, read.Interval, record.Offset, age)
		}
	}
}

// checkRetentionBySize requires a truncated log to keep retention.bytes. Clients hide their batch boundaries, so
// each record counts as an uncompressed batch of its own.
func (c *groupChecker) checkRetentionBySize() {
	const overheadBytes, maxRecordBytes = 80, 1300
	if c.topic.retentionBytes == 0 {
		return
	}
	bytesBelow := []int{0} // By offset.
	for _, read := range c.reads {
		if read.LogStart == 0 || !read.IsLinearizable && !read.IsFinal {
			continue
		}
		for offset := int64(len(bytesBelow) - 1); offset < max(read.LogStart, read.LogEnd); offset++ {
			byteCount := maxRecordBytes
			if record, isKnown := c.records[offset]; isKnown {
				byteCount = overheadBytes + len(record.ID) + len(record.Key)
				if !record.IsTombstone {
					byteCount += len(buildValue(record.ID))
				}
			}
			bytesBelow = append(bytesBelow, bytesBelow[offset]+byteCount)
		}
		keptBytes := bytesBelow[read.LogEnd] - bytesBelow[read.LogStart]
		c.require(promiseRetentionSize, keptBytes >= c.topic.retentionBytes, "%v: node %d %v keeps [%d, %d), which is at most %d bytes",
			c.group, read.Node, read.Interval, read.LogStart, read.LogEnd, keptBytes)
	}
}
