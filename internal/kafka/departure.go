package kafka

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/retry"
)

// maxSuccessorWait covers the election that ends a leadership transfer.
const maxSuccessorWait = 200 * time.Millisecond

const followerRedirectDelay = 50 * time.Millisecond

// noteRedirect records that a client has sent a request to a node that is not the leader.
func (s *Server) noteRedirect() { s.redirectUptime.Store(int64(time.Since(s.startTime))) }

// WaitForRedirects returns once no client has been redirected to another leader for quietPeriod, or ctx is done. A
// node that has resigned calls it before it stops, because a client is much slower to recover from a closed port.
func (s *Server) WaitForRedirects(ctx context.Context, quietPeriod time.Duration) {
	for remaining := quietPeriod; remaining > 0 && ctx.Err() == nil; {
		retry.Sleep(ctx, remaining)
		remaining = time.Duration(s.redirectUptime.Load()) + quietPeriod - time.Since(s.startTime)
	}
}

// waitForSuccessors delays a Fetch response until it can name the new leader of each group that this node has just
// given up. Without that name the client backs off.
func (c *call) waitForSuccessors(groups []node.GroupRead) {
	if !slices.ContainsFunc(groups, c.server.lacksSuccessor) {
		return
	}
	c.socket.LeaveLoop()
	ctx, cancel := context.WithTimeout(c.ctx, maxSuccessorWait)
	defer cancel()
	for ctx.Err() == nil {
		_, changed := c.server.node.WatchTopology()
		if !slices.ContainsFunc(groups, c.server.lacksSuccessor) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *Server) lacksSuccessor(read node.GroupRead) bool {
	if !errors.Is(read.Err, node.ErrNotLeader) && !errors.Is(read.Err, node.ErrStaleTerm) {
		return false
	}
	view := s.node.GetGroupView(read.Group)
	isViewOld := view.Leader == s.node.GetID() && (read.Term == node.NoTerm || int64(view.Term) <= read.Term)
	return view.Leader == ids.NoNode || isViewOld
}

// findLeaderToPrefer returns the leader that a Fetch response names as the preferred replica in place of an error, or
// ids.NoNode. After an error, sarama waits 2 s and librdkafka 500 ms; both follow a preferred replica at once.
func (c *call) findLeaderToPrefer(group ids.Group) ids.Node {
	// librdkafka also needs the leader hint of version 16, or it would return here when the preference expires.
	if c.hasTrait(prefersLeaderFromFetch11) && c.version >= 11 || c.hasTrait(prefersLeaderFromFetch16) && c.version >= 16 {
		return c.getPreferableLeader(group)
	}
	return ids.NoNode
}

// getPreferableLeader returns the leader of group if it is another node and the client may prefer it, or ids.NoNode.
func (c *call) getPreferableLeader(group ids.Group) ids.Node {
	if leader := c.server.node.GetGroupView(group).Leader; leader != c.server.node.GetID() && c.acceptsPreferredReplica() {
		return leader
	}
	return ids.NoNode
}

// findLeaderForRackFetch is findLeaderToPrefer for a fetch with a rack that this node has refused as a follower. After
// an error, franz-go and kafka-python stay with their preferred replica for 5 minutes or more.
func (c *call) findLeaderForRackFetch(request *kmsg.FetchRequest, read *node.GroupRead) ids.Node {
	if request.Rack == "" || read.Group == 0 || c.hasTrait(leavesFollowerAfterError) {
		return ids.NoNode
	}
	if code := getReadErrorCode(read.Err); code == kerr.NotLeaderForPartition.Code || code == kerr.UnknownLeaderEpoch.Code {
		// A client whose rack has no node never got a preferred replica, so the error moves it.
		if c.server.hasRack(request.Rack) {
			return c.getPreferableLeader(read.Group)
		}
	}
	return ids.NoNode
}

func (s *Server) hasRack(rack string) bool {
	for _, registered := range s.node.GetCatalog().Nodes {
		if registered.Rack == rack {
			return true
		}
	}
	return false
}

// delayReturnToLeader keeps a client from spinning between this follower and a leader that still prefers it.
func (c *call) delayReturnToLeader(request *kmsg.FetchRequest, groups []node.GroupRead) {
	mayReturn := func(read node.GroupRead) bool {
		return c.findLeaderForRackFetch(request, &read) != ids.NoNode &&
			slices.Contains(c.server.node.GetGroupView(read.Group).InStep, c.server.node.GetID())
	}
	if request.Rack != "" && slices.ContainsFunc(groups, mayReturn) {
		c.socket.LeaveLoop()
		retry.Sleep(c.ctx, followerRedirectDelay)
	}
}

// getFetchTerm accepts an old leader epoch from sarama, which keeps its epoch when it follows a preferred replica.
// Fencing protects nothing there: sarama would repeat the fetch with the new epoch, and check no offset.
func (c *call) getFetchTerm(group ids.Group, leaderEpoch int32) int64 {
	if c.hasTrait(keepsEpochAtPreferredReplica) && int64(leaderEpoch) < int64(c.server.node.GetGroupView(group).Term) {
		return node.NoTerm
	}
	return getRequestedTerm(leaderEpoch)
}
