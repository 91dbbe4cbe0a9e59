package sim

import (
	"bytes"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

// groupModel is a group's committed history, taken from whichever replica commits each entry first. Every
// later commit, acknowledgement and read is compared with it.
type groupModel struct {
	id          ids.Group
	records     []recordModel // indexed by offset
	batches     []batch.Batch
	appendTimes []time.Duration  // of the batches, as their leaders dated them
	digests     map[int64]uint64 // by next offset
	digest      uint64
	commits     map[uint64]commitModel // by index

	commitIndex uint64
	retention   replica.Retention
	membership  *raft.Membership
	elections   map[uint64]electionModel // by term
	changes     []replica.LeaderChange

	// jointIndex starts the latest committed joint membership. appendedExitIndex is the highest index at which
	// any replica has appended a membership that is not joint.
	jointIndex, appendedExitIndex uint64

	// visibleOffset is the highest log end that a client has learned from a leader.
	visibleOffset int64
	// maxLogStart is the highest log start that the topic's configuration or an operator allows.
	maxLogStart      int64
	lastOffsets      map[string]int64 // by key, of the records below keyedEnd
	keyedEnd         int64
	stableEnds       map[int64]int64        // by next offset
	openTransactions []openTransactionModel // by first offset
	// addedGroupCount is how many groups the named producers believe that the topic has gained.
	addedGroupCount int
}

type recordModel struct {
	key, value []byte
	timestamp  int64
	// supersededAt is the offset of the next record with the same key, or 0.
	supersededAt        int64
	isMarker, isAborted bool
}

// commitModel is the replicated state at one index.
type commitModel struct {
	term            uint64
	nextOffset      int64
	retention       replica.Retention
	membershipIndex uint64
	producerCount   int
}

type electionModel struct {
	leader raft.Member
	time   time.Duration
}

func (c *cluster) getModel(id ids.Group) *groupModel {
	if c.models[id] == nil {
		c.models[id] = &groupModel{
			id: id, digests: map[int64]uint64{0: 0}, commits: map[uint64]commitModel{0: {}}, elections: map[uint64]electionModel{},
			lastOffsets: map[string]int64{}, stableEnds: map[int64]int64{},
		}
	}
	return c.models[id]
}

func (m *groupModel) getNextOffset() int64 { return int64(len(m.records)) }

// checkReplicas compares the process's replicas with the model, and extends the model.
func (p *process) checkReplicas() {
	c := p.cluster
	heldBytes, count := 0, 0
	p.node.VisitReplicas(func(id ids.Group, r *replica.Replica) {
		// The committed part of the tail shares its batches with the recent ones.
		heldBytes += max(r.GetTailBytes(), r.GetRecentBytes()+r.GetUncommittedBytes())
		// Replicas keep their order. One that was removed in this batch may have committed in it too.
		for count < len(p.replicas) && p.replicas[count].replica != r {
			c.checkReplica(&p.replicas[count])
			p.replicas = slices.Delete(p.replicas, count, count+1)
		}
		if count == len(p.replicas) {
			p.replicas = append(p.replicas, checkedReplica{replica: r, model: c.getModel(id)})
			if !r.HasHadLeader() && c.isStaleReplica(id, r) {
				c.counts["stale replica returned"]++
				p.staleReplicas = append(p.staleReplicas, r)
			}
		}
		count++
	})
	for i := range p.replicas {
		c.checkReplica(&p.replicas[i])
	}
	p.replicas = p.replicas[:count]
	if nextGroup := p.node.GetCatalog().NextGroup; nextGroup < p.nextGroup {
		c.fail(checkAgreement, "node %d returns to an older catalog: its next group is %d, and was %d", p.config.ID, nextGroup, p.nextGroup)
	} else {
		p.nextGroup = nextGroup
	}
	if int64(heldBytes) > p.config.MemoryLimitBytes {
		c.fail(checkBounds, "node %d holds %d bytes of entries in memory, above its limit of %d", p.config.ID, heldBytes, p.config.MemoryLimitBytes)
	}
}

// checkedReplica is a replica with the state in which it was last checked.
type checkedReplica struct {
	replica              *replica.Replica
	model                *groupModel
	ledTerm, commitIndex uint64
	// lastGapTime is the end of the latest batch before or after which the replica had a gap.
	lastGapTime time.Duration
	hadGap      bool
}

func (c *cluster) checkReplica(checked *checkedReplica) {
	group, hadGap := checked.replica, checked.hadGap
	if checked.hadGap = hasGap(checked.replica); checked.hadGap || hadGap {
		checked.lastGapTime = c.getTime()
	}
	if m, membership := checked.model, group.GetMembership(); membership.Index > m.appendedExitIndex && !membership.IsJoint() {
		m.appendedExitIndex = membership.Index
	}
	if group.GetRole() == raft.Leader && group.GetTerm() != checked.ledTerm {
		checked.ledTerm = group.GetTerm()
		c.recordElection(checked.model, checked.replica)
	}
	if group.GetCommitIndex() != checked.commitIndex {
		checked.commitIndex = group.GetCommitIndex()
		c.checkCommit(checked.model, checked.replica)
	}
}

// hasGap also holds while compacted content waits for its superseding records.
func hasGap(r *replica.Replica) bool {
	return len(r.GetGaps()) > 0 || r.GetCoverage().GetCompactionPoint() > r.GetState().NextOffset
}

func (c *cluster) recordElection(m *groupModel, r *replica.Replica) {
	self, term := r.GetSelf(), r.GetTerm()
	election, isKnown := m.elections[term]
	if !isKnown {
		m.elections[term] = electionModel{self, c.getTime()}
		c.noteTransition(self.Node)
	} else if election.leader.ID != self.ID {
		c.fail(checkElection, "nodes %d and %d both lead group %d in term %d", election.leader.Node, self.Node, m.id, term)
	}
}

func (c *cluster) checkCommit(m *groupModel, r *replica.Replica) {
	state, index, self := r.GetState(), r.GetCommitIndex(), r.GetSelf().Node
	if index > m.commitIndex {
		c.extendModel(m, r)
	}
	if digest, isBoundary := m.digests[state.NextOffset]; !isBoundary || digest != state.Digest {
		c.fail(checkAgreement, "node %d has committed other records of group %d below offset %d than the first replica did", self, m.id, state.NextOffset)
	}
	c.checkStableEnd(m, r)
	actual := commitModel{r.GetTermAt(index), state.NextOffset, state.Retention, r.GetCommittedMembership().Index, r.GetProducerCount()}
	if expected, isKnown := m.commits[index]; !isKnown {
		m.commits[index] = actual
	} else if actual != expected {
		c.fail(checkAgreement, "node %d has state %+v at index %d of group %d, expected %+v", self, actual, index, m.id, expected)
	}
}

func (c *cluster) extendModel(m *groupModel, r *replica.Replica) {
	state, membership := r.GetState(), r.GetCommittedMembership()
	r.VisitRecent(m.getNextOffset(), func(data batch.Batch) bool {
		c.recordBatch(m, bytes.Clone(data))
		c.recordAppendTime(m, convertWallTime(r.GetRecentAppendTime(data.GetBaseOffset())))
		return true
	})
	if state.NextOffset != m.getNextOffset() {
		c.fail(checkDurability, "node %d has committed group %d through offset %d at index %d, but offset %d was committed at index %d",
			r.GetSelf().Node, m.id, state.NextOffset, r.GetCommitIndex(), m.getNextOffset(), m.commitIndex)
	}
	if state.Retention != m.retention {
		c.recordRetention(m, state.Retention)
	}
	if m.membership == nil || membership.Index != m.membership.Index {
		if c.logEvent("group %d commits membership %v", m.id, *membership); membership.IsJoint() && (m.membership == nil || !m.membership.IsJoint()) {
			m.jointIndex = membership.Index
			c.counts["joint membership"]++
		}
		c.noteTransition(r.GetSelf().Node)
		c.checkMembershipChange(m, membership)
	}
	m.commitIndex, m.membership = r.GetCommitIndex(), membership
	for _, change := range state.LeaderChanges {
		if len(m.changes) == 0 || change.Term > m.changes[len(m.changes)-1].Term {
			c.recordLeaderChange(m, change)
		}
	}
}

func (c *cluster) recordBatch(m *groupModel, data batch.Batch) {
	if data.GetBaseOffset() != m.getNextOffset() {
		c.fail(checkAgreement, "group %d commits a batch at offset %d, expected %d", m.id, data.GetBaseOffset(), m.getNextOffset())
	}
	var records []batch.Record
	c.visitRecords(data, func(record *batch.Record) {
		if data.IsCompressed() { // otherwise the record aliases the batch
			record.Key, record.Value = slices.Clone(record.Key), slices.Clone(record.Value)
		}
		records = append(records, *record)
		m.records = append(m.records, recordModel{key: record.Key, value: record.Value, timestamp: record.Timestamp})
	})
	m.batches, m.digest = append(m.batches, data), data.ExtendDigest(m.digest)
	m.digests[data.GetNextOffset()] = m.digest
	if data.IsTransactional() {
		c.recordTransactionalBatch(m, data)
	} else if m.id != ids.MetadataGroup && !c.isCoordinatorGroup(m.id) {
		c.recordCommittedAppend(m, data)
	}
	if m.advanceKeys(); m.id != ids.MetadataGroup {
		return
	}
	var err error
	if c.catalog, err = c.catalog.Apply(records); err != nil {
		c.fail(checkAgreement, "the metadata group commits invalid records at offset %d: %v", data.GetBaseOffset(), err)
	}
	c.recordTopicConfigs()
	c.checkCommandNumbers()
	c.recordPlacements()
}

func (c *cluster) visitRecords(data batch.Batch, visit func(*batch.Record)) {
	if err := data.VisitRecords(func(record *batch.Record) bool { visit(record); return true }); err != nil {
		c.fail(checkAgreement, "malformed batch at offset %d: %v", data.GetBaseOffset(), err)
	}
}

var voluntaryReasons = []string{
	leadership.ReasonSlowLink, leadership.ReasonFailing, leadership.ReasonLatency,
	leadership.ReasonOverload, leadership.ReasonGap, leadership.ReasonDrain, leadership.ReasonRemoval, leadership.ReasonBalance, leadership.ReasonOperator,
}

func (c *cluster) recordLeaderChange(m *groupModel, change replica.LeaderChange) {
	c.counts["leader change: "+change.Cause.Reason]++
	m.changes = append(m.changes, change)
	// The target of a transfer that loses its election deposes the leader all the same.
	isForced := c.profile.forcesTransfers &&
		(change.Cause.Reason == leadership.ReasonOperator || change.Cause.Reason == raft.ReasonHigherTerm)
	isVoluntary := slices.Contains(voluntaryReasons, change.Cause.Reason) || isFullDiskCause(change.Cause)
	isUnexplained := !c.hasRecentFault() && !c.catalog.IsDeleted(m.id) // replicas learn of a deletion one by one
	if len(m.changes) < 3 || isForced || !isVoluntary && !isUnexplained {
		return
	}
	// A transfer whose first election fails leaves the group without a leader, like any failure.
	if previous := m.changes[len(m.changes)-2]; change.Term == previous.Term+1 || isUnexplained {
		c.counts["voluntary change after a minute"]++
		if age := m.elections[change.Term].time - m.elections[previous.Term].time; float64(age)*maxClockRate < float64(leadership.MinLeaderAge) {
			c.fail(checkOneMinute, "group %d changed its leader for reason %q %v after its previous change", m.id, change.Cause.Reason, age)
		}
	}
}
