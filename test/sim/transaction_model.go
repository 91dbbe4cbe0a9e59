package sim

import (
	"bytes"
	"fmt"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
	"pacelog/internal/replica"
)

const checkTransactions = "transactions"

// transactionModel is one transaction as its client means it.
type transactionModel struct {
	client            *transactionClient
	number            int
	producer          transactions.Producer
	isWritingOver     bool // the client repeats no batch
	isCommitRequested bool
	// outcomeSource is the first marker or answer that showed isCommit, or "".
	outcomeSource string
	isCommit      bool
	endedGroups   []ids.Group
}

func (t *transactionModel) String() string {
	return fmt.Sprintf("transaction %d of %s (producer %v, version 2: %t)", t.number, t.client.id.name, t.producer, t.client.isVersion2)
}

// openTransactionModel is a transaction with records and without a marker in one group.
type openTransactionModel struct {
	*transactionModel
	offsets []int64
}

func (c *cluster) isCoordinatorGroup(id ids.Group) bool {
	return c.catalog.Groups[id] != nil && c.catalog.Groups[id].Topic == controller.TransactionsTopic
}

// recordOutcome requires that all markers of a transaction, and the answer to its client, agree.
func (c *cluster) recordOutcome(t *transactionModel, isCommit bool, source string) {
	switch {
	case isCommit && !t.isCommitRequested:
		c.fail(checkTransactions, "%v is committed by %s, although its client has not asked for that", t, source)
	case t.outcomeSource == "":
		t.outcomeSource, t.isCommit = source, isCommit
		c.counts[fmt.Sprintf("transaction ended, committed: %t", isCommit)]++
	case t.isCommit != isCommit:
		c.fail(checkTransactions, "%v is committed: %t by %s, but %t by %s", t, t.isCommit, t.outcomeSource, isCommit, source)
	}
}

// recordTransactionalBatch checks a batch or a marker that a group has just committed.
func (c *cluster) recordTransactionalBatch(m *groupModel, data batch.Batch) {
	index := slices.IndexFunc(m.openTransactions, func(open openTransactionModel) bool { return open.producer.ID == data.GetProducerID() })
	if data.IsControl() {
		if m.records[data.GetBaseOffset()].isMarker = true; len(data.DecodeMarker().Page) > 0 {
			c.counts["page of aborted transactions"]++
		}
		if index >= 0 {
			open := m.openTransactions[index]
			c.recordOutcome(open.transactionModel, data.IsCommitMarker(), fmt.Sprintf("the marker at offset %d of group %d", data.GetBaseOffset(), m.id))
			for _, offset := range open.offsets {
				m.records[offset].isAborted = !open.isCommit
			}
			open.endedGroups, m.openTransactions = append(open.endedGroups, m.id), slices.Delete(m.openTransactions, index, index+1)
		}
		return
	}
	const checksumPosition = 17
	a := c.appends[data.GetMaxTimestamp()]
	switch t := a.transaction; {
	case a.producer.group != m.id || !bytes.Equal(data[checksumPosition:], a.data[checksumPosition:]) || a.offset >= 0:
		c.fail(checkAtMostOnce, "group %d commits at offset %d a batch that repeats or differs from %v", m.id, data.GetBaseOffset(), a)
	case index >= 0 && m.openTransactions[index].transactionModel != t:
		c.fail(checkTransactions, "%v of %v is committed inside %v", a, t, m.openTransactions[index].transactionModel)
	case slices.Contains(t.endedGroups, m.id):
		c.fail(checkTransactions, "%v is committed after the marker of %v", a, t)
	case t.client.isFenced():
		c.fail(checkTransactions, "%v of %v is committed after a successor was initialized", a, t)
	case index < 0:
		index, m.openTransactions = len(m.openTransactions), append(m.openTransactions, openTransactionModel{transactionModel: t})
	}
	a.offset = data.GetBaseOffset()
	for offset := a.offset; offset < data.GetNextOffset(); offset++ {
		m.openTransactions[index].offsets = append(m.openTransactions[index].offsets, offset)
	}
}

// checkTransactionalAcknowledgement takes whether the client had a successor when the attempt arrived.
func (c *cluster) checkTransactionalAcknowledgement(a *appendModel, result node.AppendResult, wasFenced bool) {
	if result.BaseOffset != a.offset {
		c.fail(checkDurability, "%v is acknowledged at offset %d", a, result.BaseOffset)
	}
	if wasFenced {
		c.fail(checkTransactions, "%v is acknowledged to a client whose successor was initialized before", a)
	}
}

// getStableEnd returns the first offset of an open transaction, or the log end.
func (m *groupModel) getStableEnd() int64 {
	if len(m.openTransactions) > 0 {
		return m.openTransactions[0].offsets[0]
	}
	return m.getNextOffset()
}

// advanceKeys lets the records below the stable end supersede earlier ones. Markers and aborted records supersede none.
func (m *groupModel) advanceKeys() {
	for ; m.keyedEnd < m.getStableEnd(); m.keyedEnd++ {
		if record := &m.records[m.keyedEnd]; !record.isMarker && !record.isAborted {
			if previous, isKnown := m.lastOffsets[string(record.key)]; isKnown {
				m.records[previous].supersededAt = m.keyedEnd
			}
			m.lastOffsets[string(record.key)] = m.keyedEnd
		}
	}
	m.stableEnds[m.getNextOffset()] = m.keyedEnd
}

func (c *cluster) checkStableEnd(m *groupModel, r *replica.Replica) {
	state := r.GetState()
	if expected := m.stableEnds[state.NextOffset]; state.GetStableEnd() != max(expected, state.LogStart) || state.CompactionPoint > expected {
		c.fail(checkTransactions, "node %d has stable end %d and %+v at offset %d of group %d, whose first open transaction is at %d",
			r.GetSelf().Node, state.GetStableEnd(), state.Retention, state.NextOffset, m.id, expected)
	}
}

// findUnfinishedTransaction returns "" if every client has ended, and every transaction has its markers.
func (c *cluster) findUnfinishedTransaction() string {
	for _, client := range c.transactionClients {
		if !client.isFinished {
			return fmt.Sprintf("client %d of %s has no outcome", client.number, client.id.name)
		}
	}
	for _, id := range c.catalog.GetGroupIDs() {
		if open := c.getModel(id).openTransactions; len(open) > 0 {
			return fmt.Sprintf("%v stays open in group %d", open[0].transactionModel, id)
		}
	}
	return ""
}
