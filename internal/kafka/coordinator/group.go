package coordinator

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
	"pacelog/internal/memory"
)

// groupState has the names that Kafka reports.
type groupState string

const (
	stateEmpty      groupState = "Empty"
	statePreparing  groupState = "PreparingRebalance"  // waiting for the members' JoinGroup
	stateCompleting groupState = "CompletingRebalance" // waiting for the leader's assignment to commit
	stateStable     groupState = "Stable"
	stateDead       groupState = "Dead" // being deleted
)

const consumerProtocolType = "consumer"

// What is charged against maxShardBytes for each item, besides its variable-length data.
const (
	groupOverheadBytes  = 2048
	memberOverheadBytes = 1024
	offsetOverheadBytes = 128
)

// Client identifies the sender of a JoinGroup request in descriptions.
type Client struct {
	ID, Host string
}

type member struct {
	id                  string
	instanceID          *string // set for a static member
	client              Client
	sessionTimeout      time.Duration
	rebalanceTimeout    time.Duration
	protocols           []kmsg.JoinGroupRequestProtocol // most preferred first
	hasUnknownProtocols bool                            // it was loaded from the log, which has only the chosen protocol
	wasRejoinRefused    bool                            // its latest join exceeded maxGroupBytes
	assignment          []byte
	sessionDeadline     time.Time
	lastRequestTime     time.Time
	chargedBytes        int
	hasAssigned         bool                // its current process has sent this coordinator an assignment
	checkedPartitions   partitionSetVersion // see checkAddedPartitions
	checkedGroupEnd     ids.Group           // the catalog's NextGroup when it last held no partition of a deleted topic's successor

	// These are set while a request waits. Each has room for its one answer.
	joinResponses chan *kmsg.JoinGroupResponse
	syncResponses chan *kmsg.SyncGroupResponse
}

func (m *member) renewSession(now time.Time) { m.sessionDeadline = now.Add(m.sessionTimeout) }

func (m *member) findProtocol(name string) int {
	return slices.IndexFunc(m.protocols, func(protocol kmsg.JoinGroupRequestProtocol) bool { return protocol.Name == name })
}

func (m *member) getMetadata(protocol string) []byte {
	if index := m.findProtocol(protocol); index >= 0 {
		return m.protocols[index].Metadata
	}
	return nil
}

func (m *member) hasProtocols(protocols []kmsg.JoinGroupRequestProtocol) bool {
	return slices.EqualFunc(m.protocols, protocols, func(a, b kmsg.JoinGroupRequestProtocol) bool {
		return a.Name == b.Name && bytes.Equal(a.Metadata, b.Metadata)
	})
}

func (m *member) answerJoin(response *kmsg.JoinGroupResponse) {
	if m.joinResponses != nil {
		m.joinResponses <- response
		m.joinResponses = nil
		m.renewSession(time.Now())
	}
}

func (m *member) answerSync(response *kmsg.SyncGroupResponse) {
	if m.syncResponses != nil {
		m.syncResponses <- response
		m.syncResponses = nil
		m.renewSession(time.Now())
	}
}

func (m *member) failWaitingRequests(kind *kerr.Error) {
	m.answerJoin(RefuseJoin(kind.Code, m.id))
	m.answerSync(&kmsg.SyncGroupResponse{ErrorCode: kind.Code})
}

// group is a consumer group. Its shard's mutex guards it.
type group struct {
	shard        *shard
	id           string
	state        groupState
	stateTime    time.Time
	generation   int32
	protocolType string
	protocol     string
	leaderID     string

	members       map[string]*member
	staticMembers map[string]*member // by instance ID
	// invitedMembers maps the IDs sent with MEMBER_ID_REQUIRED to the time until which they may join.
	invitedMembers map[string]time.Time
	// phaseDeadline ends the wait for the members' JoinGroup or SyncGroup; joinDelay extends the former.
	phaseDeadline, joinDelay time.Time
	isStoringAssignment      bool
	livenessCheckStart       time.Time // see checkForCrashedMembers

	offsets  map[topicPartition]committedOffset // committed only
	isStored bool                               // the log may hold a record of its state
	// storedState is the committed record of its state if that has static members, and otherwise nil.
	storedState *kmsg.GroupMetadataValue
	// evictedOffset, unless nil, is that of the record that alone holds the subscriptions and whole assignments of members
	// and storedState.
	evictedOffset     *int64
	pendingStateCount int // the part of pendingWriteCount that replaces that record
	pendingWriteCount int
	usedBytes         int
	// queuedIDWrites holds the callbacks of storeMemberID that wait for pendingStateCount to reach 0.
	queuedIDWrites map[*member]func(code int16)
}

func (s *shard) ensureGroup(id string) *group {
	g := s.groups[id]
	if g == nil {
		g = &group{
			shard: s, id: id, state: stateEmpty,
			members: map[string]*member{}, staticMembers: map[string]*member{},
			invitedMembers: map[string]time.Time{}, offsets: map[topicPartition]committedOffset{},
		}
		s.groups[id] = g
		g.addBytes(groupOverheadBytes)
	}
	return g
}

// removeIfUnused drops a consumer group that has nothing in memory or in the log.
func (g *group) removeIfUnused() {
	if !g.isStored && len(g.members)+len(g.invitedMembers)+len(g.offsets)+g.pendingWriteCount == 0 && g.shard.groups[g.id] == g {
		g.addBytes(-g.usedBytes)
		delete(g.shard.groups, g.id)
	}
}

func (g *group) addBytes(byteCount int) {
	g.usedBytes += byteCount
	g.shard.usedBytes += byteCount
}

func (s *shard) hasRoom(byteCount int) bool {
	totalBytes := s.usedBytes + byteCount
	return totalBytes <= guaranteedShardBytes || totalBytes <= maxShardBytes && !memory.IsExhausted()
}

func (g *group) hasRoom(byteCount int) bool {
	return byteCount <= 0 || g.usedBytes+byteCount <= maxGroupBytes && g.shard.hasRoom(byteCount)
}

// checkMemberRoom returns 0 if the members may grow by byteCount, or an error code. GROUP_MAX_SIZE_REACHED ends a
// consumer, so other consumer groups cannot cause it in one that is in use.
func (g *group) checkMemberRoom(byteCount int) int16 {
	switch {
	case g.hasRoom(byteCount):
		return 0
	case g.usedBytes+byteCount > maxGroupBytes || len(g.offsets)+len(g.members) == 0:
		return kerr.GroupMaxSizeReached.Code
	case g.shard.hasRoom(byteCount - rebalanceReserveBytes):
		return 0
	}
	return kerr.CoordinatorNotAvailable.Code
}

func countProtocolBytes(protocols []kmsg.JoinGroupRequestProtocol) int {
	byteCount := 0
	for _, protocol := range protocols {
		byteCount += len(protocol.Name) + len(protocol.Metadata)
	}
	return byteCount
}

// putMember adds m, or updates its size after a change.
func (g *group) putMember(m *member) {
	g.members[m.id] = m
	if m.instanceID != nil {
		g.staticMembers[*m.instanceID] = m
	}
	byteCount := memberOverheadBytes + countProtocolBytes(m.protocols) + len(m.assignment)
	g.addBytes(byteCount - m.chargedBytes)
	m.chargedBytes = byteCount
}

func (g *group) deleteMember(m *member) {
	m.failWaitingRequests(kerr.UnknownMemberID)
	delete(g.members, m.id)
	if m.instanceID != nil {
		delete(g.staticMembers, *m.instanceID)
	}
	g.addBytes(-m.chargedBytes)
	m.chargedBytes = 0
}

func (g *group) deleteInvitation(memberID string) bool {
	_, isInvited := g.invitedMembers[memberID]
	if isInvited {
		delete(g.invitedMembers, memberID)
		g.addBytes(-memberOverheadBytes)
	}
	return isInvited
}

func (g *group) listMembers() []*member {
	return slices.SortedFunc(maps.Values(g.members), func(a, b *member) int { return cmp.Compare(a.id, b.id) })
}

// findMember returns the member with memberID, or an error code. g may be nil.
func (g *group) findMember(memberID string, instanceID *string) (*member, int16) {
	// librdkafka clears its member ID at a session timeout, and commits before it rejoins. Fencing it would be fatal.
	if g == nil || memberID == "" {
		return nil, kerr.UnknownMemberID.Code
	}
	m := g.members[memberID]
	if instanceID != nil {
		if m = g.staticMembers[*instanceID]; m != nil && m.id != memberID {
			return nil, kerr.FencedInstanceID.Code
		}
	}
	if m == nil {
		return nil, kerr.UnknownMemberID.Code
	}
	return m, 0
}

// findCurrentMember is findMember for a request that must belong to the current generation, and which
// counts as a heartbeat.
func (g *group) findCurrentMember(memberID string, instanceID *string, generation int32) (*member, int16) {
	m, code := g.findMember(memberID, instanceID)
	if code != 0 {
		return nil, code
	}
	if generation != g.generation {
		return nil, kerr.IllegalGeneration.Code
	}
	m.lastRequestTime = time.Now()
	m.renewSession(m.lastRequestTime)
	return m, 0
}

// parseSubscription returns the sorted topics of a consumer's metadata, and whether it has that format.
func parseSubscription(metadata []byte) ([]string, bool) {
	// Every version begins like version 0, and only that much is needed.
	if len(metadata) < 2 {
		return nil, false
	}
	var subscription kmsg.ConsumerMemberMetadata
	if err := subscription.ReadFrom(append([]byte{0, 0}, metadata[2:]...)); err != nil {
		return nil, false
	}
	slices.Sort(subscription.Topics)
	return subscription.Topics, true
}
