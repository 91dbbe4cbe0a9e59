package coordinator

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// LeaveGroup removes members. An administrator may name a static member by its instance ID alone.
func (c *Coordinator) LeaveGroup(ctx context.Context, request *kmsg.LeaveGroupRequest) *kmsg.LeaveGroupResponse {
	p, code := c.lockPartition(ctx, request.Group)
	if code != 0 {
		return &kmsg.LeaveGroupResponse{ErrorCode: code}
	}
	g := p.groups[request.Group]
	if g.usesConsumerProtocol() && g.consumers.isDowngrading {
		p.mutex.Unlock()
		return &kmsg.LeaveGroupResponse{ErrorCode: kerr.CoordinatorLoadInProgress.Code}
	}
	response := p.removeLeavingMembers(request)
	if code := p.commitAndUnlock(ctx, g, 0); code != 0 {
		return &kmsg.LeaveGroupResponse{ErrorCode: code}
	}
	for _, result := range response.Members {
		if isMembershipRefusal(result.ErrorCode) {
			if code := p.confirmRefusal(ctx, result.ErrorCode); code != result.ErrorCode {
				return &kmsg.LeaveGroupResponse{ErrorCode: code}
			}
			break // one confirmation covers all members
		}
	}
	return response
}

// removeLeavingMembers requires the mutex.
func (p *offsetsPartition) removeLeavingMembers(request *kmsg.LeaveGroupRequest) *kmsg.LeaveGroupResponse {
	leaving := request.Members
	if request.Version < 3 {
		leaving = []kmsg.LeaveGroupRequestMember{{MemberID: request.MemberID}}
	}
	g, response, hasChanged := p.groups[request.Group], &kmsg.LeaveGroupResponse{}, false
	for _, requested := range leaving {
		memberID := requested.MemberID
		if g != nil && memberID == "" && requested.InstanceID != nil && g.staticMembers[*requested.InstanceID] != nil {
			memberID = g.staticMembers[*requested.InstanceID].id
		}
		m, code := g.findMember(memberID, requested.InstanceID)
		if g.usesConsumerProtocol() {
			code = g.consumers.handleClassicLeave(memberID, requested.InstanceID)
		} else if code == 0 {
			g.deleteMember(m)
			hasChanged = true
		} else if g != nil && g.deleteInvitation(memberID) {
			code = 0
		}
		response.Members = append(response.Members,
			kmsg.LeaveGroupResponseMember{MemberID: requested.MemberID, InstanceID: requested.InstanceID, ErrorCode: code})
	}
	if hasChanged {
		g.rebalance(time.Now())
	}
	if request.Version < 3 {
		response.ErrorCode = response.Members[0].ErrorCode
	}
	return response
}
