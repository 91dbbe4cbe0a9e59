package catchupmodel

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// startReplay reads the groups that source leads from their start, repeatedly, with one fetch in flight.
func (c *cluster) startReplay(source *machine) {
	offsets, fetchCount := map[ids.Group]int64{}, 0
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
				if offsets[part.Group] = part.NextOffset; part.NextOffset >= part.Position.LogEnd {
					offsets[part.Group] = 0
				}
			}
			c.replayedBytes += byteCount
			const decodeTime = time.Millisecond
			c.runAt(source.egress.enqueueBytes(c.clock.Now(), byteCount, c.getLinkRate())+2*c.oneWayDelay+decodeTime, fetchNext)
		}
		source.node.Read(request)
	}
	fetchNext()
}
