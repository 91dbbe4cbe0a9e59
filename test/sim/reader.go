package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/node"
	"pacelog/internal/replica"
)

// startRandomRead reads from a leader as some node knows it, or from any node.
func (c *cluster) startRandomRead() {
	groups := c.getGroupIDs()
	if len(groups) == 0 {
		return
	}
	m := c.models[c.drawGroup(groups)]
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
	request.IsCommittedOnly = c.profile.transactionalIDCount > 0 && c.drawChance(0.6)
	if c.drawChance(0.3) {
		request.MinBytes, request.MaxWait = drawElement(c.random, 1, 2000), c.drawDuration(time.Millisecond, time.Second)
		request.WaitAtCompactedEnd = consistency != node.Local // as in a Kafka fetch
	}
	for range 1 + c.random.IntN(2) {
		start, end := m.retention.LogStart, m.getNextOffset()
		offset := drawElement(c.random, start, end, m.visibleOffset, start+c.random.Int64N(end-start+1), start+c.random.Int64N(end-start+1))
		request.Groups = append(request.Groups, node.GroupRead{Group: m.id, Offset: offset, MaxBytes: request.MaxBytes, Term: node.NoTerm})
		m = c.models[c.drawGroup(groups)]
	}
	c.startRead(target, request, func() {})
}

// readStart is what held when a request was sent.
type readStart struct {
	time          time.Duration
	visibleOffset int64
	replica       *replica.Replica // nil if the node had none
	commitIndex   uint64           // of replica
}

func (p *process) captureReadStart(m *groupModel) readStart {
	start := readStart{time: p.cluster.getTime(), visibleOffset: m.visibleOffset, replica: p.getReplica(m.id)}
	if start.replica != nil {
		start.commitIndex = start.replica.GetCommitIndex()
	}
	return start
}

// wasGapFreeSince reports that the process has kept one replica, without a gap, since start.
func (p *process) wasGapFreeSince(start readStart) bool {
	return !p.isEnded && slices.ContainsFunc(p.replicas, func(checked checkedReplica) bool {
		return checked.replica == start.replica && !checked.hadGap && checked.lastGapTime < start.time
	})
}

// getLogEndBounds returns the lowest and the highest log end that the committed index may have. They differ
// only if no replica ended a batch of tasks at that index.
func (m *groupModel) getLogEndBounds(index uint64) (low, high int64) {
	findLogEnd := func(step int64) int64 {
		for known := index; ; known += uint64(step) {
			if commit, isKnown := m.commits[known]; isKnown {
				return commit.nextOffset
			}
		}
	}
	return findLogEnd(-1), findLogEnd(1)
}

// startRead sends request, checks the answer and calls done, unless the process ends first.
func (c *cluster) startRead(target *process, request *node.ReadRequest, done func()) {
	starts := make([]readStart, len(request.Groups))
	for i, part := range request.Groups {
		starts[i] = target.captureReadStart(c.getModel(part.Group))
	}
	finish := target.beginCall("read", func() {})
	request.Done = func() {
		finish()
		for _, part := range request.Groups {
			if part.Err == nil {
				target.checkReadSource(part.Group, target.getReplica(part.Group))
			}
		}
		c.scheduler.After(c.profile.networkDelay, func() {
			for i := range request.Groups {
				c.checkReadPart(target, request, &request.Groups[i], starts[i])
			}
			c.checkEmptyAnswer(target, request, starts)
			done()
		})
	}
	target.node.Read(request)
}

func (c *cluster) checkReadPart(source *process, request *node.ReadRequest, part *node.GroupRead, start readStart) {
	m := c.getModel(part.Group)
	if errors.Is(part.Err, node.ErrOffsetOutOfRange) && part.Offset >= m.retention.LogStart && part.Offset <= start.visibleOffset {
		c.fail(checkReads, "node %d reports offset %d of group %d as out of range, with position %+v", source.config.ID, part.Offset, m.id, part.Position)
	}
	if part.Err != nil {
		c.counts["read refused"]++
		return
	}
	c.checkPosition(source, m, request.Consistency, part.Position, start)
	if request.IsCommittedOnly && part.NextOffset > max(part.Offset, min(part.Position.StableEnd, max(m.retention.LogStart, m.getStableEnd()))) {
		c.fail(checkTransactions, "node %d reads committed records of group %d through offset %d at position %+v, but the stable end is %d",
			source.config.ID, m.id, part.NextOffset, part.Position, m.getStableEnd())
	}
	if part.NextOffset > max(part.Offset, part.Position.LogEnd) {
		c.fail(checkReads, "node %d read group %d through offset %d, beyond its position %+v", source.config.ID, m.id, part.NextOffset, part.Position)
	}
	expectedOffset := part.Offset
	skipTo := func(offset int64) {
		for ; expectedOffset < offset; expectedOffset++ {
			if !m.isRemovable(expectedOffset, part.Position.LogEnd) && (!request.IsCommittedOnly || !m.records[expectedOffset].isAborted) {
				c.fail(checkReads, "node %d omits offset %d of group %d from a read of [%d, %d) at position %+v",
					source.config.ID, expectedOffset, m.id, part.Offset, part.NextOffset, part.Position)
			}
		}
	}
	c.visitChunks(part, func(record *batch.Record) {
		if record.Offset < expectedOffset || record.Offset >= part.NextOffset || !m.records[record.Offset].isEqual(record) {
			c.fail(checkReads, "node %d returns a wrong or repeated record at offset %d of group %d", source.config.ID, record.Offset, m.id)
		}
		if request.IsCommittedOnly && m.records[record.Offset].isAborted {
			c.fail(checkTransactions, "node %d returns the aborted record at offset %d of group %d", source.config.ID, record.Offset, m.id)
		}
		skipTo(record.Offset)
		expectedOffset++
	})
	skipTo(part.NextOffset)
	c.checkBatchSizes(source, m, part)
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

func (c *cluster) checkPosition(source *process, m *groupModel, consistency node.Consistency, position node.Position, start readStart) {
	if position.LogEnd > m.getNextOffset() || position.AppliedIndex > m.commitIndex {
		c.fail(checkReads, "node %d labels group %d with position %+v, which was never committed", source.config.ID, m.id, position)
	}
	// Only a follower with a gap may give a lower bound of its index.
	isExact := position.IsLeader || source.wasGapFreeSince(start)
	low, high := m.getLogEndBounds(position.AppliedIndex)
	if position.LogEnd < low || isExact && (position.LogEnd > high || position.AppliedIndex < start.commitIndex) {
		c.fail(checkReads, "node %d labels group %d with position %+v, but that index has a log end in [%d, %d], and the replica had committed index %d",
			source.config.ID, m.id, position, low, high, start.commitIndex)
	}
	if isExact && !position.IsLeader {
		c.counts["follower read with an exact label"]++
	}
	if consistency != node.Linearizable && !position.IsLeader {
		c.counts["follower read"]++
		return
	}
	if position.LogEnd < start.visibleOffset {
		c.fail(checkReads, "node %d answers as leader of group %d with position %+v, but a client had seen offset %d before the read",
			source.config.ID, m.id, position, start.visibleOffset)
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
	return offset < m.retention.LogStart || (record.value == nil || record.isMarker) && offset < m.retention.PurgePoint ||
		record.isAborted && offset < m.retention.CompactionPoint ||
		record.supersededAt != 0 && record.supersededAt < min(m.retention.CompactionPoint, logEnd)
}
