package kafka

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// broker is a live node as clients see it.
type broker struct {
	id                 ids.Node
	internal, external endpoint
	rack               *string
}

// endpoint is the advertised address of one listener.
type endpoint struct {
	host string
	port int32
}

// getEndpoint returns the address of b for the listener that accepted the connection.
func (c *connection) getEndpoint(b broker) endpoint {
	if port := c.server.config.ExternalPort; port != 0 && c.socket.LocalAddr().(*net.TCPAddr).Port == port {
		return b.external
	}
	return b.internal
}

// topology is what the server derives from one version of the node's topology.
type topology struct {
	version    uint64
	catalog    *controller.Catalog
	registered []broker // the nodes of catalog that are not decommissioned, sorted by ID
	brokers    []broker // those of registered that are alive
	// failureTime is when the server last saw the list of brokers shrink.
	failureTime time.Time
	lostBrokers []broker // see listMetadataBrokers
	// brokerGeneration advances when the set of broker IDs changes.
	brokerGeneration uint64
	brokerChangeTime time.Time // when brokerGeneration last advanced
}

type topologyCache struct {
	mutex   sync.Mutex // lets one goroutine rebuild
	current atomic.Pointer[topology]
}

func (s *Server) getTopology() *topology {
	version, _ := s.node.WatchTopology()
	if t := s.topology.current.Load(); t != nil && t.version == version && t.catalog == s.node.GetCatalog() {
		return t
	}
	s.topology.mutex.Lock()
	defer s.topology.mutex.Unlock()
	version, _ = s.node.WatchTopology()
	t := &topology{version: version, catalog: s.node.GetCatalog()}
	previous := s.topology.current.Load()
	if previous != nil && previous.catalog == t.catalog {
		if previous.version == version {
			return previous
		}
		t.registered = previous.registered
	} else {
		t.registered = listRegisteredBrokers(t.catalog)
	}
	// Each change of any group's leader leads here, so nothing is copied while all nodes are alive.
	isDown := func(b broker) bool { return !s.node.IsNodeAlive(b.id) }
	if t.brokers = t.registered; slices.ContainsFunc(t.registered, isDown) {
		t.brokers = slices.DeleteFunc(slices.Clone(t.registered), isDown)
	}
	if previous != nil {
		t.recordLostBrokers(previous)
		t.brokerGeneration, t.brokerChangeTime = previous.brokerGeneration, previous.brokerChangeTime
		if !slices.EqualFunc(t.brokers, previous.brokers, func(a, b broker) bool { return a.id == b.id }) {
			t.brokerGeneration++
			t.brokerChangeTime = time.Now()
		}
	}
	s.topology.current.Store(t)
	return t
}

func listRegisteredBrokers(catalog *controller.Catalog) (brokers []broker) {
	for _, id := range slices.Sorted(maps.Keys(catalog.Nodes)) {
		if n := catalog.Nodes[id]; n.State != controller.NodeDecommissioned {
			brokers = append(brokers, newBroker(n))
		}
	}
	return brokers
}

// parseEndpoint takes an address that was validated when its node started.
func parseEndpoint(address string) endpoint {
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.ParseUint(portText, 10, 16)
	return endpoint{host: host, port: int32(port)}
}

func newBroker(n *controller.Node) broker {
	b := broker{id: n.ID, internal: parseEndpoint(n.KafkaAddress), external: parseEndpoint(cmp.Or(n.ExternalKafkaAddress, n.KafkaAddress))}
	if n.Rack != "" {
		b.rack = &n.Rack
	}
	return b
}

func (t *topology) findBroker(id ids.Node) (broker, bool) {
	index, isFound := slices.BinarySearchFunc(t.brokers, id, func(b broker, id ids.Node) int { return cmp.Compare(b.id, id) })
	if !isFound {
		return broker{}, false
	}
	return t.brokers[index], true
}

// getClusterID returns the cluster's ID in the form of Kafka's: 16 bytes in URL-safe base64.
func (s *Server) getClusterID() string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64([]byte("pacelog\x00"), uint64(s.node.GetCluster())))
}

func (c *connection) writeBrokers(e *encoder, brokers []broker, hasRack bool) {
	e.writeLength(len(brokers))
	for _, b := range brokers {
		address := c.getEndpoint(b)
		e.writeInt32(int32(b.id))
		e.writeString(address.host)
		e.writeInt32(address.port)
		if hasRack {
			e.writeNullableString(b.rack)
		}
		e.writeNoTags()
	}
}

// leaderHints collects the endpoints of the leaders that one response names (KIP-951).
type leaderHints struct {
	brokers []broker
}

func (h *leaderHints) addBroker(added broker) {
	if !slices.ContainsFunc(h.brokers, func(b broker) bool { return b.id == added.id }) {
		h.brokers = append(h.brokers, added)
	}
}

// writeLeaderTag ends a partition's response with the group's elected leader, if that is known.
func (h *leaderHints) writeLeaderTag(s *Server, e *encoder, tag byte, group ids.Group) {
	view := s.node.GetGroupView(group)
	leader, isAlive := s.getTopology().findBroker(view.Leader)
	if !isAlive {
		e.writeNoTags()
		return
	}
	h.addBroker(leader)
	e.writeOneTag(tag, func(field *encoder) {
		field.writeInt32(int32(leader.id))
		field.writeInt32(int32(view.Term))
		field.writeNoTags()
	})
}

// writeEndpointsTag ends a response with the endpoints of the hinted leaders.
func (h *leaderHints) writeEndpointsTag(c *connection, e *encoder) {
	if len(h.brokers) == 0 {
		e.writeNoTags()
		return
	}
	e.writeOneTag(0, func(field *encoder) { c.writeBrokers(field, h.brokers, true) })
}
