package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"
	"weak"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/controller"
)

const (
	// A member waits stableHeartbeatInterval to learn of a revocation, and reconcilingHeartbeatInterval for each later step.
	stableHeartbeatInterval      = 3 * time.Second
	reconcilingHeartbeatInterval = 500 * time.Millisecond
	// minHeartbeatsPerSession shortens stableHeartbeatInterval for a short session.
	minHeartbeatsPerSession = 3

	// partitionOverheadBytes is charged for each partition of a subscribed topic.
	partitionOverheadBytes = 128

	joinEpoch        = 0
	leaveEpoch       = -1
	staticLeaveEpoch = -2 // the member's partitions wait for its instance until its session ends
)

// consumerMembership is the state of the consumer protocol (KIP-848), in which the coordinator computes a target
// assignment, and each member moves to its part of it at its own pace. Memory may be ahead of the log; see stateWriter.
type consumerMembership struct {
	group *group
	storedEpochs
	stateWriter

	members       map[string]*consumerMember
	staticMembers map[string]*consumerMember // by instance ID
	// owners has every partition that is assigned or being revoked. Only a partition without an owner is granted.
	owners           map[partitionID]*consumerMember
	subscriberCounts map[string]int // by topic name

	checkedCatalog weak.Pointer[controller.Catalog] // the last one from which TopicsHash was computed
	partitionBytes int
	nextAssignTime time.Time
	regexMatches   regexMatches
	isDowngrading  bool // the write that makes the group classic is in flight, so nothing may change
}

type consumerMember struct {
	id string
	storedMember
	sessionDeadline time.Time
	// revocationDeadline, unless zero, is when the member must have released Revoking, or a classic member have joined.
	revocationDeadline   time.Time
	isAssignmentReported bool                             // its latest report of owned partitions equals Assigned, which has not changed since
	repeatedGrantCount   int                              // see shouldRepeatGrant
	connectionTime       time.Duration                    // Client.ConnectionTime of its latest heartbeat
	resolvedCatalog      weak.Pointer[controller.Catalog] // the one from which RegexTopics was computed
	chargedBytes         int
}

func (m *consumerMember) isClassic() bool { return len(m.ClassicProtocols) > 0 }

func (m *consumerMember) renewSession(now time.Time) {
	m.sessionDeadline = now.Add(time.Duration(m.SessionTimeoutMillis) * time.Millisecond)
}

func (m *consumerMember) startRevocationTimer(now time.Time) {
	if m.revocationDeadline.IsZero() {
		m.revocationDeadline = now.Add(time.Duration(m.RebalanceTimeoutMillis) * time.Millisecond)
	}
}

// getRack returns "" for a member without client.rack.
func (settings *memberSettings) getRack() string {
	if settings.RackID == nil {
		return ""
	}
	return *settings.RackID
}

// listTopics returns the sorted names to which the member subscribes.
func (settings *memberSettings) listTopics() []string {
	if len(settings.RegexTopics) == 0 {
		return settings.Topics
	}
	return sortNames(slices.Concat(settings.Topics, settings.RegexTopics))
}

func sortNames(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

func (g *group) ensureConsumers() *consumerMembership {
	if g.consumers == nil {
		g.consumers = &consumerMembership{
			group: g, members: map[string]*consumerMember{}, staticMembers: map[string]*consumerMember{},
			owners: map[partitionID]*consumerMember{}, subscriberCounts: map[string]int{},
		}
	}
	return g.consumers
}

// dropConsumers forgets the consumer protocol's state, which must have no unfinished write.
func (g *group) dropConsumers() {
	if c := g.consumers; c != nil {
		for _, m := range c.members {
			g.addBytes(-m.chargedBytes)
		}
		g.addBytes(-c.partitionBytes)
		g.consumers = nil
	}
}

// indexMember adds m to every map but owners.
func (c *consumerMembership) indexMember(m *consumerMember) {
	c.members[m.id] = m
	if m.InstanceID != nil {
		c.staticMembers[*m.InstanceID] = m
	}
	for _, name := range m.listTopics() {
		c.subscriberCounts[name]++
	}
	m.chargedBytes = m.countBytes()
	c.group.addBytes(m.chargedBytes)
}

func (c *consumerMembership) unindexMember(m *consumerMember) {
	if c.members[m.id] != m {
		return
	}
	delete(c.members, m.id)
	if m.isClassic() {
		c.group.formerMembers.addMember(unknownCheckedGroupEnd, m.listTopics(), c.group.partition.node.GetLatestClusterTime())
	}
	if m.InstanceID != nil && c.staticMembers[*m.InstanceID] == m {
		delete(c.staticMembers, *m.InstanceID)
	}
	for _, name := range m.listTopics() {
		if c.subscriberCounts[name]--; c.subscriberCounts[name] == 0 {
			delete(c.subscriberCounts, name)
		}
	}
	c.group.addBytes(-m.chargedBytes)
}

// setOwner records the owner of partitions, or with nil that they are free.
func (c *consumerMembership) setOwner(partitions assignment, owner *consumerMember) {
	for partition := range partitions.iteratePartitions() {
		if owner == nil {
			delete(c.owners, partition)
		} else {
			c.owners[partition] = owner
		}
	}
}

// updateMember adds m if it is new, and gives it memberID and settings. It changes nothing if it returns an error code.
func (c *consumerMembership) updateMember(m *consumerMember, memberID string, settings memberSettings, client Client) int16 {
	isNew := c.members[m.id] != m
	if !isNew && m.id == memberID && m.isEqual(&settings) {
		return 0
	}
	addedBytes, catalog := settings.countBytes()-m.chargedBytes, c.group.partition.node.GetCatalog()
	for _, name := range settings.listTopics() {
		if topic := findLiveTopicByName(catalog, name); topic != nil && c.subscriberCounts[name] == 0 {
			addedBytes += len(topic.Groups) * partitionOverheadBytes
		}
	}
	switch code := c.group.checkMemberRoom(addedBytes); {
	case code == kerr.GroupMaxSizeReached.Code || isNew && len(c.members) >= maxMemberCount:
		return c.getFullGroupCode(m, client)
	case code != 0:
		return code
	case isNew:
		c.group.livenessChecks = nil
	}
	if isNew || m.Assignor != settings.Assignor || m.getRack() != settings.getRack() || !slices.Equal(m.listTopics(), settings.listTopics()) {
		c.advanceEpoch()
	}
	if c.unindexMember(m); !isNew {
		c.markDirty(m.id)
	}
	m.id, m.memberSettings = memberID, settings
	c.indexMember(m)
	c.markDirty(m.id)
	return 0
}

func (c *consumerMembership) removeMember(m *consumerMember) {
	c.unindexMember(m)
	c.setOwner(m.Assigned, nil)
	c.setOwner(m.Revoking, nil)
	c.markDirty(m.id)
	c.advanceEpoch()
}

// findMember returns the member with memberID, or an error code.
func (c *consumerMembership) findMember(memberID string, instanceID *string) (*consumerMember, int16) {
	m := c.members[memberID]
	if instanceID != nil && memberID != "" {
		if m = c.staticMembers[*instanceID]; m != nil && m.id != memberID {
			return nil, kerr.FencedInstanceID.Code
		}
	}
	if m == nil {
		return nil, kerr.UnknownMemberID.Code
	}
	return m, 0
}

// listMembers sorts static members by their instance IDs, which outlast their restarts.
func (c *consumerMembership) listMembers() []*consumerMember {
	return slices.SortedFunc(maps.Values(c.members), func(a, b *consumerMember) int {
		return cmp.Or(cmp.Compare(*cmp.Or(a.InstanceID, &a.id), *cmp.Or(b.InstanceID, &b.id)), cmp.Compare(a.id, b.id))
	})
}

// checkCommitter accepts an earlier epoch of a member that has released no partition since. A commit then need not fail,
// and abort its transaction, because a heartbeat has overtaken it.
func (c *consumerMembership) checkCommitter(memberID string, instanceID *string, epoch int32) int16 {
	m, code := c.findMember(memberID, instanceID)
	switch {
	case code != 0:
		return code
	case epoch > 0 && (epoch == m.Epoch || epoch >= m.MinCommitEpoch && epoch < m.Epoch):
		return 0
	case m.isClassic():
		return kerr.IllegalGeneration.Code
	}
	return kerr.StaleMemberEpoch.Code
}

func (m *consumerMember) holdsDeletedTopic(catalog *controller.Catalog) bool {
	for _, held := range []assignment{m.Assigned, m.Revoking} {
		for id := range held {
			if findLiveTopic(catalog, id) == nil {
				return true
			}
		}
	}
	return false
}

// mayCommitToDeletedTopic reports whether a commit of a member for the topic's name may be meant for a deleted topic of
// that name. Its position would skip records of the successor. g may be nil.
func (g *group) mayCommitToDeletedTopic(catalog *controller.Catalog, memberID string, topic *controller.Topic) bool {
	if g == nil || g.consumers == nil {
		return false
	}
	m := g.consumers.members[memberID]
	return m != nil && m.Assigned[topic.ID] == nil && m.Revoking[topic.ID] == nil && m.holdsDeletedTopic(catalog)
}

// finishLoad derives what the records do not hold.
func (c *consumerMembership) finishLoad(now time.Time) {
	for _, m := range c.members {
		c.group.state = stateStable
		c.setOwner(m.Assigned, m)
		c.setOwner(m.Revoking, m)
		if m.renewSession(now); len(m.Revoking) > 0 {
			m.startRevocationTimer(now)
		}
	}
}

// handleTick removes the members that have missed a deadline, follows the catalog, and repeats a failed write.
func (c *consumerMembership) handleTick(now time.Time) {
	if c.isDowngrading {
		return
	}
	for _, m := range c.members {
		if now.After(m.sessionDeadline) || !m.revocationDeadline.IsZero() && now.After(m.revocationDeadline) {
			c.removeMember(m)
		}
	}
	c.updateTargets()
	c.flushState()
	c.downgradeIfClassic()
}

// getStateName returns the state that Kafka reports for the consumer protocol.
func (c *consumerMembership) getStateName() string {
	switch {
	case c.group.state != stateStable:
		return string(c.group.state)
	case c.Epoch > c.AssignmentEpoch:
		return "Assigning"
	}
	for _, m := range c.members {
		if m.Epoch != staticLeaveEpoch && !c.isReconciled(m) {
			return "Reconciling"
		}
	}
	return string(stateStable)
}
