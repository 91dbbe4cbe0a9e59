package sim

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

// convergenceTimeout allows for a few membership changes in a row, each of which may wait a minute for a
// leader to be allowed to hand over.
const convergenceTimeout = 6 * time.Minute

// availabilityTimeout is several times the longest timeout after which a group replaces a faulty leader.
const availabilityTimeout = 30 * time.Second

// checkAvailability requires that every group acknowledges an append while one server stays faulty. The
// others are still recovering from earlier faults, unless one of those lost data.
func (c *cluster) checkAvailability() {
	c.awaitRepair()
	target, startTime := c.drawFaultTarget(), c.getTime()
	c.faults.soleTarget = target
	c.runAction("lasting fault: ", listServerFaults())
	c.scheduler.RunFor(c.drawDuration(10*time.Millisecond, 3*time.Second))
	timeout := availabilityTimeout
	if target.extraDiskDelay > 0 {
		timeout += leadership.MinLeaderAge // a slow leader sheds load until it may move
	}
	deadline := c.getTime() + timeout
	for _, id := range c.catalog.GetGroupIDs() {
		if id == ids.MetadataGroup || c.isCoordinatorGroup(id) {
			continue
		}
		records := c.drawRecords()
		records[0].Value = make([]byte, maxPacketBytes) // a link may carry heartbeats and nothing larger
		sent := c.addProducer(kafkaProducer, id).produce(records)
		isDone := func() bool { return sent.isFinished || c.catalog.Groups[id] == nil }
		c.scheduler.RunUntil(isDone, min(availabilityTimeout, deadline-c.getTime()))
		if c.getModel(id).hasLedSince(target.config.ID, startTime) {
			c.scheduler.RunUntil(isDone, deadline-c.getTime())
		}
		if !isDone() {
			c.fail(checkAvailability, "group %d acknowledges nothing while only node %d is faulty, since %v", id, target.config.ID, startTime)
		}
	}
	c.endFaults()
}

// hasLedSince reports whether the node led the group at startTime or later.
func (m *groupModel) hasLedSince(id ids.Node, startTime time.Duration) bool {
	for _, term := range slices.Backward(slices.Sorted(maps.Keys(m.elections))) {
		if election := m.elections[term]; election.leader.Node == id || election.time < startTime {
			return election.leader.Node == id
		}
	}
	return false
}

// awaitConvergence requires that, without faults, all requests end, every group reaches its placement, and
// every replica serves exactly the committed content.
func (c *cluster) awaitConvergence() {
	for deadline := c.getTime() + convergenceTimeout; ; c.scheduler.RunFor(250 * time.Millisecond) {
		problem := c.findUnfinishedWork()
		if problem == "" {
			problem = c.compareContent()
		}
		if problem == "" {
			problem = c.findDeferredWork()
		}
		if problem == "" {
			return
		}
		if c.getTime() > deadline {
			c.fail(checkConvergence, "%v after the last fault, %s", convergenceTimeout, problem)
		}
	}
}

// findUnfinishedWork returns "" if the cluster is at rest.
func (c *cluster) findUnfinishedWork() string {
	for _, s := range c.getActiveServers() {
		if problem := s.findUnfinishedWork(); problem != "" {
			return fmt.Sprintf("node %d %s", s.config.ID, problem)
		}
	}
	for _, id := range c.catalog.GetGroupIDs() {
		if problem := c.findGroupProblem(c.getModel(id)); problem != "" {
			return fmt.Sprintf("group %d %s", id, problem)
		}
	}
	if problem := c.kafkaClient.findUnfinishedWork(); problem != "" {
		return problem
	}
	if problem := c.findUnfinishedTransaction(); problem != "" {
		return problem
	}
	for _, p := range c.producers {
		if len(p.window) > 0 {
			return fmt.Sprintf("%v has no outcome", p.window[0])
		}
	}
	for _, s := range c.getActiveServers() {
		catalog := s.process.node.GetCatalog()
		if !reflect.DeepEqual([]any{catalog.Nodes, catalog.Topics, catalog.Groups, catalog.Settings}, []any{c.catalog.Nodes, c.catalog.Topics, c.catalog.Groups, c.catalog.Settings}) {
			return fmt.Sprintf("node %d has another catalog than the committed one", s.config.ID)
		}
		if report := s.process.report; !report.IsReady || len(report.Problems) > 0 {
			return fmt.Sprintf("node %d is not ready, or has problems %q", s.config.ID, report.Problems)
		}
	}
	return ""
}

func (s *server) findUnfinishedWork() (problem string) {
	c, p := s.cluster, s.process
	if p == nil || p.isResigning || p.isStopping {
		return "is stopping or down"
	}
	if index := slices.IndexFunc(p.calls, func(pending *call) bool { return !pending.isDone }); index >= 0 {
		return "has not called the callback of " + p.calls[index].name
	}
	if registered := c.catalog.Nodes[s.config.ID]; registered == nil || registered.Incarnation != s.getIncarnation() {
		return "has not registered its incarnation"
	}
	// A directory per replica, and a WAL, in the directory of the current incarnation.
	expectedPrefixes := []string{"/identity", "/director", "/spare-space"}
	for _, name := range []string{"device", "identity", "marker-", "position-", "scrub", "wal/", "witness-"} {
		expectedPrefixes = append(expectedPrefixes, fmt.Sprintf("/data-%016x/%s", s.getIncarnation(), name))
	}
	p.node.VisitReplicas(func(id ids.Group, r *replica.Replica) {
		expectedPrefixes = append(expectedPrefixes, fmt.Sprintf("/data-%016x/groups/%d-", s.getIncarnation(), id))
		if raft.GetGeneration(r.GetTerm()) > 0 {
			expectedPrefixes = append(expectedPrefixes, fmt.Sprintf("/displaced/%d-", id))
		}
		if membership := c.getModel(id).membership; c.catalog.Groups[id] == nil || membership != nil && membership.HasRemoved(r.GetSelf().ID) {
			problem = fmt.Sprintf("keeps a removed replica of group %d", id)
		}
	})
	for _, file := range s.disk.ListFiles() {
		if !slices.ContainsFunc(expectedPrefixes, func(prefix string) bool { return strings.HasPrefix(getLogicalPath(file.Path), prefix) }) {
			return "keeps the unused file " + file.Path
		}
	}
	return problem
}

// getReplica returns nil if the server is down or has no replica of the group. Callers avoid the methods that
// read the clock: the node would keep that time for its next batch.
func (s *server) getReplica(group ids.Group) (found *replica.Replica) {
	if s.process != nil && s.process.node != nil { // a failed start leaves no node
		s.process.node.VisitReplicas(func(id ids.Group, r *replica.Replica) {
			if id == group {
				found = r
			}
		})
	}
	return found
}

func (c *cluster) findGroupProblem(m *groupModel) string {
	if m.membership == nil {
		return "has never committed"
	}
	var voters []ids.Node
	hasLeader := false
	for _, member := range m.membership.Members {
		r := c.getServer(member.Node).getReplica(m.id)
		if r == nil || r.GetSelf().ID != member.ID {
			return fmt.Sprintf("has no replica for member %+v of %v", member, *m.membership)
		}
		coverage, retention := r.GetCoverage(), m.retention
		switch {
		case r.GetCommitIndex() != m.commitIndex || r.GetLastIndex() != m.commitIndex || len(r.GetGaps()) > 0:
			return fmt.Sprintf("is not in step on node %d: commit index %d of %d, gaps %v", member.Node, r.GetCommitIndex(), m.commitIndex, r.GetGaps())
		case !r.GetProducerStore().IsComplete() || !r.GetProducerStore().GetStatus().IsSettled:
			return fmt.Sprintf("has incomplete or unverified producer state on node %d: gaps %v", member.Node, r.GetProducerStore().GetGaps())
		case max(coverage.CompactedThrough, retention.LogStart) < retention.CompactionPoint || max(coverage.PurgedThrough, retention.LogStart) < retention.PurgePoint:
			return fmt.Sprintf("is not compacted to %+v on node %d: %+v", retention, member.Node, *coverage)
		case max(r.GetRecentStart(), retention.LogStart) < retention.CompactionPoint:
			return fmt.Sprintf("still serves uncompacted batches from the memory of node %d", member.Node)
		case member.IsVoter:
			voters = append(voters, member.Node)
		case m.id != ids.MetadataGroup:
			return fmt.Sprintf("has a learner on node %d", member.Node)
		}
		hasLeader = hasLeader || r.GetRole() == raft.Leader
	}
	placed := c.catalog.Groups[m.id].Voters
	if slices.Sort(voters); !hasLeader || m.membership.IsJoint() || !slices.Equal(voters, slices.Sorted(slices.Values(placed))) {
		return fmt.Sprintf("has no leader, or has membership %v for placement %v", *m.membership, placed)
	}
	for _, s := range c.getActiveServers() {
		if view := s.process.node.GetGroupView(m.id); view.Leader != m.changes[len(m.changes)-1].Node || len(view.InStep) != len(voters) {
			return fmt.Sprintf("is known as %+v on node %d", view, s.config.ID)
		}
		if c.catalog.Nodes[s.config.ID].State == controller.NodeDecommissioning && len(controller.GetNextMoves(c.catalog, c.buildView(s))) > 0 {
			return "waits for a move"
		}
	}
	return ""
}

func (c *cluster) buildView(s *server) controller.View {
	return controller.View{GetDowntime: func(ids.Node) time.Duration { return 0 }, GetGroup: s.process.node.GetGroupView}
}

// compareContent reads every replica. It returns a problem if the reads must be repeated: they can find
// damage, and retention can advance meanwhile.
func (c *cluster) compareContent() string {
	for _, id := range c.catalog.GetGroupIDs() {
		m := c.getModel(id)
		commitIndex := m.commitIndex
		for _, member := range m.membership.Members {
			if problem := c.findGroupProblem(m); problem != "" {
				return fmt.Sprintf("group %d %s", id, problem)
			}
			offsets, err := c.readOffsets(c.getServer(member.Node), m)
			if err == nil && len(c.transactionClients) > 0 {
				err = c.readCommittedRecords(c.getServer(member.Node), m)
			}
			if err != nil || m.commitIndex != commitIndex {
				return fmt.Sprintf("group %d changes, or is not readable on node %d: %v", id, member.Node, err)
			}
			// The check of each read has excluded wrong and missing records.
			if index := slices.IndexFunc(offsets, func(offset int64) bool { return m.isRemovable(offset, m.getNextOffset()) }); index >= 0 {
				if c.findGroupProblem(m) != "" {
					return fmt.Sprintf("group %d is being repaired", id)
				}
				c.fail(checkAgreement, "node %d keeps offset %d of group %d, which %+v removes", member.Node, offsets[index], id, m.retention)
			}
		}
	}
	return ""
}

// readOffsets returns the offsets of all records that a replica serves.
func (c *cluster) readOffsets(s *server, m *groupModel) (offsets []int64, err error) {
	for offset := m.retention.LogStart; offset < m.getNextOffset(); {
		part := c.readGroup(s, m.id, offset, node.Local)
		if part.Err != nil || part.NextOffset == offset {
			return nil, fmt.Errorf("no progress at offset %d, with position %+v and error %v", offset, part.Position, part.Err) //nolint:errorlint // may be nil
		}
		c.visitChunks(part, func(record *batch.Record) { offsets = append(offsets, record.Offset) })
		offset = part.NextOffset
	}
	return offsets, nil
}

// readCommittedRecords runs checked reads of a replica's stable log.
func (c *cluster) readCommittedRecords(s *server, m *groupModel) error {
	for offset := m.retention.LogStart; offset < m.getStableEnd(); {
		part := c.awaitRead(s, m.id, offset, &node.ReadRequest{Consistency: node.Local, MaxBytes: 16 << 10, IsCommittedOnly: true})
		if part.Err != nil || part.NextOffset == offset {
			return fmt.Errorf("no committed record at offset %d, with position %+v and error %v", offset, part.Position, part.Err) //nolint:errorlint // may be nil
		}
		offset = part.NextOffset
	}
	return nil
}

// readGroup runs one checked read to its end.
func (c *cluster) readGroup(s *server, group ids.Group, offset int64, consistency node.Consistency) *node.GroupRead {
	return c.awaitRead(s, group, offset, &node.ReadRequest{Consistency: consistency, MaxBytes: 1 << 20})
}

func (c *cluster) awaitRead(s *server, group ids.Group, offset int64, request *node.ReadRequest) *node.GroupRead {
	request.Groups = []node.GroupRead{{Group: group, Offset: offset, MaxBytes: request.MaxBytes, Term: node.NoTerm, Err: node.ErrUnavailable}}
	if p, isDone := s.process, false; p != nil {
		c.startRead(p, request, func() { isDone = true })
		c.waitUntil("a read", time.Minute, func() bool { return isDone || p.isEnded })
	}
	return &request.Groups[0]
}
