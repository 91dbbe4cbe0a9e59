package coordinator

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Heartbeat renews a member's session, and returns an error code or 0.
func (c *Coordinator) Heartbeat(ctx context.Context, request *kmsg.HeartbeatRequest) int16 {
	s, code := c.lockShard(ctx, request.Group)
	if code != 0 {
		return code
	}
	defer s.mutex.Unlock()
	g := s.groups[request.Group]
	if _, code = g.findCurrentMember(request.MemberID, request.InstanceID, request.Generation); code == 0 && g.state == statePreparing {
		return kerr.RebalanceInProgress.Code
	}
	return code
}
