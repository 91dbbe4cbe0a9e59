package catchup

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/load"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
)

const (
	mebibyte     = 1 << 20
	oneWayDelay  = 500 * time.Microsecond
	receiverID   = ids.Node(0)
	leaderID     = ids.Node(1)
	followerID   = ids.Node(2)
	recordBytes  = 4000
	testGroup    = ids.Group(7)
	tickInterval = 25 * time.Millisecond

	defaultLatencyTarget = 50 * time.Millisecond
)

// link is one direction of a node's network interface: a queue with a fixed rate.
type link struct {
	bytesPerSecond float64
	idleTime       time.Duration
}

// enqueueBytes returns how long a frame that arrives at now takes to leave the link.
func (l *link) enqueueBytes(now time.Duration, byteCount int) time.Duration {
	l.idleTime = max(l.idleTime, now) + time.Duration(float64(byteCount)/l.bytesPerSecond*float64(time.Second))
	return l.idleTime - now
}

type testReplica struct {
	node          *testNode
	store         *segment.Store
	log           segment.Range // committed and retained
	unflushed     []segment.Batch
	redundancy    int
	isUrgent      bool
	acquiredCount int
}

func (r *testReplica) AcquireStore() *segment.Store { r.acquiredCount++; return r.store }
func (r *testReplica) ReleaseStore()                { r.acquiredCount-- }
func (r *testReplica) GetRedundancy() int           { return r.redundancy }
func (r *testReplica) IsUrgent() bool               { return r.isUrgent }

func (r *testReplica) GetScheduler(iosched.Class) *iosched.Scheduler { return r.node.scheduler }

func (r *testReplica) CanServeAs(replicaID uint64) bool { return replicaID == uint64(r.node.id)+1 }

func (r *testReplica) GetGaps() (gaps []segment.Range) {
	next, end := r.log.Start, r.log.End-int64(len(r.unflushed))
	for _, held := range append(slices.Clone(r.store.GetCoverage().Written), segment.Range{Start: end}) {
		if gapEnd := min(held.Start, end); next < gapEnd {
			gaps = append(gaps, segment.Range{Start: next, End: gapEnd})
		}
		next = max(next, held.End)
	}
	return gaps
}

func (r *testReplica) GetSources() (sources []Source) {
	for _, node := range r.node.cluster.nodes {
		if node != r.node && !node.isDown {
			sources = append(sources, Source{Node: node.id, ReplicaID: uint64(node.id) + 1, IsLeader: node.id == leaderID})
		}
	}
	return sources
}

func (r *testReplica) VisitRetained(offset int64, visit func(*segment.Batch) bool) {
	for index := range r.unflushed {
		if data := r.unflushed[index].Data; data.GetBaseOffset() == offset && visit(&r.unflushed[index]) {
			offset = data.GetNextOffset()
		}
	}
}

func (r *testReplica) FlushBatches() {
	r.node.cluster.t.Error("the engine must send unflushed batches from memory")
}

func (r *testReplica) SyncStore(done func(error)) {
	var err error
	r.node.loop.Go(func() { _, err = r.store.Sync() }, func() { done(err) })
}

func (r *testReplica) writeBatches(batches []segment.Batch) {
	_, err := r.store.Write(segment.Options{}.EncodeBlocks(batches, false))
	require.NoError(r.node.cluster.t, err)
	_, err = r.store.Sync()
	require.NoError(r.node.cluster.t, err)
}

type testNode struct {
	cluster         *testCluster
	id              ids.Node
	loop            *looptest.Loop
	fs              *memfs.FS
	scheduler       *iosched.Scheduler
	engine          *Engine
	replicas        map[ids.Group]*testReplica
	egress, ingress link
	jobTime         time.Duration
	isDown          bool
	isDiskFull      bool
	// isBulkFrameRefused, unless nil, decides whether the lane is full.
	isBulkFrameRefused func() bool
}

func (n *testNode) GetReplica(group ids.Group) Replica {
	if replica := n.replicas[group]; replica != nil {
		return replica
	}
	return nil
}

func (n *testNode) HasDiskSpace(ids.Group, bool) bool { return !n.isDiskFull }

func (n *testNode) SendCatchUp(peer ids.Node, lane transport.Lane, parts ...[]byte) bool {
	if lane == transport.Bulk && n.isBulkFrameRefused != nil && n.isBulkFrameRefused() {
		return false
	}
	target := n.cluster.nodes[peer]
	for _, delivery := range n.cluster.disturbMessage(slices.Concat(parts...)) {
		n.cluster.clock.After(delivery.delay, func() {
			n.sendFrame(target, len(delivery.payload), func() { target.engine.HandleMessage(n.id, delivery.payload) })
		})
	}
	return !target.isDown
}

func (n *testNode) sendFrame(target *testNode, byteCount int, deliver func()) {
	clock := n.cluster.clock
	clock.After(n.egress.enqueueBytes(clock.Now(), byteCount)+oneWayDelay, func() {
		clock.After(target.ingress.enqueueBytes(clock.Now(), byteCount), func() { target.loop.Post(deliver) })
	})
}

// startProcess runs a new process on the node's file system.
func (n *testNode) startProcess() {
	cluster := n.cluster
	n.isDown, n.loop = false, cluster.clock.NewLoop()
	n.loop.GetDoneDelay = func() time.Duration { return n.jobTime }
	n.scheduler = iosched.New(n.loop)
	n.engine = NewEngine(n.loop, n, n.scheduler, slog.New(slog.DiscardHandler), cluster.options)
	var runTick func()
	runTick = func() {
		n.engine.HandleTick(load.Load{Budget: load.DivideTarget(cluster.latencyTarget), RoundTrip: n.engine.GetBaseRoundTrip()})
		sendTime := cluster.clock.Now()
		for _, peer := range cluster.nodes {
			if peer != n {
				n.sendFrame(peer, 0, func() {
					peer.sendFrame(n, 0, func() {
						cluster.roundTrips = append(cluster.roundTrips, cluster.clock.Now()-sendTime)
						n.engine.ObserveRoundTrip(peer.id, cluster.clock.Now()-sendTime)
					})
				})
			}
		}
		n.loop.After(tickInterval, runTick)
	}
	n.loop.After(tickInterval, runTick)
}

func (n *testNode) killProcess() {
	n.isDown = true
	n.loop.Kill()
	for _, peer := range n.cluster.nodes {
		peer.loop.Post(func() { peer.engine.HandlePeerDown(n.id) })
	}
}

func (n *testNode) openReplica(group ids.Group, endOffset int64) *testReplica {
	store, _, err := segment.Open(n.fs, fmt.Sprintf("/%d", group), segment.Options{})
	require.NoError(n.cluster.t, err)
	n.replicas[group] = &testReplica{node: n, store: store, log: segment.Range{End: endOffset}, redundancy: 2}
	return n.replicas[group]
}

type delivery struct {
	payload []byte
	delay   time.Duration
}

// testCluster is a receiver and its sources, in virtual time.
type testCluster struct {
	t              *testing.T
	clock          *looptest.Scheduler
	options        Options
	latencyTarget  time.Duration
	nodes          []*testNode
	receiver       *testNode
	logs           map[ids.Group][]segment.Batch
	disturbMessage func(payload []byte) []delivery
	roundTrips     []time.Duration
}

func newTestCluster(t *testing.T, nodeCount int, options Options) *testCluster {
	c := &testCluster{t: t, clock: looptest.NewScheduler(), options: options, logs: map[ids.Group][]segment.Batch{}}
	c.latencyTarget = defaultLatencyTarget
	c.disturbMessage = func(payload []byte) []delivery { return []delivery{{payload: payload}} }
	for id := range ids.Node(nodeCount) {
		gigabit := link{bytesPerSecond: 125e6}
		c.nodes = append(c.nodes, &testNode{
			cluster: c, id: id, fs: memfs.New(uint64(id)), replicas: map[ids.Group]*testReplica{},
			egress: gigabit, ingress: gigabit, jobTime: 500 * time.Microsecond,
		})
		c.nodes[id].startProcess()
	}
	c.receiver = c.nodes[receiverID]
	return c
}

// buildLog returns batches of one record each, with keyCount distinct keys.
func buildLog(group ids.Group, count, valueBytes, keyCount int) []segment.Batch {
	random := rand.NewChaCha8([32]byte{byte(group)})
	batches := make([]segment.Batch, count)
	var digest uint64
	for offset := range batches {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value)
		data := batch.Build([]batch.Record{{Key: fmt.Append(nil, offset%keyCount), Value: value, Timestamp: 1}})
		data.SetPosition(int64(offset), 1)
		batches[offset] = segment.Batch{Data: data, AppendTime: 1, DigestBefore: digest}
		digest = data.ExtendDigest(digest)
	}
	return batches
}

// addLog gives every source the whole log, and the receiver none of it.
func (c *testCluster) addLog(group ids.Group, log []segment.Batch) *testReplica {
	c.logs[group] = log
	for _, node := range c.nodes {
		if replica := node.openReplica(group, int64(len(log))); node != c.receiver {
			replica.writeBatches(log)
		}
	}
	c.receiver.engine.AddGroup(group)
	return c.receiver.replicas[group]
}

func (c *testCluster) addGroup(group ids.Group, byteCount int) *testReplica {
	return c.addLog(group, buildLog(group, byteCount/recordBytes, recordBytes, byteCount))
}

func (c *testCluster) getStatus() Status { return c.receiver.engine.GetStatus() }

func (c *testCluster) runUntilReceived(byteCount int64) {
	require.True(c.t, c.clock.RunUntil(func() bool { return c.getStatus().ReceivedBytes >= byteCount }, time.Minute))
}

// runUntilIdle returns the virtual time at which the receiver had no backfill left.
func (c *testCluster) runUntilIdle() time.Duration {
	require.True(c.t, c.clock.RunUntil(func() bool { return len(c.receiver.engine.receiver.backfills) == 0 }, time.Hour), "%+v", c.getStatus())
	finishTime := c.clock.Now()
	c.clock.RunFor(streamIdleTimeout + time.Second)
	for _, node := range c.nodes {
		if node.isDown {
			continue
		}
		require.Zero(c.t, node.engine.GetStatus().InflightBytes)
		require.Zero(c.t, node.engine.sender.window.usedBytes)
		require.Empty(c.t, node.engine.sender.streams)
		for _, replica := range node.replicas {
			require.Zero(c.t, replica.acquiredCount)
		}
	}
	return finishTime
}

func readLog(t *testing.T, replica *testReplica) (content []byte) {
	for remaining := replica.log; remaining.Start < remaining.End; {
		data, nextOffset, _, err := replica.store.ReadBatches(remaining, mebibyte)
		require.NoError(t, err)
		content, remaining.Start = append(content, data...), nextOffset
	}
	return content
}

// requireComplete checks that the receiver durably holds every retained batch.
func (c *testCluster) requireComplete() {
	for group, replica := range c.receiver.replicas {
		coverage := replica.store.GetCoverage()
		require.Equal(c.t, coverage.Written, coverage.Durable)
		var expected []byte
		for _, entry := range c.logs[group][replica.log.Start:replica.log.End] {
			expected = append(expected, entry.Data...)
		}
		require.True(c.t, bytes.Equal(expected, readLog(c.t, replica)), "content of group %d differs", group)
	}
}
