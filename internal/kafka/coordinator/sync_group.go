package coordinator

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// SyncGroup blocks until the generation's assignment is committed, and returns the member's part.
// releaseRequest is as in JoinGroup.
func (c *Coordinator) SyncGroup(ctx context.Context, request *kmsg.SyncGroupRequest, releaseRequest func()) *kmsg.SyncGroupResponse {
	response := c.syncMember(ctx, request, releaseRequest)
	if response.ErrorCode == kerr.CoordinatorLoadInProgress.Code { // it ends a Java or aiokafka consumer
		return &kmsg.SyncGroupResponse{ErrorCode: kerr.RebalanceInProgress.Code} // the member joins again
	}
	return response
}

func (c *Coordinator) syncMember(ctx context.Context, request *kmsg.SyncGroupRequest, releaseRequest func()) *kmsg.SyncGroupResponse {
	p, code := c.lockPartition(ctx, request.Group)
	if code != 0 {
		return &kmsg.SyncGroupResponse{ErrorCode: code}
	}
	responses := make(chan *kmsg.SyncGroupResponse, 1)
	code = p.groups[request.Group].loadAssignments(ctx)
	if g := p.groups[request.Group]; code == 0 && g.usesConsumerProtocol() {
		response := g.consumers.handleClassicSync(request)
		if code := p.commitAndUnlock(ctx, g, response.ErrorCode); code != response.ErrorCode {
			return &kmsg.SyncGroupResponse{ErrorCode: code}
		}
		return response
	} else if code == 0 {
		code = g.sync(request, responses)
	}
	p.mutex.Unlock()
	if code != 0 {
		return &kmsg.SyncGroupResponse{ErrorCode: p.confirmRefusal(ctx, code)}
	}
	releaseRequest()
	if response, isDone := await(ctx, p, responses); isDone {
		response.ErrorCode = p.confirmRefusal(ctx, response.ErrorCode)
		return response
	}
	return &kmsg.SyncGroupResponse{ErrorCode: kerr.NotCoordinator.Code}
}

// loadAssignments returns 0 if sync may send the assignments, or an error code. It releases the mutex meanwhile. g may be nil.
func (g *group) loadAssignments(ctx context.Context) int16 {
	if g == nil || g.state != stateStable {
		return 0
	}
	_, code := g.loadSubscriptions(ctx)
	return code
}

// sync returns an error code, or 0 if the response is sent to responses. g may be nil.
func (g *group) sync(request *kmsg.SyncGroupRequest, responses chan *kmsg.SyncGroupResponse) int16 {
	m, code := g.findCurrentMember(request.MemberID, request.InstanceID, request.Generation)
	switch {
	case code != 0:
		return code
	case request.ProtocolType != nil && *request.ProtocolType != g.protocolType,
		request.Protocol != nil && *request.Protocol != g.protocol:
		return kerr.InconsistentGroupProtocol.Code
	case g.state == statePreparing:
		return kerr.RebalanceInProgress.Code
	case g.state == stateStable && m.id == g.leaderID && m.instanceID != nil && g.hasUnassignedLastPartition():
		// A restarted leader takes the current partition counts for those of the assignment, and would request no rebalance.
		// It has read them by now, unlike at its JoinGroup.
		g.rebalance(time.Now())
		return kerr.RebalanceInProgress.Code
	}
	m.answerSync(&kmsg.SyncGroupResponse{ErrorCode: kerr.RebalanceInProgress.Code})
	m.syncResponses = responses
	if g.state == stateStable {
		g.sendAssignment(m)
	} else if m.id == g.leaderID && !g.isStoringAssignment {
		m.hasAssigned = true
		g.storeAssignment(request.GroupAssignment)
	}
	return 0
}

// hasUnassignedLastPartition reports whether no member has the last partition of a subscribed topic, as after the topic's
// growth or creation. It is false if a subscription or an assignment has an unknown format.
func (g *group) hasUnassignedLastPartition() bool {
	catalog, unassigned := g.partition.node.GetCatalog(), map[topicPartition]bool{}
	subscribedTopics, _ := g.getSubscribedTopics()
	for name := range subscribedTopics {
		if topic := catalog.Topics[name]; topic != nil {
			unassigned[topicPartition{name, int32(len(topic.Groups) - 1)}] = true
		}
	}
	for _, m := range g.members {
		var assignment kmsg.ConsumerMemberAssignment
		if len(m.assignment) > 0 && assignment.ReadFrom(m.assignment) != nil {
			return false
		}
		for _, topic := range assignment.Topics {
			for _, partition := range topic.Partitions {
				delete(unassigned, topicPartition{topic.Topic, partition})
			}
		}
	}
	return len(unassigned) > 0
}

func (g *group) sendAssignment(m *member) {
	m.answerSync(&kmsg.SyncGroupResponse{ProtocolType: new(g.protocolType), Protocol: new(g.protocol), MemberAssignment: m.assignment})
}

func (g *group) storeAssignment(assignments []kmsg.SyncGroupRequestGroupAssignment) {
	generation := g.generation
	finish := func(code int16) {
		if g.state != stateCompleting || g.generation != generation {
			return
		}
		if code != 0 {
			for _, m := range g.members {
				m.answerSync(&kmsg.SyncGroupResponse{ErrorCode: code})
			}
			g.rebalance(time.Now())
			return
		}
		g.setState(stateStable)
		for _, m := range g.members {
			g.sendAssignment(m)
		}
	}

	assignmentByMember := make(map[string][]byte, len(g.members))
	for _, assignment := range assignments {
		if g.members[assignment.MemberID] != nil {
			assignmentByMember[assignment.MemberID] = assignment.MemberAssignment
		}
	}
	addedBytes := 0
	for _, m := range g.members {
		addedBytes += len(assignmentByMember[m.id]) - len(m.assignment)
	}
	if code := g.checkMemberRoom(addedBytes); code != 0 {
		finish(code)
		return
	}
	for _, m := range g.members {
		g.replaceAssignment(m, assignmentByMember[m.id])
		g.putMember(m)
	}
	g.isStoringAssignment = true
	g.storeState(finish)
}
