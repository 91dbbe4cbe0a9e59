package coordinator

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
)

// partitionCheckTimeout bounds a heartbeat's wait for evicted subscriptions. It is well below minSessionTimeout.
const partitionCheckTimeout = 2 * time.Second

// partitionSetVersion changes whenever the catalog gains a partition.
type partitionSetVersion struct {
	nextGroup  ids.Group
	groupCount int // a recovery adopts log groups below nextGroup
}

// Heartbeat renews a member's session, and returns an error code or 0.
func (c *Coordinator) Heartbeat(ctx context.Context, request *kmsg.HeartbeatRequest) int16 {
	p, code := c.lockPartition(ctx, request.Group)
	if code != 0 {
		return code
	}
	code = p.renewMemberSession(ctx, request)
	p.mutex.Unlock()
	return p.confirmRefusal(ctx, code)
}

// renewMemberSession requires the mutex, and may release it meanwhile.
func (p *offsetsPartition) renewMemberSession(ctx context.Context, request *kmsg.HeartbeatRequest) (code int16) {
	g := p.groups[request.Group]
	g.removeMemberOfDeletedTopic(request.MemberID)
	if m, code := g.findCurrentMember(request.MemberID, request.InstanceID, request.Generation); code == 0 && g.isPassiveLeader(m) {
		if g.checkAddedPartitions(ctx, m); p.ctx.Err() != nil {
			return kerr.NotCoordinator.Code
		}
	}
	if g.usesConsumerProtocol() {
		return g.consumers.handleClassicHeartbeat(request)
	}
	if _, code = g.findCurrentMember(request.MemberID, request.InstanceID, request.Generation); code == 0 && g.state == statePreparing {
		return kerr.RebalanceInProgress.Code
	}
	return code
}

// isPassiveLeader reports whether m leads a stable consumer group and may not watch partition counts: below JoinGroup
// version 9, a restarted static leader is answered as a follower.
func (g *group) isPassiveLeader(m *member) bool {
	return g.state == stateStable && m.id == g.leaderID && m.instanceID != nil && !m.hasAssigned
}

// checkAddedPartitions starts the rebalance that a passive leader would not request. It may release the mutex meanwhile.
func (g *group) checkAddedPartitions(ctx context.Context, leader *member) {
	catalog := g.partition.node.GetCatalog()
	current := partitionSetVersion{catalog.NextGroup, len(catalog.Groups)}
	if leader.checkedPartitions == current {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, partitionCheckTimeout)
	defer cancel()
	evict, code := g.loadSubscriptions(ctx)
	if code != 0 {
		return // the next heartbeat retries
	}
	needsRebalance := g.isPassiveLeader(leader) && g.hasUnassignedLastPartition()
	evict()
	leader.checkedPartitions = current
	if needsRebalance {
		g.rebalance(time.Now())
	}
}
