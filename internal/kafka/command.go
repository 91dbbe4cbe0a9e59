package kafka

import (
	"context"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/loop"
	"pacelog/internal/node"
	"pacelog/internal/retry"
)

const (
	// A client's timeout of 0 means "do not wait", but the answer here always reflects the outcome.
	minCommandTimeout = 5 * time.Second
	maxCommandTimeout = time.Minute
	// maxLeaderWait bounds how long the creation of partitions waits for their first leaders.
	maxLeaderWait             = 10 * time.Second
	confirmationRetryInterval = 50 * time.Millisecond
)

// limitCommandTime gives all the commands of the request one deadline. The caller defers the result.
func (c *call) limitCommandTime(timeoutMillis int32) (cancel func()) {
	c.ctx, cancel = context.WithTimeout(c.ctx, clampTimeout(timeoutMillis, minCommandTimeout, maxCommandTimeout))
	return cancel
}

// awaitCommand runs command within the deadline of limitCommandTime.
func (c *call) awaitCommand(command controller.Command) error {
	if c.ctx.Err() != nil {
		return node.ErrUnavailable
	}
	permit := c.permit
	command.Caller, command.Connection = c.principal.GetCaller(), c.versions.users
	command.IsAbandoned = func() bool { return c.socket.isClosedByClient() || permit.Check() != nil }
	deadline, _ := c.ctx.Deadline()
	defer c.beginCommandAudit(&command)()
	result, err := node.Await(c.ctx, func(done func(error)) { c.server.node.Execute(command, time.Until(deadline), done) })
	if err != nil {
		result = node.ErrOutcomeUnknown
	}
	c.auditCommand(&command, result)
	if hasCommandError(result, controller.CodeOutdatedConnection) {
		return c.versions.markOutdated()
	}
	return result
}

// waitForConfirmedCatalog is awaitConfirmation for the functions of package controller.
func (c *call) waitForConfirmedCatalog() (*controller.Catalog, error) {
	catalog, err := c.awaitConfirmation()
	return catalog.GetCatalog(), err
}

// awaitConfirmation outlasts an election of the metadata leader, within the deadline of limitCommandTime.
func (c *call) awaitConfirmation() (node.ConfirmedCatalog, error) {
	for {
		catalog, err := node.GetConfirmedCatalog(c.ctx, c.server.node)
		if err == nil || c.socket.isClosedByClient() || !retry.Sleep(c.ctx, confirmationRetryInterval) {
			return catalog, err
		}
	}
}

// isClosedByClient may be called from any goroutine.
func (s *socket) isClosedByClient() (isClosed bool) {
	err := s.Control(func(descriptor uintptr) { isClosed = loop.IsClosedByPeer(descriptor) })
	return isClosed || err != nil
}

// waitForFirstLeaders spares the client a backoff on its first request to new partitions.
func (c *call) waitForFirstLeaders(topicNames []string) {
	var groups []ids.Group
	for _, name := range topicNames {
		if topic := c.server.node.GetCatalog().Topics[name]; topic != nil {
			groups = append(groups, topic.Groups...)
		}
	}
	waitForLeaders(c.ctx, c.server.node, groups, time.Now().Add(maxLeaderWait))
}

// waitForLeaders returns when each of groups has had a known leader, or at deadline.
func waitForLeaders(ctx context.Context, n Node, groups []ids.Group, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for {
		_, changed := n.WatchTopology()
		index := slices.IndexFunc(groups, func(group ids.Group) bool { return n.GetGroupView(group).Leader == ids.NoNode })
		if index < 0 {
			return
		}
		groups = groups[index:]
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
