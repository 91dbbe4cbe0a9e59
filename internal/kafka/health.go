package kafka

import (
	"cmp"
	"io"

	adminapi "pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// answerHealthProbe always ends the connection. The answer waits for the event loop, so a stalled node gives none.
// It needs no TLS handshake, which would queue behind those of a reconnect storm and make the proxy cause another.
func (c *connection) answerHealthProbe() error {
	s := c.server
	c.socket.LeaveLoop()
	_, err := node.Await(s.ctx, func(done func(error)) { s.config.Loop.Post(func() { done(nil) }) })
	if err == nil && !s.isIsolated() {
		_, err = io.WriteString(c.socket.Socket, adminapi.FormatHealthAnswer(s.node.GetID()))
	}
	return cmp.Or(err, io.EOF)
}

// isIsolated reports whether clients must look elsewhere: the node reaches no other node, or it has lost most nodes
// and every leader, as in a rack without its uplink. Its Metadata would make clients forget the working nodes.
func (s *Server) isIsolated() bool {
	if s.node.IsIsolated() {
		return true
	}
	t := s.getTopology()
	if t.failureTime.IsZero() || !t.isMinority() {
		return false
	}
	for group := range t.catalog.Groups {
		if s.node.GetGroupView(group).Leader != ids.NoNode {
			return false
		}
	}
	return true
}

// isMinority reports whether fewer than half of the nodes are alive.
func (t *topology) isMinority() bool {
	if 2*len(t.brokers) >= len(t.catalog.Nodes) {
		return false
	}
	registeredCount := 0
	for _, registered := range t.catalog.Nodes {
		if registered.State != controller.NodeDecommissioned {
			registeredCount++
		}
	}
	return 2*len(t.brokers) < registeredCount
}
