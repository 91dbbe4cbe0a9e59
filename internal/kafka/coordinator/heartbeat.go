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
	if code == kerr.CoordinatorLoadInProgress.Code {
		return 0 // as in Kafka: the load renews every session, and that code ends an aiokafka consumer
	} else if code != 0 {
		return code
	}
	code = p.renewMemberSession(ctx, request, c.outage.Load())
	p.mutex.Unlock()
	return p.confirmRefusal(ctx, code)
}

// renewMemberSession requires the mutex, and may release it meanwhile.
func (p *offsetsPartition) renewMemberSession(ctx context.Context, request *kmsg.HeartbeatRequest, lastOutage *outage) (code int16) {
	g := p.groups[request.Group]
	g.removeMemberOfDeletedTopic(request.MemberID)
	if m, code := g.findCurrentMember(request.MemberID, request.InstanceID, request.Generation); code == 0 && m.id == g.leaderID {
		if g.isPassiveLeader(m) {
			g.checkAddedPartitions(ctx, m)
		}
		if g.mayBeAffectedBy(lastOutage) && g.rebalanceIf(ctx, func() bool { return g.mayBeAffectedBy(lastOutage) && g.hasOmittedTopic() }) {
			g.checkedOutage = lastOutage
		}
		if p.ctx.Err() != nil {
			return kerr.NotCoordinator.Code
		}
	}
	if g.usesConsumerProtocol() {
		return g.consumers.handleClassicHeartbeat(request)
	}
	m, code := g.findCurrentMember(request.MemberID, request.InstanceID, request.Generation)
	switch {
	case code == 0 && g.state == statePreparing:
		return kerr.RebalanceInProgress.Code
	case code == 0 && g.state == stateStable:
		g.releaseDeletedTopics(m)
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
	if leader.checkedPartitions != current && g.rebalanceIf(ctx, func() bool { return g.isPassiveLeader(leader) && g.hasUnassignedLastPartition() }) {
		leader.checkedPartitions = current
	}
}

// rebalanceIf evaluates isNeeded with the subscriptions in memory, and reports whether it could. Otherwise the next
// heartbeat retries. It may release the mutex meanwhile.
func (g *group) rebalanceIf(ctx context.Context, isNeeded func() bool) (isEvaluated bool) {
	ctx, cancel := context.WithTimeout(ctx, partitionCheckTimeout)
	defer cancel()
	evict, code := g.loadSubscriptions(ctx)
	if code != 0 {
		return false
	}
	needsRebalance := isNeeded()
	evict()
	if needsRebalance {
		g.rebalance(time.Now())
	}
	return true
}
