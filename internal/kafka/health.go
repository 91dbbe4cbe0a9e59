package kafka

import (
	"cmp"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	adminapi "pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const (
	// A refused connection has probeTimeout to show that it is a health probe, and maxProbeCount of them may wait.
	probeTimeout  = 250 * time.Millisecond
	maxProbeCount = 1024
	// peerConnectTimeout is how long a starting node may lack most of its peers without counting as isolated.
	peerConnectTimeout = 3 * time.Second
)

var errIsolatedFromTopics = errors.New("this node reaches no majority of the nodes, and no leader of the requested topics")

// answerHealthProbe always ends the connection. The answer waits for the event loop, so a stalled node gives none.
// It needs no TLS handshake, which would queue behind those of a reconnect storm and make the proxy cause another.
func (c *connection) answerHealthProbe() error {
	s := c.server
	c.isHealthProbe = true
	c.socket.LeaveLoop()
	_, err := node.Await(s.ctx, func(done func(error)) { s.config.Loop.Post(func() { done(nil) }) })
	if err == nil && !s.isIsolated() && !s.isCutOffFromReplicatedGroups(s.getTopology()) {
		_, err = io.WriteString(c.socket.Socket, adminapi.FormatHealthAnswer(s.node.GetID()))
	}
	return cmp.Or(err, io.EOF)
}

// refuseConnection resets a connection for which the node has no capacity, unless it is a health probe. The proxy
// would answer a failed probe by closing all established connections.
func (s *Server) refuseConnection(conn *net.TCPConn, countRefusal func()) error {
	select {
	case s.probeSlots <- struct{}{}:
	default:
		countRefusal()
		resetConnection(conn)
		return nil
	}
	socket, err := s.config.Loop.AdoptSocket(conn)
	if err != nil {
		<-s.probeSlots
		return err
	}
	c := newConnection(s, socket)
	s.readers.Go(func() {
		defer func() { <-s.probeSlots }()
		if socket.SetReadDeadline(time.Now().Add(probeTimeout)) == nil {
			_ = c.readPreamble() // The connection ends either way.
		}
		if c.socket.setUnread(nil); !c.isHealthProbe {
			countRefusal()
			c.socket.resetOnClose()
		}
		socket.Close()
	})
	return nil
}

// isIsolated reports whether clients must look elsewhere: the node reaches no other node, or at most half of the nodes
// and no leader, as in a rack without its uplink. Its Metadata would make clients forget the
// working nodes.
func (s *Server) isIsolated() bool {
	if s.node.IsIsolated() {
		return true
	}
	t := s.getTopology()
	if !s.mayBeCutOff(t) {
		return false
	}
	for id := range t.catalog.Groups {
		if s.node.GetGroupView(id).Leader != ids.NoNode {
			return false
		}
	}
	return true
}

func (s *Server) mayBeCutOff(t *topology) bool {
	isConnecting := t.failureTime.IsZero() && time.Since(s.startTime) < peerConnectTimeout
	return !isConnecting && t.isMinority()
}

// mayBeBehindPartition is mayBeCutOff, unless all the missing nodes have stopped.
func (s *Server) mayBeBehindPartition(t *topology) bool {
	return s.mayBeCutOff(t) && node.HasSilentNode(s.node)
}

// isCutOffFromReplicatedGroups is isIsolated without the groups that have one replica, while the other nodes may be
// running. Only clients that name such a topic, and connect directly, are still served.
func (s *Server) isCutOffFromReplicatedGroups(t *topology) bool {
	if !s.mayBeBehindPartition(t) {
		return false
	}
	for id, group := range t.catalog.Groups {
		if (len(group.Voters) > 1 || id == ids.MetadataGroup) && s.node.GetGroupView(id).Leader != ids.NoNode {
			return false
		}
	}
	return true
}

// isIsolatedFromTopics is isIsolated for the topics of one request. A cut-off rack may still lead other groups, such as
// those with one replica, and must keep serving their clients.
func (c *call) isIsolatedFromTopics(t *topology, request *kmsg.MetadataRequest) bool {
	if !c.server.mayBeCutOff(t) {
		return false
	}
	if request.Topics == nil && c.server.isCutOffFromReplicatedGroups(t) {
		return true
	}
	topics := c.listRequestedTopics(t, request)
	return len(topics) > 0 && !slices.ContainsFunc(topics, func(topic *controller.Topic) bool {
		return len(listLeaders(c.server.node, topic)) > 0
	})
}

// isMinority reports whether the live nodes are no majority of the registered ones.
func (t *topology) isMinority() bool {
	if 2*len(t.brokers) > len(t.catalog.Nodes) {
		return false
	}
	registeredCount := 0
	for _, registered := range t.catalog.Nodes {
		if registered.State != controller.NodeDecommissioned {
			registeredCount++
		}
	}
	return registeredCount > 2 && 2*len(t.brokers) <= registeredCount
}
