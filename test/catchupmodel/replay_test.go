package catchupmodel

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// startReplay starts one consumer.
func (c *cluster) startReplay(firstGroupIndex int) {
	for _, m := range c.machines {
		if m.node != nil {
			c.replayFromNode(m, firstGroupIndex)
		}
	}
}

// replayFromNode reads the groups that source leads from their start, repeatedly, with one fetch in flight.
func (c *cluster) replayFromNode(source *machine, fetchCount int) {
	offsets := map[ids.Group]int64{}
	var fetchNext func()
	fetchNext = func() {
		request := &node.ReadRequest{Consistency: node.Linearizable, MaxBytes: 16 * mebibyte}
		fetchCount++
		for index := range c.groups {
			if group := c.groups[(index+fetchCount)%len(c.groups)]; source.node.GetGroupView(group).Leader == source.id {
				request.Groups = append(request.Groups,
					node.GroupRead{Group: group, Offset: offsets[group], MaxBytes: mebibyte, Term: node.NoTerm})
			}
		}
		request.Done = func() {
			byteCount := 0
			for _, part := range request.Groups {
				for _, chunk := range part.Chunks {
					byteCount += len(chunk)
				}
				if offsets[part.Group] = part.NextOffset; part.Err != nil || part.NextOffset >= part.Position.LogEnd {
					offsets[part.Group] = part.Position.LogStart
				}
			}
			if c.clock.Now() > c.restartTime {
				c.replayedBytes += byteCount
			}
			const decodeTime = time.Millisecond
			c.runAt(source.egress.enqueueBytes(c.clock.Now(), byteCount, c.getLinkRate())+2*c.oneWayDelay+decodeTime, fetchNext)
		}
		source.node.Read(request)
	}
	fetchNext()
}
