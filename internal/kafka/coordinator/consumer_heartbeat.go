package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"
	"weak"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/node"
	"pacelog/internal/version"
)

// RefuseConsumerHeartbeat returns the response for a ConsumerGroupHeartbeat error. The message may be empty.
func RefuseConsumerHeartbeat(code int16, message string) *kmsg.ConsumerGroupHeartbeatResponse {
	return &kmsg.ConsumerGroupHeartbeatResponse{ErrorCode: code, ErrorMessage: new(cmp.Or(message, kerr.TypedErrorForCode(code).Description))}
}

// HandleConsumerHeartbeat serves the one request by which a member of the consumer protocol joins, receives and releases
// partitions, and leaves. mayDescribe limits the topics that its regular expression matches.
func (c *Coordinator) HandleConsumerHeartbeat(
	ctx context.Context, request *kmsg.ConsumerGroupHeartbeatRequest, client Client, mayDescribe func(topic string) bool,
) *kmsg.ConsumerGroupHeartbeatResponse {
	if refusal := validateConsumerHeartbeat(request); refusal != nil {
		return refusal
	}
	if request.MemberEpoch == joinEpoch {
		if refusal := c.checkConsumerProtocol(ctx); refusal != nil {
			return refusal
		}
	}
	p, code := c.lockPartition(ctx, request.Group)
	if code != 0 {
		return RefuseConsumerHeartbeat(code, "")
	}
	g := p.ensureGroup(request.Group)
	response := g.prepareConsumerProtocol(ctx, request.MemberEpoch == joinEpoch)
	if response == nil {
		response = g.consumers.handleHeartbeat(request, client, mayDescribe)
	}
	g.removeIfUnused()
	if code := p.commitAndUnlock(ctx, g, response.ErrorCode); code != response.ErrorCode {
		return RefuseConsumerHeartbeat(code, "") // the member's retry has all fields, and so gets the assignment again
	}
	return response
}

// checkConsumerProtocol returns a refusal unless the cluster version permits the consumer protocol.
func (c *Coordinator) checkConsumerProtocol(ctx context.Context) *kmsg.ConsumerGroupHeartbeatResponse {
	switch isFinalized, err := node.HasClusterVersion(ctx, c.node, version.Cluster5); {
	case err != nil:
		return RefuseConsumerHeartbeat(kerr.CoordinatorLoadInProgress.Code, err.Error())
	case !isFinalized:
		return RefuseConsumerHeartbeat(kerr.UnsupportedVersion.Code,
			"group.protocol=consumer needs cluster version 5: run `pacelog cluster finalize-upgrade`, or use group.protocol=classic")
	}
	return nil
}

func validateConsumerHeartbeat(request *kmsg.ConsumerGroupHeartbeatRequest) *kmsg.ConsumerGroupHeartbeatResponse {
	isInvalidName := func(name *string) bool { return name != nil && (len(*name) > maxNameBytes || !utf8.ValidString(*name)) }
	isJoin, problem := request.MemberEpoch == joinEpoch, ""
	switch {
	case request.MemberID == "" && (!isJoin || request.Version >= 1):
		problem = "MemberId is empty"
	case request.InstanceID != nil && *request.InstanceID == "":
		problem = "InstanceId is empty"
	case isInvalidName(request.InstanceID) || isInvalidName(request.RackID) || len(request.MemberID) > 2*maxNameBytes,
		slices.ContainsFunc(request.SubscribedTopicNames, func(name string) bool { return isInvalidName(&name) }):
		problem = fmt.Sprintf("InstanceId, RackId and topic names must be UTF-8 of at most %d bytes, and MemberId at most twice that", maxNameBytes)
	case request.MemberEpoch < staticLeaveEpoch || request.MemberEpoch == staticLeaveEpoch && request.InstanceID == nil:
		problem = fmt.Sprintf("MemberEpoch is %d; the minimum is -1, or -2 with an InstanceId", request.MemberEpoch)
	case isJoin && (request.RebalanceTimeoutMillis < 0 || len(request.Topics) > 0 || request.SubscribedTopicNames == nil && request.SubscribedTopicRegex == nil):
		problem = "a request with MemberEpoch 0 needs RebalanceTimeoutMs and a subscription, and must own no partitions"
	case request.ServerAssignor != nil && assignors[*request.ServerAssignor] == nil:
		return RefuseConsumerHeartbeat(kerr.UnsupportedAssignor.Code, fmt.Sprintf("assignor %.80q is unknown; use uniform or range", *request.ServerAssignor))
	case request.SubscribedTopicRegex != nil:
		if _, err := compileTopicRegex(*request.SubscribedTopicRegex); err != nil {
			return RefuseConsumerHeartbeat(kerr.InvalidRegularExpression.Code, err.Error())
		}
	}
	if problem != "" {
		return RefuseConsumerHeartbeat(kerr.InvalidRequest.Code, problem)
	}
	return nil
}

// prepareConsumerProtocol returns nil once g.consumers can serve a heartbeat, or a refusal. It may release the mutex meanwhile.
func (g *group) prepareConsumerProtocol(ctx context.Context, isJoin bool) *kmsg.ConsumerGroupHeartbeatResponse {
	if g.consumers == nil && !isJoin {
		return RefuseConsumerHeartbeat(kerr.UnknownMemberID.Code, "")
	}
	if _, code := g.loadSubscriptions(ctx); code != 0 {
		return RefuseConsumerHeartbeat(code, "")
	}
	switch n := g.partition.node; {
	case g.state == stateDead || g.consumers != nil && g.consumers.isDowngrading || isJoin && !n.GetCatalogStatus().IsCurrent:
		return RefuseConsumerHeartbeat(kerr.CoordinatorLoadInProgress.Code, "")
	case g.consumers != nil:
		return nil
	case n.GetCatalog().ClusterVersion < version.Cluster5: // a recovery has replaced the catalog since checkConsumerProtocol
		return RefuseConsumerHeartbeat(kerr.CoordinatorLoadInProgress.Code, "")
	}
	if code := g.checkMemberRoom(memberOverheadBytes); code != 0 {
		return RefuseConsumerHeartbeat(code, "")
	}
	return g.upgradeToConsumerProtocol()
}

func (c *consumerMembership) handleHeartbeat(
	request *kmsg.ConsumerGroupHeartbeatRequest, client Client, mayDescribe func(topic string) bool,
) *kmsg.ConsumerGroupHeartbeatResponse {
	var owned assignment
	if request.Topics != nil || request.MemberEpoch == joinEpoch {
		owned = assignment{}
		for _, topic := range request.Topics {
			owned[topic.TopicID] = append(owned[topic.TopicID], topic.Partitions...)
		}
		owned.sortPartitions()
	}
	m, code := c.identifySender(request, owned)
	if code != 0 {
		return RefuseConsumerHeartbeat(code, "")
	}
	// The member has given up on a heartbeat of an earlier connection, and may own more partitions than that one reports.
	if request.MemberID == m.id && client.ConnectionTime < m.connectionTime {
		return RefuseConsumerHeartbeat(kerr.NotCoordinator.Code, "the member has used a newer connection")
	}
	isNewConnection := client.ConnectionTime != m.connectionTime
	m.connectionTime = client.ConnectionTime
	if request.MemberEpoch < joinEpoch {
		c.handleLeave(m, request.MemberEpoch)
		return &kmsg.ConsumerGroupHeartbeatResponse{MemberID: &request.MemberID, MemberEpoch: request.MemberEpoch}
	}
	memberID := request.MemberID
	if memberID == "" {
		memberID = rand.Text()
	}
	if code := c.applySettings(m, memberID, request, client, mayDescribe); code != 0 {
		return RefuseConsumerHeartbeat(code, "")
	}
	m.renewSession(time.Now())
	c.updateTargets()
	// A client sends all fields after an error. After a timeout, librdkafka only reconnects.
	mayBeRetry := request.RebalanceTimeoutMillis >= 0 && owned != nil || isNewConnection
	if mayBeRetry && request.MemberEpoch != joinEpoch && m.shouldRepeatGrant(owned) {
		m.repeatedGrantCount++
	} else {
		m.repeatedGrantCount = 0
		knownEpoch := request.MemberEpoch
		if knownEpoch == joinEpoch { // It may run after its own retry, whose epoch the member then has.
			knownEpoch = max(m.Epoch, joinEpoch)
		}
		c.reconcileMember(m, knownEpoch, owned, request.MemberEpoch == joinEpoch)
	}

	response := &kmsg.ConsumerGroupHeartbeatResponse{
		MemberID: &memberID, MemberEpoch: m.Epoch,
		HeartbeatIntervalMillis: min(int32(stableHeartbeatInterval.Milliseconds()), m.SessionTimeoutMillis/minHeartbeatsPerSession),
	}
	if c.Epoch > c.AssignmentEpoch || !c.isReconciled(m) {
		response.HeartbeatIntervalMillis = int32(reconcilingHeartbeatInterval.Milliseconds())
	}
	if owned != nil {
		m.isAssignmentReported = owned.isEqual(m.Assigned)
	}
	// Any response may be lost, so each repeats the assignment until the member has reported it.
	if mayBeRetry || !m.isAssignmentReported || m.Epoch != request.MemberEpoch {
		response.Assignment = &kmsg.ConsumerGroupHeartbeatResponseAssignment{}
		for _, id := range m.Assigned.listTopics() {
			response.Assignment.Topics = append(response.Assignment.Topics,
				kmsg.ConsumerGroupHeartbeatResponseAssignmentTopic{TopicID: id, Partitions: m.Assigned[id]})
		}
	}
	return response
}

// identifySender returns the member that a request continues, a new one, or an error code.
func (c *consumerMembership) identifySender(request *kmsg.ConsumerGroupHeartbeatRequest, owned assignment) (*consumerMember, int16) {
	m, code := c.findMember(request.MemberID, request.InstanceID)
	switch epoch := request.MemberEpoch; {
	case epoch == joinEpoch && code != 0:
		return c.admitMember(request)
	case code != 0 || epoch <= joinEpoch:
		return m, code
	case m.isClassic() || m.Epoch == staticLeaveEpoch:
	case epoch == m.Epoch, epoch == m.PreviousEpoch && len(owned.getDifference(m.Assigned).getDifference(m.Revoking)) == 0:
		return m, 0
	}
	return nil, kerr.FencedMemberEpoch.Code
}

// admitMember returns a new member, or the static one whose partitions the request takes over.
func (c *consumerMembership) admitMember(request *kmsg.ConsumerGroupHeartbeatRequest) (*consumerMember, int16) {
	if c.members[request.MemberID] != nil { // with another instance ID
		return nil, kerr.FencedInstanceID.Code
	}
	if request.InstanceID == nil || c.staticMembers[*request.InstanceID] == nil {
		return &consumerMember{}, 0
	}
	m := c.staticMembers[*request.InstanceID]
	if m.Epoch != staticLeaveEpoch && !m.isClassic() { // a classic static member never announces its departure
		return nil, kerr.UnreleasedInstanceID.Code
	}
	return m, 0
}

func (c *consumerMembership) handleLeave(m *consumerMember, epoch int32) {
	if epoch == staticLeaveEpoch {
		c.releaseRevoking(m)
		m.Epoch, m.PreviousEpoch = staticLeaveEpoch, joinEpoch
		m.renewSession(time.Now())
	} else {
		c.removeMember(m)
		c.updateTargets()
	}
}

// applySettings updates m from the fields that the request has. Those that it omits are unchanged, or in a join unset.
func (c *consumerMembership) applySettings(
	m *consumerMember, memberID string, request *kmsg.ConsumerGroupHeartbeatRequest, client Client, mayDescribe func(topic string) bool,
) int16 {
	settings, isJoin := m.memberSettings, request.MemberEpoch == joinEpoch
	if isJoin {
		settings = memberSettings{InstanceID: cmp.Or(request.InstanceID, m.InstanceID), ClientID: client.ID, ClientHost: client.Host}
	}
	settings.RackID, settings.Assignor = cmp.Or(request.RackID, settings.RackID), *cmp.Or(request.ServerAssignor, &settings.Assignor)
	if request.RebalanceTimeoutMillis >= 0 {
		settings.RebalanceTimeoutMillis = min(request.RebalanceTimeoutMillis, int32(maxRebalanceTimeout.Milliseconds()))
	}
	if request.SubscribedTopicNames != nil {
		settings.Topics = sortNames(append([]string(nil), request.SubscribedTopicNames...))
	}
	n := c.group.partition.node
	catalog, resolvedCatalog := n.GetCatalog(), m.resolvedCatalog
	settings.SessionTimeoutMillis = int32(catalog.Settings.ConsumerSessionTimeoutMillis)
	settings.Regex = *cmp.Or(request.SubscribedTopicRegex, &settings.Regex)
	if settings.Regex == "" {
		settings.RegexTopics = nil
	} else if isJoin || settings.Regex != m.Regex || resolvedCatalog.Value() != catalog && n.GetCatalogStatus().IsCurrent {
		settings.RegexTopics, resolvedCatalog = c.regexMatches.listTopics(catalog, settings.Regex, mayDescribe), weak.Make(catalog)
	}
	code := c.updateMember(m, memberID, settings, client)
	if code == 0 {
		m.resolvedCatalog = resolvedCatalog
	}
	return code
}
