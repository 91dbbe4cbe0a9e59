package sim

import (
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/node"
)

// startRandomLookup asks about the group of a random producer.
func (c *cluster) startRandomLookup(target *process, consistency node.Consistency) {
	p := drawElement(c.random, c.producers...)
	m := c.getModel(p.group)
	lookup := &node.Lookup{
		Group: m.id, Kind: drawElement(c.random, node.LookupTimestamp, node.LookupMaxTimestamp, node.LookupTermEnd, node.LookupProducer),
		Consistency: consistency, Term: node.NoTerm,
		Timestamp: c.random.Int64N(int64(len(c.appends)) + 1), OfTerm: 1 + c.random.Uint64N(uint64(len(m.elections))+1), Producer: p.getName(),
	}
	c.startLookup(target, p, lookup)
}

// startLookup sends a lookup about the group of p, and checks the answer if a leader gives it.
func (c *cluster) startLookup(target *process, p *producer, lookup *node.Lookup) {
	m := c.getModel(p.group)
	start, acknowledgedOffset := target.captureReadStart(m), p.acknowledgedOffset
	check := func(result node.LookupResult) {
		c.checkPosition(target, m, lookup.Consistency, result.Position, start)
		isCorrect := true
		switch {
		case !result.Position.IsLeader:
		case lookup.Kind == node.LookupTimestamp:
			isCorrect = m.isFirstAtTimestamp(lookup.Timestamp, &result)
		case lookup.Kind == node.LookupMaxTimestamp:
			isCorrect = m.isFirstAtMaxTimestamp(&result)
		case lookup.Kind == node.LookupTermEnd:
			isCorrect = m.isTermEnd(lookup.OfTerm, &result)
		case p.kind == namedProducer:
			isCorrect = result.Offset >= acknowledgedOffset && (result.Producer == nil || slices.ContainsFunc(c.appends, func(a *appendModel) bool {
				return a.producer == p && a.offset == result.Offset && a.epoch == result.Producer.Epoch && a.sequence == result.Producer.Sequence
			}))
		}
		if !isCorrect {
			c.fail(checkReads, "node %d answers %+v with %+v", target.config.ID, *lookup, result)
		}
	}
	finish := target.beginCall("lookup", func() {})
	lookup.Done = func(result node.LookupResult) {
		if finish(); result.Err == nil {
			c.scheduler.After(c.profile.networkDelay, func() { check(result) })
		}
	}
	target.node.StartLookup(lookup)
}

func (m *groupModel) isFirstAtTimestamp(timestamp int64, result *node.LookupResult) bool {
	end := result.Offset
	if end < 0 {
		end = result.Position.LogEnd
	} else if end < result.Position.LogStart || end >= m.getNextOffset() || m.records[end].timestamp != result.Timestamp || result.Timestamp < timestamp {
		return false
	}
	for offset := result.Position.LogStart; offset < end; offset++ {
		if m.records[offset].timestamp >= timestamp && !m.isRemovable(offset, m.getNextOffset()) {
			return false
		}
	}
	return true
}

func (m *groupModel) isFirstAtMaxTimestamp(result *node.LookupResult) bool {
	noRecord := &node.LookupResult{Offset: -1, Position: result.Position}
	return m.isFirstAtTimestamp(result.Timestamp, result) && m.isFirstAtTimestamp(result.Timestamp+1, noRecord)
}

// isTermEnd reports whether the result divides the retained batches into those up to term and the later ones.
func (m *groupModel) isTermEnd(term uint64, result *node.LookupResult) bool {
	return !slices.ContainsFunc(m.batches, func(data batch.Batch) bool {
		offset := data.GetBaseOffset()
		return offset >= result.Position.LogStart && offset < result.Position.LogEnd && (offset < result.Offset) != (uint64(data.GetLeaderEpoch()) <= term)
	})
}
