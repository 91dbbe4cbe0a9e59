package node

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/replica"
	"pacelog/internal/storage/producerstore"
)

const (
	// maxTableLength bounds the producers that a group keeps in memory, and so the time that its bases and
	// checkpoints take on the loop.
	maxTableLength = 4096
	// maxProducerStoreBytes is the size of a replica's evicted producers from which the oldest expired ones are dropped.
	maxProducerStoreBytes = 1 << 30
	// maxProducerLoadDelay is how long a request waits for the read of an evicted producer.
	maxProducerLoadDelay = time.Second
)

// producerState is what the node keeps about the producers of all its replicas.
type producerState struct {
	counter atomic.Int64 // shared with other goroutines

	// memoryBytes is the size of the tables at the last tick, plus the producers admitted since.
	memoryBytes int
	wasFull     bool
	budget      producerstore.Budget
}

// AllocateProducerID returns a new Kafka producer ID without the disk or the metadata group. Its counter
// starts at a random value in each process.
func (n *Node) AllocateProducerID() int64 {
	return replica.NewProducerID(n.GetClusterTime(), n.producers.counter.Add(1))
}

func (n *Node) startProducers() {
	n.producers.budget.MaxFilterBytes = n.limits.producerBytes / 2
	n.calls.handlers[methodReadProducers] = n.serveProducers
	n.calls.handlers[methodReadCopyProducers] = n.serveCopyProducers
}

func (n *Node) tickProducers() {
	n.producers.memoryBytes = 0
	for _, g := range n.groupList {
		n.producers.memoryBytes += g.GetProducerBytes()
		if g.store != nil && g.HasEvictedProducers() {
			g.tickProducerStore()
		}
		if g.CanPropose() && g.UsesProducerStore() {
			g.proposeEviction()
		}
	}
	isFull := n.isProducerMemoryFull()
	if isFull && !n.producers.wasFull {
		n.logger.Warn("producer tables are full; this node's groups refuse new producers until some are evicted or --memory-limit is raised",
			"bytes", n.producers.memoryBytes, "limit", n.limits.producerBytes)
	}
	n.producers.wasFull = isFull
}

// proposeEviction keeps the tables at half of their bound, so that only a failing disk lets them reach it.
func (g *group) proposeEviction() {
	n := g.node
	maxBytes := n.limits.producerBytes / 2 / len(n.groupList)
	if n.isDue(time.Second, uint64(g.id)) && g.findFullMember() != ids.NoNode {
		maxBytes = min(maxBytes, g.GetProducerBytes()/2) // that node has less memory per replica
	}
	g.EvictProducers(min(maxTableLength, n.catalog.Load().Settings.MaxProducersPerGroup), maxBytes)
}

// proposeProducerExpiry takes now in Unix milliseconds. A namedExpiry of 0 means never.
func (g *group) proposeProducerExpiry(now int64, kafkaExpiry, namedExpiry time.Duration) {
	const minPeriod = 10 * time.Second
	expiry, shortest := replica.Expiry{KafkaBefore: now - kafkaExpiry.Milliseconds()}, kafkaExpiry
	if namedExpiry > 0 {
		expiry.NamedBefore, shortest = now-namedExpiry.Milliseconds(), min(shortest, namedExpiry)
	}
	// Each eviction writes a file, so a long expiry is checked rarely.
	if period := min(max(shortest/100, minPeriod), time.Hour); g.node.isDue(period.Truncate(minPeriod), uint64(g.id)) {
		g.ExpireProducers(expiry)
	}
	if g.node.isDue(minPeriod, uint64(g.id)) {
		g.DropProducers(maxProducerStoreBytes, now, expiry)
	}
}

func (g *group) answerProducerLookup(lookup *Lookup, result LookupResult, deadline time.Duration) {
	n, isReady := g.node, true
	if lookup.Kind == LookupProducer {
		result.Producer, result.Offset, result.Err = g.FindProducer(lookup.Producer, lookup.Owner, lookup.GroupCount)
	} else {
		var previous replica.PreviousAppend
		previous, isReady, result.Err = g.FindPreviousAppend(lookup.Append, lookup.Owner)
		result.Producer, result.Offset, result.IsDuplicate = previous.Last, previous.Offset, previous.IsDuplicate
	}
	isLoading := errors.Is(result.Err, replica.ErrProducerLoading)
	if isLoading || !isReady || errors.Is(result.Err, replica.ErrProducerUnavailable) {
		result.Err = ErrUnavailable
	}
	if !isLoading || n.now() >= deadline {
		lookup.Done(result)
		return
	}
	n.loop.After(minRetryDelay, func() {
		if g.isClosed {
			lookup.Done(result)
		} else {
			g.answerProducerLookup(lookup, result, deadline)
		}
	})
}

func (n *Node) isProducerMemoryFull() bool { return n.producers.memoryBytes >= n.limits.producerBytes }

func (n *Node) listNodesWithFullProducerMemory() (nodes []ids.Node) {
	if n.isProducerMemoryFull() {
		nodes = append(nodes, n.config.ID)
	}
	for _, p := range n.peerList {
		if p.isProducerMemoryFull {
			nodes = append(nodes, p.id)
		}
	}
	return nodes
}

// ReserveProducerMemory implements replica.Host. Only a leader decides, from its own tables and its live
// members' heartbeats. Followers apply whatever commits, so all tables of a group stay equal.
func (g *group) ReserveProducerMemory(byteCount int) error {
	if full := g.findFullMember(); full != ids.NoNode {
		return fmt.Errorf("%w: on node %d they have reached a quarter of --memory-limit; retry once idle producers have left memory or the limit is raised",
			replica.ErrProducerMemory, full)
	}
	g.node.producers.memoryBytes += byteCount
	return nil
}

func (g *group) findFullMember() ids.Node {
	n := g.node
	for _, member := range g.GetMembership().Members {
		p := n.getPeer(member.Node)
		if member.Node == n.config.ID && n.isProducerMemoryFull() || p.link.IsAlive && p.isProducerMemoryFull {
			return member.Node
		}
	}
	return ids.NoNode
}
