package node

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
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/loop"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

const testGroup = ids.MetadataGroup + 1

var testSeeds = []string{"1", "2", "3"}

// testCluster is three nodes in memory, on a perfect network.
type testCluster struct {
	scheduler *looptest.Scheduler
	openCount uint64
	members   []*testMember // the node with ID n is at index n-1; any further ones repeat an ID
	// isBlocked, if set, drops the frames between two members.
	isBlocked    func(a, b *testMember) bool
	droppedLanes []transport.Lane
	frameDelay   time.Duration
	memoryBytes  int64 // the limit of each node that opens
	// isHandshakeSlow makes a blocked link look like one that is still connecting.
	isHandshakeSlow bool
	// wrapLoop, if set, returns the loop of a node that opens.
	wrapLoop          func(*testMember) loop.Loop
	hasAuthentication bool
}

type testMember struct {
	mount          Mount
	abandonsVolume bool
	cluster        *testCluster
	id             ids.Node
	rack           string
	fs             *memfs.FS
	loop           *looptest.Loop
	node           *Node
	handler        transport.Handler
	// maxClusterVersion and expectedCluster configure the next start.
	maxClusterVersion version.Cluster
	expectedCluster   ids.Cluster
	// received holds every frame that the node has handled.
	received [][]byte
}

func (m *testMember) Start(handler transport.Handler, _ []string) {
	m.handler = handler
	for _, peer := range m.cluster.members {
		if m.canReach(peer) {
			m.loop.Post(func() { handler.HandleConnect(peer.id, transport.Control) })
			peer.loop.Post(func() { peer.handler.HandleConnect(m.id, transport.Control) })
		}
	}
}

func (m *testMember) canReach(peer *testMember) bool {
	isBlocked := m.cluster.isBlocked
	return peer.id != m.id && peer.handler != nil && (isBlocked == nil || !isBlocked(m, peer) && !isBlocked(peer, m))
}

func (m *testMember) SetCluster(transport.Cluster) {}

func (m *testMember) GetMismatch(ids.Node) error { return nil }

func (m *testMember) MayBeReachable(ids.Node) bool { return m.cluster.isHandshakeSlow }

func (m *testMember) IsRefusingDials(ids.Node) bool { return false }

func (m *testMember) SetPeerAddress(ids.Node, string)                    {}
func (m *testMember) SetKeepaliveMode(ids.Node, transport.KeepaliveMode) {}

func (m *testMember) CheckPeerVersions([]string) error    { return nil }
func (m *testMember) GetSeedNode(address string) ids.Node { return ids.Node(address[0] - '0') }

func (m *testMember) SendShared(peer ids.Node, lane transport.Lane, header []byte, body *wire.Writer) bool {
	return m.Send(peer, lane, body.AppendParts([][]byte{header})...)
}

func (m *testMember) Send(to ids.Node, lane transport.Lane, parts ...[]byte) bool {
	index := slices.IndexFunc(m.cluster.members, func(peer *testMember) bool { return peer.id == to && m.canReach(peer) })
	if index < 0 || slices.Contains(m.cluster.droppedLanes, lane) {
		return false
	}
	peer, frame := m.cluster.members[index], bytes.Join(parts, nil)
	peer.loop.After(max(time.Millisecond, m.cluster.frameDelay), func() {
		peer.received = append(peer.received, frame)
		peer.handler.HandleFrame(m.id, lane, frame)
	})
	return true
}

func (m *testMember) open() (err error) {
	m.cluster.openCount++
	m.loop = m.cluster.scheduler.NewLoop()
	var nodeLoop loop.Loop = m.loop
	if m.cluster.wrapLoop != nil {
		nodeLoop = m.cluster.wrapLoop(m)
	}
	m.node, err = Open(Config{
		ID: m.id, Rack: m.rack, DataDirectory: "/", Seeds: testSeeds, MemoryLimitBytes: m.cluster.memoryBytes,
		MaxClusterVersion: m.maxClusterVersion, Cluster: m.expectedCluster, HasAuthentication: m.cluster.hasAuthentication,
		Mounts: map[string]Mount{"/": m.mount}, AbandonsVolume: m.abandonsVolume,
		Experiments: Experiments{ShardCount: 2*int(m.id) - 1, ShardWorkPerThread: 1},
		PeerAddress: fmt.Sprint(m.id), KafkaAddress: fmt.Sprint("kafka:", m.id), HTTPAddress: fmt.Sprint("http:", m.id),
	}, Environment{Loop: nodeLoop, FS: m.fs, Network: m, Random: rand.New(rand.NewPCG(uint64(m.id), m.cluster.openCount)), Logger: slog.New(slog.DiscardHandler)})
	return err
}

func newTestCluster() *testCluster {
	c := &testCluster{scheduler: looptest.NewScheduler(), memoryBytes: 2 << 20}
	for index := range testSeeds {
		c.members = append(c.members, &testMember{cluster: c, id: ids.Node(index + 1), fs: memfs.New(1)})
	}
	return c
}

// startTestCluster returns a cluster that has committed batches and served a linearizable read.
func startTestCluster(t testing.TB) *testCluster { return newTestCluster().initCluster(t) }

func (c *testCluster) initCluster(t testing.TB) *testCluster {
	for _, member := range c.members {
		require.NoError(t, member.open())
	}
	await := func(start func(done func(error))) {
		isDone := false
		start(func(err error) { require.NoError(t, err); isDone = true })
		require.True(t, c.scheduler.RunUntil(func() bool { return isDone }, time.Minute))
	}
	first := c.members[0].node
	await(func(done func(error)) { first.InitCluster(time.Minute, done) })
	topic := &controller.CreateTopic{Name: "topic", GroupCount: 1, ReplicaCount: 3, Config: map[string]string{controller.CleanupPolicySetting: "compact"}}
	await(func(done func(error)) {
		first.Execute(controller.Command{CreateTopic: topic}, time.Minute, done)
	})
	require.True(t, c.scheduler.RunUntil(func() bool { return first.GetGroupView(testGroup).Leader != ids.NoNode }, time.Minute))
	leader := c.members[first.GetGroupView(testGroup).Leader-1].node
	await(func(done func(error)) {
		leader.Append(&AppendRequest{
			Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte("key")}}), Producer: &replica.NamedProducer{Name: "named"},
			Timeout: time.Second, Done: func(result AppendResult) { done(result.Err) },
		})
	})
	await(func(done func(error)) { leader.CompactGroup(testGroup, 0, done) })
	return c
}
