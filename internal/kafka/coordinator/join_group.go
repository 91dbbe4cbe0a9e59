package coordinator

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// RefuseJoin returns the response for a JoinGroup error.
func RefuseJoin(code int16, memberID string) *kmsg.JoinGroupResponse {
	return &kmsg.JoinGroupResponse{ErrorCode: code, Generation: -1, Protocol: new(""), MemberID: memberID}
}

// JoinGroup blocks until the member is part of a generation, or has been refused. It calls releaseRequest before it
// waits for other members, and from then on has no reference to request.
func (c *Coordinator) JoinGroup(ctx context.Context, request *kmsg.JoinGroupRequest, client Client, isClosedByClient func() bool, releaseRequest func()) *kmsg.JoinGroupResponse {
	if code := validateJoin(request); code != 0 {
		return RefuseJoin(code, request.MemberID)
	}
	p, code := c.lockPartition(ctx, request.Group)
	if code != 0 {
		return RefuseJoin(code, request.MemberID)
	}
	responses := make(chan *kmsg.JoinGroupResponse, 1)
	g := p.ensureGroup(request.Group)
	if _, code := g.loadSubscriptions(ctx); code != 0 {
		p.mutex.Unlock()
		return RefuseJoin(code, request.MemberID)
	}
	g.downgradeIfEmpty()
	if g.replacesStaticMember(request) && isClosedByClient() { // that member may be the client's retry on another connection
		responses <- RefuseJoin(kerr.CoordinatorNotAvailable.Code, "")
	} else if g.usesConsumerProtocol() {
		response := g.consumers.handleClassicJoin(request, client)
		if code := p.commitAndUnlock(ctx, g, response.ErrorCode); code != response.ErrorCode {
			return RefuseJoin(code, request.MemberID)
		}
		return response
	} else if response := g.join(request, client, responses); response != nil {
		responses <- response
	}
	g.removeIfUnused()
	p.mutex.Unlock()
	memberID := request.MemberID
	releaseRequest()
	if response, isDone := await(ctx, p, responses); isDone {
		if code := p.confirmRefusal(ctx, response.ErrorCode); code != response.ErrorCode {
			return RefuseJoin(code, memberID)
		}
		return response
	}
	return RefuseJoin(kerr.NotCoordinator.Code, memberID)
}

func (g *group) replacesStaticMember(request *kmsg.JoinGroupRequest) bool {
	return request.MemberID == "" && request.InstanceID != nil &&
		(g.staticMembers[*request.InstanceID] != nil || g.consumers != nil && g.consumers.staticMembers[*request.InstanceID] != nil)
}

// inviteMember sends a new member its ID. A retry of a first join that timed out then reuses the ID instead of adding
// another member.
func (g *group) inviteMember(memberID string, deadline time.Time) *kmsg.JoinGroupResponse {
	g.invitedMembers[memberID] = deadline
	g.addBytes(memberOverheadBytes)
	return RefuseJoin(kerr.MemberIDRequired.Code, memberID)
}

func validateJoin(request *kmsg.JoinGroupRequest) int16 {
	sessionTimeout := time.Duration(request.SessionTimeoutMillis) * time.Millisecond
	switch {
	case !isValidGroupID(request.Group):
		return kerr.InvalidGroupID.Code
	case sessionTimeout < minSessionTimeout || sessionTimeout > maxSessionTimeout:
		return kerr.InvalidSessionTimeout.Code
	case request.ProtocolType == "" || len(request.Protocols) == 0:
		return kerr.InconsistentGroupProtocol.Code
	case len(request.Protocols) > maxProtocolCount || len(request.ProtocolType) > maxNameBytes,
		request.InstanceID != nil && len(*request.InstanceID) > maxNameBytes,
		slices.ContainsFunc(request.Protocols, func(p kmsg.JoinGroupRequestProtocol) bool { return len(p.Name) > maxNameBytes }):
		return kerr.InvalidRequest.Code
	}
	return 0
}

// join returns the response, or nil if it is sent to responses.
func (g *group) join(request *kmsg.JoinGroupRequest, client Client, responses chan *kmsg.JoinGroupResponse) *kmsg.JoinGroupResponse {
	m, code := g.admitMember(request, client)
	if code != 0 {
		return RefuseJoin(code, request.MemberID)
	}
	now := time.Now()
	sessionTimeout := time.Duration(request.SessionTimeoutMillis) * time.Millisecond
	memberID := request.MemberID
	if memberID == "" {
		memberID = client.ID + "-" + rand.Text()
		if request.InstanceID == nil && request.Version >= 4 {
			return g.inviteMember(memberID, now.Add(sessionTimeout))
		}
	}

	isNew, oldLeaderID := m == nil, g.leaderID
	isRestart := !isNew && m.id != memberID
	if isNew {
		g.deleteInvitation(memberID)
		m = &member{id: memberID, instanceID: request.InstanceID, checkedGroupEnd: g.partition.node.GetCatalog().NextGroup}
		if g.state == stateEmpty || now.Before(g.joinDelay) {
			g.joinDelay = now.Add(initialRebalanceDelay)
		}
	} else if isRestart {
		g.replaceMemberID(m, memberID)
	}
	m.failWaitingRequests(kerr.RebalanceInProgress)
	isUnchanged, oldMetadata := m.hasProtocols(request.Protocols), m.getMetadata(g.protocol)
	m.client, m.joinResponses, m.protocols = client, responses, cloneProtocols(request.Protocols)
	m.hasUnknownProtocols, m.wasRejoinRefused, m.lastRequestTime = false, false, now
	m.sessionTimeout, m.rebalanceTimeout = sessionTimeout, sessionTimeout
	if request.Version >= 1 {
		m.rebalanceTimeout = min(time.Duration(request.RebalanceTimeoutMillis)*time.Millisecond, maxRebalanceTimeout)
	}
	g.protocolType = request.ProtocolType
	g.putMember(m)

	switch {
	case isRestart && g.state == stateStable && g.chooseProtocol() == g.protocol && g.hasSameTopics(oldMetadata, m):
		g.resumeStaticMember(m, oldLeaderID, request.Version)
	case !isRestart && isUnchanged && (g.state == stateCompleting || (g.state == stateStable && m.id != g.leaderID)):
		m.answerJoin(g.describeGeneration(m)) // the member missed the response
	default:
		g.rebalance(now)
	}
	return nil
}

// admitMember returns the member that a request continues, which is nil for a new one, or an error code.
func (g *group) admitMember(request *kmsg.JoinGroupRequest, client Client) (*member, int16) {
	if g.state == stateDead {
		return nil, kerr.CoordinatorNotAvailable.Code
	}
	var m *member
	_, isInvited := g.invitedMembers[request.MemberID]
	isInvited = isInvited && request.InstanceID == nil
	if request.MemberID != "" && !isInvited {
		var code int16
		if m, code = g.findMember(request.MemberID, request.InstanceID); code != 0 {
			return nil, code
		}
	} else if request.InstanceID != nil {
		m = g.staticMembers[*request.InstanceID]
	}
	if code := g.checkProtocols(request, m); code != 0 {
		return nil, code
	}
	addedBytes := countProtocolBytes(request.Protocols) + memberOverheadBytes
	if m != nil {
		addedBytes -= countProtocolBytes(m.protocols) + memberOverheadBytes
	}
	code := g.checkMemberRoom(addedBytes)
	if m == nil && len(g.members) >= maxMemberCount {
		code = kerr.GroupMaxSizeReached.Code
	}
	if m == nil && code == 0 {
		g.livenessChecks = nil
	}
	if code == kerr.GroupMaxSizeReached.Code && g.checkForCrashedMembers(client, g.hasSilentMember) {
		code = kerr.CoordinatorLoadInProgress.Code // retriable: their removal frees room
		if m != nil && m.id == request.MemberID && g.state == statePreparing {
			if m.wasRejoinRefused = true; g.haveAllMembersSentJoins() { // no crashed member is left, so m would only expire
				g.deleteMember(m)
				g.rebalance(time.Now())
				return nil, kerr.UnknownMemberID.Code
			}
		}
	}
	return m, code
}

func (g *group) haveAllMembersSentJoins() bool {
	for _, m := range g.members {
		if m.joinResponses == nil && !m.wasRejoinRefused {
			return false
		}
	}
	return true
}

// hasSilentMember reports whether a rebalance waits for joins, or a member has sent no request since startTime.
func (g *group) hasSilentMember(startTime time.Time) bool {
	for _, m := range g.members {
		if m.lastRequestTime.Before(startTime) {
			return true
		}
	}
	return g.state == statePreparing
}

// checkProtocols returns 0 if the members other than joining, which may be nil, share a protocol of the request, or
// an error code. If that depends on members with unknown protocols, it makes them join again, and the client retries.
func (g *group) checkProtocols(request *kmsg.JoinGroupRequest, joining *member) int16 {
	if len(g.members) > 0 && request.ProtocolType != g.protocolType {
		return kerr.InconsistentGroupProtocol.Code
	}
	isCommon := func(protocol kmsg.JoinGroupRequestProtocol) bool { return g.isSupported(protocol.Name, joining) }
	mayBeCommon := func(protocol kmsg.JoinGroupRequestProtocol) bool {
		for _, m := range g.members {
			if m != joining && !m.hasUnknownProtocols && m.findProtocol(protocol.Name) < 0 {
				return false
			}
		}
		return true
	}
	switch {
	case slices.ContainsFunc(request.Protocols, isCommon):
		return 0
	case slices.ContainsFunc(request.Protocols, mayBeCommon):
		g.rebalance(time.Now())
		return kerr.CoordinatorLoadInProgress.Code
	}
	return kerr.InconsistentGroupProtocol.Code
}

// cloneProtocols keeps a member from holding its whole request.
func cloneProtocols(protocols []kmsg.JoinGroupRequestProtocol) []kmsg.JoinGroupRequestProtocol {
	clones := make([]kmsg.JoinGroupRequestProtocol, len(protocols))
	for index, protocol := range protocols {
		clones[index] = kmsg.JoinGroupRequestProtocol{Name: protocol.Name, Metadata: bytes.Clone(protocol.Metadata)}
	}
	return clones
}

// replaceMemberID fences the previous process of a static member.
func (g *group) replaceMemberID(m *member, memberID string) {
	m.failWaitingRequests(kerr.FencedInstanceID)
	g.deleteMember(m)
	if g.leaderID == m.id {
		g.leaderID = memberID
	}
	m.id, m.hasAssigned = memberID, false
}

// hasSameTopics is true for other protocol types than "consumer", whose metadata has no known meaning.
func (g *group) hasSameTopics(oldMetadata []byte, m *member) bool {
	oldTopics, _ := parseSubscription(oldMetadata)
	newTopics, _ := parseSubscription(m.getMetadata(g.protocol))
	return g.protocolType != consumerProtocolType || slices.Equal(oldTopics, newTopics)
}

// resumeStaticMember gives a restarted static member its assignment back without a rebalance, once its
// new ID is stored.
func (g *group) resumeStaticMember(m *member, oldLeaderID string, version int16) {
	generation, responses := g.generation, m.joinResponses
	g.storeMemberID(m, func(code int16) {
		if m.joinResponses != responses || g.state != stateStable || g.generation != generation {
			return // a rebalance answers
		}
		if code != 0 {
			m.answerJoin(RefuseJoin(code, ""))
			return
		}
		response := g.describeGeneration(m)
		if version >= 9 {
			response.SkipAssignment = m.id == g.leaderID
		} else if m.id == g.leaderID {
			// An older client would compute an assignment that a stable group ignores.
			response.LeaderID, response.Members = oldLeaderID, nil
		}
		m.answerJoin(response)
	})
}
