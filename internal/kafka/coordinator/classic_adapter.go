package coordinator

import (
	"bytes"
	"crypto/rand"
	"time"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

// A classic member of a group with the consumer protocol rebalances alone, and never leads. Its generation is its epoch,
// its JoinGroup reports the partitions that it owns, and its SyncGroup fetches its assignment.

// addNamedPartitions ignores the partitions that do not exist.
func (a assignment) addNamedPartitions(catalog *controller.Catalog, name string, indexes []int32) {
	if topic := findLiveTopicByName(catalog, name); topic != nil {
		for _, index := range indexes {
			if index >= 0 && int(index) < len(topic.Groups) {
				a[topic.ID] = append(a[topic.ID], index)
			}
		}
	}
}

func (a assignment) listNamedTopics(catalog *controller.Catalog) (topics []kmsg.AssignmentTopicPartition) {
	for _, id := range a.listTopics() {
		if topic := findLiveTopic(catalog, id); topic != nil {
			topics = append(topics, kmsg.AssignmentTopicPartition{TopicID: id, Topic: topic.Name, Partitions: a[id]})
		}
	}
	return topics
}

func (a assignment) encodeClassic(catalog *controller.Catalog) []byte {
	var encoded kmsg.ConsumerMemberAssignment
	for _, topic := range a.listNamedTopics(catalog) {
		encoded.Topics = append(encoded.Topics, kmsg.ConsumerMemberAssignmentTopic{Topic: topic.Topic, Partitions: topic.Partitions})
	}
	return encoded.AppendTo(nil)
}

// parseClassicProtocols returns the subscription and the owned partitions in the protocol at index.
func parseClassicProtocols(catalog *controller.Catalog, protocols []kmsg.JoinGroupRequestProtocol, index int) (settings memberSettings, owned assignment, isValid bool) {
	if index < 0 {
		return settings, nil, false
	}
	topics, isValid := parseSubscription(protocols[index].Metadata)
	settings.Topics, owned = sortNames(topics), assignment{}
	var subscription kmsg.ConsumerMemberMetadata
	_ = subscription.ReadFrom(protocols[index].Metadata) // A newer version is decoded as far as it is known.
	for _, topic := range subscription.OwnedPartitions {
		owned.addNamedPartitions(catalog, topic.Topic, topic.Partitions)
	}
	for _, protocol := range protocols {
		settings.ClassicProtocols = append(settings.ClassicProtocols, classicProtocol{protocol.Name, bytes.Clone(protocol.Metadata)})
		isValid = isValid && utf8.ValidString(protocol.Name)
	}
	return settings, owned.sortPartitions(), isValid
}

// usesConsumerProtocol reports whether g.consumers serves the classic requests. g may be nil.
func (g *group) usesConsumerProtocol() bool { return g != nil && g.consumers != nil }

// downgradeIfEmpty lets a classic member start a consumer group afresh. The next classic record replaces the epochs.
func (g *group) downgradeIfEmpty() {
	if c := g.consumers; c != nil && len(c.members) == 0 && c.isCommitted() {
		g.generation = c.Epoch
		g.dropConsumers()
	}
}

func (c *consumerMembership) handleClassicJoin(request *kmsg.JoinGroupRequest, client Client) *kmsg.JoinGroupResponse {
	g, now := c.group, time.Now()
	if c.isDowngrading || len(c.members) == 0 || !g.partition.node.GetCatalogStatus().IsCurrent {
		return RefuseJoin(kerr.CoordinatorLoadInProgress.Code, request.MemberID)
	}
	settings, owned, isValid := parseClassicProtocols(g.partition.node.GetCatalog(), request.Protocols, 0)
	m, code := c.identifyClassicJoiner(request)
	if code != 0 {
		return RefuseJoin(code, request.MemberID)
	}
	if _, hasCommonProtocol := c.findCommonProtocol(settings.ClassicProtocols, m); !hasCommonProtocol || !isValid || request.ProtocolType != consumerProtocolType {
		return RefuseJoin(kerr.InconsistentGroupProtocol.Code, request.MemberID)
	}
	memberID := request.MemberID
	if memberID == "" {
		memberID = client.ID + "-" + rand.Text()
		if request.InstanceID == nil && request.Version >= 4 {
			if code := g.checkMemberRoom(memberOverheadBytes); code != 0 {
				return RefuseJoin(code, "")
			}
			return g.inviteMember(memberID, now.Add(time.Duration(request.SessionTimeoutMillis)*time.Millisecond))
		}
	}
	settings.InstanceID, settings.ClientID, settings.ClientHost = request.InstanceID, client.ID, client.Host
	settings.SessionTimeoutMillis, settings.RebalanceTimeoutMillis = request.SessionTimeoutMillis, request.SessionTimeoutMillis
	if request.Version >= 1 {
		settings.RebalanceTimeoutMillis = min(request.RebalanceTimeoutMillis, int32(maxRebalanceTimeout.Milliseconds()))
	}
	if code := c.updateMember(m, memberID, settings, client); code != 0 {
		return RefuseJoin(code, request.MemberID)
	}
	g.deleteInvitation(memberID)
	m.renewSession(now)
	c.updateTargets()
	c.reconcileMember(m, m.Epoch, owned, true)
	return &kmsg.JoinGroupResponse{Generation: m.Epoch, ProtocolType: new(consumerProtocolType), Protocol: new(request.Protocols[0].Name), MemberID: m.id}
}

// identifyClassicJoiner returns the member that a request continues or replaces, a new one, or an error code.
func (c *consumerMembership) identifyClassicJoiner(request *kmsg.JoinGroupRequest) (*consumerMember, int16) {
	_, isInvited := c.group.invitedMembers[request.MemberID]
	switch {
	case request.InstanceID != nil && !utf8.ValidString(*request.InstanceID):
		return nil, kerr.InvalidRequest.Code
	case request.MemberID != "" && (!isInvited || request.InstanceID != nil):
		return c.findMember(request.MemberID, request.InstanceID)
	case request.InstanceID != nil && c.staticMembers[*request.InstanceID] != nil:
		return c.staticMembers[*request.InstanceID], 0
	}
	return &consumerMember{}, 0
}

// findClassicMember is findMember for a request that must have the member's epoch, and which renews its session.
func (c *consumerMembership) findClassicMember(memberID string, instanceID *string, generation int32) (*consumerMember, int16) {
	m, code := c.findMember(memberID, instanceID)
	switch {
	case code != 0:
		return nil, code
	case !m.isClassic():
		return nil, kerr.UnknownMemberID.Code
	case generation != m.Epoch:
		return nil, kerr.IllegalGeneration.Code
	}
	m.renewSession(time.Now())
	return m, 0
}

func (c *consumerMembership) handleClassicSync(request *kmsg.SyncGroupRequest) *kmsg.SyncGroupResponse {
	m, code := c.findClassicMember(request.MemberID, request.InstanceID, request.Generation)
	if code != 0 {
		return &kmsg.SyncGroupResponse{ErrorCode: code}
	}
	return &kmsg.SyncGroupResponse{
		ProtocolType: new(consumerProtocolType), Protocol: request.Protocol, MemberAssignment: m.Assigned.encodeClassic(c.group.partition.node.GetCatalog()),
	}
}

func (c *consumerMembership) handleClassicHeartbeat(request *kmsg.HeartbeatRequest) int16 {
	n := c.group.partition.node
	m, code := c.findClassicMember(request.MemberID, request.InstanceID, request.Generation)
	switch {
	case code != 0 || c.isDowngrading:
		return code
	case n.GetCatalogStatus().IsCurrent && m.holdsDeletedTopic(n.GetCatalog()): // see removeMemberOfDeletedTopic
		c.removeMember(m)
		return kerr.UnknownMemberID.Code
	case m.Epoch != c.AssignmentEpoch || len(m.Revoking) > 0 || len(c.listGrantable(m)) > 0:
		m.startRevocationTimer(time.Now())
		return kerr.RebalanceInProgress.Code
	}
	return 0
}

// handleClassicLeave also serves an administrator, who may remove a member of either protocol.
func (c *consumerMembership) handleClassicLeave(memberID string, instanceID *string) int16 {
	if memberID == "" && instanceID != nil && c.staticMembers[*instanceID] != nil {
		memberID = c.staticMembers[*instanceID].id
	}
	m, code := c.findMember(memberID, instanceID)
	if code == 0 {
		c.removeMember(m)
	} else if c.group.deleteInvitation(memberID) {
		return 0
	}
	return code
}
