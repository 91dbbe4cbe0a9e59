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
)

// classicMembership is the state of the protocol of JoinGroup and SyncGroup, in which a member computes the assignment.
type classicMembership struct {
	generation int32
	protocol   string
	leaderID   string

	members       map[string]*member
	staticMembers map[string]*member // by instance ID
	// invitedMembers maps the IDs sent with MEMBER_ID_REQUIRED to the time until which they may join.
	invitedMembers map[string]time.Time
	// phaseDeadline ends the wait for the members' JoinGroup or SyncGroup; joinDelay extends the former.
	phaseDeadline, joinDelay time.Time
	isStoringAssignment      bool
	checkedOutage            *outage // see mayBeAffectedBy

	// storedState is the committed record of its state if that has static members, and otherwise nil.
	storedState *kmsg.GroupMetadataValue
	// evictedOffset, unless nil, is that of the record that alone holds the subscriptions and whole assignments of members
	// and storedState.
	evictedOffset     *int64
	pendingStateCount int // the part of pendingWriteCount that replaces that record
	// queuedIDWrites holds the callbacks of storeMemberID that wait for pendingStateCount to reach 0.
	queuedIDWrites map[*member]func(code int16)
}

func newClassicMembership() classicMembership {
	return classicMembership{members: map[string]*member{}, staticMembers: map[string]*member{}, invitedMembers: map[string]time.Time{}}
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
	refusedCommitCount  int                 // see deferRemovalToHeartbeat
	unreleasedTopics    []string            // see noteUnreleasedTopics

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
	g.noteFormerMember(m)
	g.dropMember(m)
}

// dropMember is deleteMember for a replay, whose next record has the formerMembers.
func (g *group) dropMember(m *member) {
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
