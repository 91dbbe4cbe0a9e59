package kafka

import (
	"maps"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// metadataCache holds the partition arrays of Metadata responses, which are nearly all their bytes. A change of one
// group discards only its topic.
type metadataCache struct {
	mutex        sync.Mutex
	viewSequence uint64 // see Node.ListViewChanges
	catalog      *controller.Catalog
	topics       map[string]*cachedTopic
}

// cachedTopic is filled on demand, so it reflects at least the changes that preceded its creation.
type cachedTopic struct {
	topic            *controller.Topic
	brokerGeneration uint64
	getLeaders       func() []ids.Node

	mutex              sync.Mutex
	encodingsByVersion map[int16][]byte
}

func (s *Server) getCachedTopic(t *topology, topic *controller.Topic) *cachedTopic {
	cache := &s.metadataCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.discardChangedTopics(s.node)
	cached := cache.topics[topic.Name]
	if cached == nil || cached.topic != topic || cached.brokerGeneration != t.brokerGeneration {
		cached = &cachedTopic{
			topic: topic, brokerGeneration: t.brokerGeneration, encodingsByVersion: map[int16][]byte{},
			getLeaders: sync.OnceValue(func() []ids.Node { return listLeaders(s.node, topic) }),
		}
		cache.topics[topic.Name] = cached
	}
	return cached
}

func (m *metadataCache) discardChangedTopics(n Node) {
	changes := n.ListViewChanges(m.viewSequence)
	m.viewSequence = changes.NextSequence
	if changes.AffectsAll || m.topics == nil {
		m.topics = map[string]*cachedTopic{}
	}
	if catalog := n.GetCatalog(); catalog != m.catalog {
		m.catalog = catalog
		maps.DeleteFunc(m.topics, func(name string, cached *cachedTopic) bool { return catalog.Topics[name] != cached.topic })
	}
	for _, id := range changes.Groups {
		if group := m.catalog.Groups[id]; group != nil {
			delete(m.topics, group.Topic)
		}
	}
}

func listLeaders(n Node, topic *controller.Topic) []ids.Node {
	isLeader := map[ids.Node]bool{}
	for _, group := range topic.Groups {
		isLeader[n.GetGroupView(group).Leader] = true
	}
	delete(isLeader, ids.NoNode)
	return slices.Collect(maps.Keys(isLeader))
}

func (c *call) getEncodedPartitions(t *topology, topic *controller.Topic) []byte {
	if c.mayHaveCachedHigherEpochs(t, topic) {
		return c.encodePartitions(t, topic, true)
	}
	cached := c.server.getCachedTopic(t, topic)
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if cached.encodingsByVersion[c.version] == nil {
		cached.encodingsByVersion[c.version] = c.encodePartitions(t, topic, false)
	}
	return cached.encodingsByVersion[c.version]
}

// mayHaveCachedHigherEpochs reports whether a librdkafka producer may know an earlier topic of this name. It keeps that
// topic's leader epochs, and ignores a leader with any lower one but -1.
func (c *call) mayHaveCachedHigherEpochs(t *topology, topic *controller.Topic) bool {
	return c.hasTrait(cachesLeaderEpochs) && c.hasProduced &&
		(t.catalog.GetNameReleaseTime(topic.Name) != 0 || c.redirects.isPersistent(c.server.uptime.Load()))
}

func (c *call) encodePartitions(t *topology, topic *controller.Topic, omitsEpochs bool) []byte {
	e := &encoder{isFlexible: c.output.isFlexible}
	e.writeLength(len(topic.Groups))
	for partition, group := range topic.Groups {
		state := c.server.describePartition(t, group)
		if state.leader == ids.NoNode {
			e.writeInt16(kerr.LeaderNotAvailable.Code)
		} else {
			e.writeInt16(0)
		}
		e.writeInt32(int32(partition))
		e.writeInt32(int32(state.leader))
		if c.version >= 7 && omitsEpochs {
			e.writeInt32(-1)
		} else if c.version >= 7 {
			e.writeInt32(state.getLeaderEpoch())
		}
		e.writeNodes(state.replicas)
		e.writeNodes(state.inStep)
		if c.version >= 5 {
			e.writeNodes(state.offline)
		}
		e.writeNoTags()
	}
	return e.data
}

func (e *encoder) writeNodes(nodes []ids.Node) {
	e.writeLength(len(nodes))
	for _, id := range nodes {
		e.writeInt32(int32(id))
	}
}

type partitionState struct {
	leader                    ids.Node // ids.NoNode unless it is one of the topology's brokers
	term                      uint64
	replicas, inStep, offline []ids.Node
}

// getLeaderEpoch returns -1 without a leader. This node's term may be old: sarama would then keep its cached
// leader, miss it among the brokers, and fail its records without a retry.
func (p partitionState) getLeaderEpoch() int32 {
	if p.leader == ids.NoNode {
		return -1
	}
	return int32(p.term)
}

func (s *Server) describePartition(t *topology, group ids.Group) partitionState {
	view := s.node.GetGroupView(group)
	state := partitionState{leader: ids.NoNode, term: view.Term, replicas: slices.Concat(view.Voters, view.Learners)}
	if placement := t.catalog.Groups[group]; len(state.replicas) == 0 && placement != nil {
		state.replicas = placement.Voters // no leader has announced itself yet
	}
	if placement := t.catalog.Groups[group]; placement != nil {
		state.replicas = sortByAssignment(state.replicas, t.catalog.GetAssignment(placement))
	}
	if _, isAlive := t.findBroker(view.Leader); isAlive {
		state.leader = view.Leader
	}
	for _, id := range state.replicas {
		if _, isAlive := t.findBroker(id); !isAlive {
			state.offline = append(state.offline, id)
		} else if id == view.Leader || slices.Contains(view.InStep, id) {
			state.inStep = append(state.inStep, id)
		}
	}
	return state
}
