package sim

import (
	"bytes"
	"errors"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/node"
)

// startRandomRead reads from a leader as some node knows it, or from any node.
func (c *cluster) startRandomRead() {
	groups := c.getGroupIDs()
	if len(groups) == 0 {
		return
	}
	m := c.models[drawElement(c.random, groups...)]
	consistency := drawElement(c.random, node.Linearizable, node.Linearizable, node.LeaderOrFollower, node.Local)
	target := c.drawProcess()
	if consistency == node.Linearizable && c.drawChance(0.6) {
		target = c.findLeader(m.id)
	}
	if target == nil {
		return
	}
	if c.drawChance(0.2) && len(c.producers) > 0 {
		c.startRandomLookup(target, consistency)
		return
	}
	request := &node.ReadRequest{Consistency: consistency, MaxBytes: drawElement(c.random, 1, 4<<10, 64<<10)}
	if c.drawChance(0.3) {
		request.MinBytes, request.MaxWait = drawElement(c.random, 1, 2000), c.drawDuration(time.Millisecond, time.Second)
	}
	for range 1 + c.random.IntN(2) {
		start, end := m.retention.LogStart, m.getNextOffset()
		offset := drawElement(c.random, start, end, m.visibleOffset, start+c.random.Int64N(end-start+1), start+c.random.Int64N(end-start+1))
		request.Groups = append(request.Groups, node.GroupRead{Group: m.id, Offset: offset, MaxBytes: request.MaxBytes, Term: node.NoTerm})
		m = c.models[drawElement(c.random, groups...)]
	}
	c.startRead(target, request, func() {})
}

// startRead sends request, checks the answer and calls done, unless the process ends first.
func (c *cluster) startRead(target *process, request *node.ReadRequest, done func()) {
	visibleOffsets := make([]int64, len(request.Groups))
	for i, part := range request.Groups {
		visibleOffsets[i] = c.getModel(part.Group).visibleOffset
	}
	finish := target.beginCall("read", func() {})
	request.Done = func() {
		finish()
		c.scheduler.After(c.profile.networkDelay, func() {
			for i := range request.Groups {
				c.checkReadPart(target, request.Consistency, &request.Groups[i], visibleOffsets[i])
			}
			done()
		})
	}
	target.node.Read(request)
}

func (c *cluster) checkReadPart(source *process, consistency node.Consistency, part *node.GroupRead, visibleOffset int64) {
	m := c.getModel(part.Group)
	if errors.Is(part.Err, node.ErrOffsetOutOfRange) && part.Offset >= m.retention.LogStart && part.Offset <= visibleOffset {
		c.fail(checkReads, "node %d reports offset %d of group %d as out of range, with position %+v", source.config.ID, part.Offset, m.id, part.Position)
	}
	if part.Err != nil {
		c.counts["read refused"]++
		return
	}
	c.checkPosition(source, m, consistency, part.Position, visibleOffset)
	if part.NextOffset > max(part.Offset, part.Position.LogEnd) {
		c.fail(checkReads, "node %d read group %d through offset %d, beyond its position %+v", source.config.ID, m.id, part.NextOffset, part.Position)
	}
	expectedOffset := part.Offset
	skipTo := func(offset int64) {
		for ; expectedOffset < offset; expectedOffset++ {
			if !m.isRemovable(expectedOffset, part.Position.LogEnd) {
				c.fail(checkReads, "node %d omits offset %d of group %d from a read of [%d, %d) at position %+v",
					source.config.ID, expectedOffset, m.id, part.Offset, part.NextOffset, part.Position)
			}
		}
	}
	c.visitChunks(part, func(record *batch.Record) {
		if record.Offset < expectedOffset || record.Offset >= part.NextOffset || !m.records[record.Offset].isEqual(record) {
			c.fail(checkReads, "node %d returns a wrong or repeated record at offset %d of group %d", source.config.ID, record.Offset, m.id)
		}
		skipTo(record.Offset)
		expectedOffset++
	})
	skipTo(part.NextOffset)
}

// visitChunks visits the records from the requested offset on.
func (c *cluster) visitChunks(part *node.GroupRead, visit func(*batch.Record)) {
	for _, chunk := range part.Chunks {
		for data := range batch.Split(chunk) {
			c.visitRecords(data, func(record *batch.Record) {
				if record.Offset >= part.Offset {
					visit(record)
				}
			})
		}
	}
}

func (c *cluster) checkPosition(source *process, m *groupModel, consistency node.Consistency, position node.Position, visibleOffset int64) {
	// A follower's index may be a lower bound.
	commit, isKnown := m.commits[position.AppliedIndex]
	if position.LogEnd > m.getNextOffset() || isKnown && commit.nextOffset > position.LogEnd {
		c.fail(checkReads, "node %d labels group %d with position %+v, which was never committed", source.config.ID, m.id, position)
	}
	if consistency != node.Linearizable && !position.IsLeader {
		c.counts["follower read"]++
		return
	}
	if position.LogEnd < visibleOffset {
		c.fail(checkReads, "node %d answers as leader of group %d with position %+v, but a client had seen offset %d before the read",
			source.config.ID, m.id, position, visibleOffset)
	}
	c.counts["linearizable read"]++
	m.visibleOffset = max(m.visibleOffset, position.LogEnd)
}

func (r *recordModel) isEqual(record *batch.Record) bool {
	return bytes.Equal(r.key, record.Key) && bytes.Equal(r.value, record.Value) && (r.value == nil) == (record.Value == nil) && r.timestamp == record.Timestamp
}

// isRemovable reports whether retention or compaction may have removed the record at offset, for a reader
// who sees the log below logEnd.
func (m *groupModel) isRemovable(offset, logEnd int64) bool {
	record := &m.records[offset]
	return offset < m.retention.LogStart || record.value == nil && offset < m.retention.PurgePoint ||
		record.supersededAt != 0 && record.supersededAt < min(m.retention.CompactionPoint, logEnd)
}
