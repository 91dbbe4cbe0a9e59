package producers

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
)

const (
	// maxTableLength bounds the producers that a group keeps in memory, and so the time that its bases and
	// checkpoints take on the loop.
	maxTableLength = 4096
	// maxProducerStoreBytes is the size of a replica's evicted producers from which the oldest expired ones are
	// dropped.
	maxProducerStoreBytes = 1 << 30
	// MaxProducerLoadDelay is how long a request waits for the read of an evicted producer.
	MaxProducerLoadDelay = time.Second
)

// AllocateProducerID returns a new Kafka producer ID without the disk or the metadata group. Its counter
// starts at a random value in each process.
func (m *Manager) AllocateProducerID() int64 {
	return replica.NewProducerID(m.Peers.GetPublishedTimeBounds().Earliest, m.counter.Add(1))
}

func (m *Manager) StartProducers() {
	m.budget.MaxFilterBytes = m.Limits.ProducerBytes / 2
	m.Calls.RegisterPeerHandler(methodReadProducers, m.paceReplies(m.serveProducers))
	m.Calls.RegisterPeerHandler(methodReadCopyProducers, m.paceReplies(m.serveCopyProducers))
}

func (m *Manager) TickProducers() {
	m.budget.ReadWindowBytes = m.Scheduler.GetWindowBytes(iosched.ColdRead)
	groups, memoryBytes, maxTableBytes := m.Groups.ListActiveGroups(), m.Groups.GetIdleTotals().ProducerBytes, m.getEvictionBytes()
	if m.isEvictionNeeded() {
		groups, memoryBytes, maxTableBytes = m.Groups.ListGroups(), 0, m.computeMaxTableBytes()
	}
	for _, g := range groups {
		memoryBytes += g.GetProducerBytes()
		if m.Stores.HasOpenStore(g) && g.HasEvictedProducers() {
			m.tickProducerStore(g)
		}
		if g.CanPropose() && g.UsesProducerStore() {
			m.proposeEviction(g, maxTableBytes)
		}
	}
	m.memoryBytes.Store(int64(memoryBytes))
	isFull := m.IsProducerMemoryFull()
	if isFull && !m.wasFull {
		m.Logger.Warn("producer tables are full; this node's groups refuse new producers until some are evicted or --memory-limit is raised",
			"bytes", memoryBytes, "limit", m.Limits.ProducerBytes)
	}
	m.wasFull = isFull
}

// getEvictionBytes returns the size of all tables above which producers move to disk.
func (m *Manager) getEvictionBytes() int { return int(m.ScaleLimit(int64(m.Limits.ProducerBytes / 2))) }

// isEvictionNeeded reports that the tables of this node or of a peer take too much memory together, which concerns idle replicas too.
func (m *Manager) isEvictionNeeded() bool {
	totalBytes := m.Groups.GetIdleTotals().ProducerTableBytes
	for _, g := range m.Groups.ListActiveGroups() {
		totalBytes += g.GetProducerTableBytes()
	}
	return totalBytes > m.getEvictionBytes() || m.IsProducerMemoryFull() ||
		slices.ContainsFunc(m.Peers.ListActivePeers(), func(p *peers.Peer) bool { return p.Link.IsAlive && p.IsProducerMemoryFull })
}

// computeMaxTableBytes keeps the tables at no more than half of their bound, so that only a failing disk lets them reach it. The
// largest tables share whatever the others leave.
func (m *Manager) computeMaxTableBytes() int {
	availableBytes, totalBytes := m.getEvictionBytes(), 0
	m.tableSizes = m.tableSizes[:0]
	for _, g := range m.Groups.ListGroups() {
		m.tableSizes = append(m.tableSizes, g.GetProducerTableBytes())
		totalBytes += g.GetProducerTableBytes()
	}
	if totalBytes > availableBytes {
		slices.Sort(m.tableSizes)
		for index, size := range m.tableSizes {
			if share := availableBytes / (len(m.tableSizes) - index); size > share {
				return share
			}
			availableBytes -= size
		}
	}
	return availableBytes
}

func (m *Manager) proposeEviction(g *group.Group, maxBytes int) {
	if g.GetProducerTableBytes() > maxBytes {
		maxBytes = maxBytes * 2 / 3 // each eviction syncs a file on every replica, so it takes half of the table
	}
	if m.IsDue(time.Second, uint64(g.ID)) && m.findFullMember(g) != ids.NoNode {
		maxBytes = min(maxBytes, g.GetProducerBytes()/2) // that node has less memory per replica
	}
	g.EvictProducers(min(maxTableLength, m.Metadata.GetCatalog().Settings.MaxProducersPerGroup), maxBytes)
}

// ProposeProducerExpiry takes now in Unix milliseconds. A namedExpiry of 0 means never.
func (m *Manager) ProposeProducerExpiry(g *group.Group, now int64, kafkaExpiry, namedExpiry time.Duration) {
	const minPeriod = 10 * time.Second
	expiry, shortest := replica.Expiry{KafkaBefore: now - kafkaExpiry.Milliseconds()}, kafkaExpiry
	if namedExpiry > 0 {
		expiry.NamedBefore, shortest = now-namedExpiry.Milliseconds(), min(shortest, namedExpiry)
	}
	// Each eviction writes a file, so a long expiry is checked rarely.
	if period := min(max(shortest/100, minPeriod), time.Hour); g.UsesProducerStore() && m.IsDue(period.Truncate(minPeriod), uint64(g.ID)) {
		g.ExpireProducers(expiry)
	}
	if m.IsDue(minPeriod, uint64(g.ID)) {
		g.DropProducers(maxProducerStoreBytes, now, expiry)
	}
}

func (m *Manager) IsProducerMemoryFull() bool {
	return m.memoryBytes.Load() >= int64(m.Limits.ProducerBytes)
}

func (m *Manager) ListNodesWithFullProducerMemory() (nodes []ids.Node) {
	if m.IsProducerMemoryFull() {
		nodes = append(nodes, m.Config.ID)
	}
	for _, p := range m.Peers.ListPeers() {
		if p.IsProducerMemoryFull {
			nodes = append(nodes, p.ID)
		}
	}
	return nodes
}

// ReserveTableMemory admits a new producer. Only a leader decides, from its own tables and its live
// members' heartbeats. Followers apply whatever commits, so all tables of a group stay equal. The replica's
// shard may call it.
func (m *Manager) ReserveTableMemory(g *group.Group, byteCount int) error {
	if full := m.findFullMember(g); full != ids.NoNode {
		return fmt.Errorf("%w: on node %d they have reached a quarter of --memory-limit; retry once idle producers have left memory or the limit is raised",
			replica.ErrProducerMemory, full)
	}
	m.memoryBytes.Add(int64(byteCount))
	return nil
}

func (m *Manager) findFullMember(g *group.Group) ids.Node {
	for _, member := range g.GetMembership().Members {
		p := m.Peers.FindPeer(member.Node)
		if (member.Node == m.Config.ID && m.IsProducerMemoryFull()) || (p != nil && p.Link.IsAlive && p.IsProducerMemoryFull) {
			return member.Node
		}
	}
	return ids.NoNode
}
