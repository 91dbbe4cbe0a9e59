package coordinator

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Eager and cooperative rebalancing differ only in the members' metadata, which is opaque here.

func (g *group) setState(state groupState) {
	g.state, g.stateTime, g.isStoringAssignment = state, g.partition.getStateTime(state), false
}

func (g *group) getRebalanceTimeout() time.Duration {
	var timeout time.Duration
	for _, m := range g.members {
		timeout = max(timeout, m.rebalanceTimeout)
	}
	return timeout
}

// rebalance starts a rebalance unless one is waiting for joins, and completes it if all members have joined.
func (g *group) rebalance(now time.Time) {
	if g.state != statePreparing {
		for _, m := range g.members {
			m.answerSync(&kmsg.SyncGroupResponse{ErrorCode: kerr.RebalanceInProgress.Code})
		}
		g.setState(statePreparing)
		g.phaseDeadline = now.Add(g.getRebalanceTimeout())
	}
	if len(g.members) > 0 && now.Before(g.joinDelay) {
		return
	}
	for _, m := range g.members {
		if m.joinResponses == nil {
			return
		}
	}
	g.completeJoin(now)
}

// completeJoin starts the next generation. A static member that has not joined stays until its session ends.
func (g *group) completeJoin(now time.Time) {
	for _, m := range g.members {
		if m.joinResponses == nil && m.instanceID == nil {
			g.deleteMember(m)
		}
	}
	if len(g.members) == 0 {
		g.generation++
		g.protocol, g.leaderID = "", ""
		g.setState(stateEmpty)
		// If this write fails, the next coordinator loads the old members and their sessions expire.
		g.storeState(func(int16) {})
		return
	}
	if g.pendingStateCount >= maxPendingStateCount || !g.ensureStaticIDsStored() {
		return // the next tick continues
	}
	members := g.listMembers()
	g.phaseDeadline = now.Add(g.getRebalanceTimeout())
	if leader := g.members[g.leaderID]; leader == nil || leader.joinResponses == nil {
		index := slices.IndexFunc(members, func(m *member) bool { return m.joinResponses != nil })
		if index < 0 {
			return
		}
		g.leaderID = members[index].id
	}
	g.generation++
	g.protocol = g.chooseProtocol()
	g.setState(stateCompleting)
	for _, m := range members {
		m.answerJoin(g.describeGeneration(m))
	}
}

// isSupported reports whether every member but the excluded one, which may be nil, supports a protocol.
func (g *group) isSupported(protocol string, excluded *member) bool {
	for _, m := range g.members {
		if m != excluded && m.findProtocol(protocol) < 0 {
			return false
		}
	}
	return true
}

// chooseProtocol returns the common protocol that most members prefer; the leader's order breaks ties.
// Admission ensures that there is one.
func (g *group) chooseProtocol() string {
	var candidates []string
	for _, protocol := range g.members[g.leaderID].protocols {
		if g.isSupported(protocol.Name, nil) {
			candidates = append(candidates, protocol.Name)
		}
	}
	votes := map[string]int{}
	for _, m := range g.members {
		votes[slices.MinFunc(candidates, func(a, b string) int { return m.findProtocol(a) - m.findProtocol(b) })]++
	}
	return slices.MaxFunc(candidates, func(a, b string) int { return votes[a] - votes[b] })
}

func (g *group) describeGeneration(m *member) *kmsg.JoinGroupResponse {
	response := &kmsg.JoinGroupResponse{
		Generation: g.generation, ProtocolType: new(g.protocolType), Protocol: new(g.protocol), LeaderID: g.leaderID, MemberID: m.id,
	}
	if m.id == g.leaderID {
		for _, other := range g.listMembers() {
			response.Members = append(response.Members, kmsg.JoinGroupResponseMember{
				MemberID: other.id, InstanceID: other.instanceID, ProtocolMetadata: other.getMetadata(g.protocol),
			})
		}
	}
	return response
}

// expireMembers removes members whose session has ended, and ends a phase of a rebalance at its deadline.
func (g *group) expireMembers(now time.Time) {
	for memberID, deadline := range g.invitedMembers {
		if now.After(deadline) {
			g.deleteInvitation(memberID)
		}
	}
	memberCount := len(g.members)
	isSyncOverdue := g.state == stateCompleting && !g.isStoringAssignment && now.After(g.phaseDeadline)
	for _, m := range g.members {
		if m.joinResponses == nil && m.syncResponses == nil && (isSyncOverdue || now.After(m.sessionDeadline)) {
			g.deleteMember(m)
		}
	}
	switch {
	case g.state == statePreparing && now.After(g.phaseDeadline):
		g.completeJoin(now)
	case g.state == statePreparing || len(g.members) < memberCount:
		g.rebalance(now)
	}
}
