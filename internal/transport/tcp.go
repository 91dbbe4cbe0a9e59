package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/loop"
	"pacelog/internal/wire"
)

// maintenanceInterval paces keepalives, which follow within two intervals of the last frame, and
// the release of unused buffers.
const maintenanceInterval = 400 * time.Millisecond

// flushTimeout is how long Close waits for peers to read the data lanes, and then again for Control. Tests extend it.
var flushTimeout = 250 * time.Millisecond

// TCPConfig describes one node's end of the network. All fields but TLS are required.
type TCPConfig struct {
	NodeID            ids.Node
	AdvertisedAddress string
	// Listener and Dial may wrap their connections, which the loop then cannot poll. A wrapper that has a
	// method NetConn() net.Conn lets the network set socket options. An error of Dial must wrap its cause.
	Listener net.Listener
	Dial     func(ctx context.Context, address string) (net.Conn, error)
	TLS      *tls.Config
	Loop     *loop.Realtime
	Logger   *slog.Logger
}

// TCP implements Network with one connection per peer and lane, which carries both directions.
type TCP struct {
	config          TCPConfig
	process         uint64
	startTime       time.Time
	cluster         atomic.Uint64
	clusterVersion  atomic.Int64
	onForeignNode   atomic.Pointer[func(ids.Node)]
	onDuplicateNode atomic.Pointer[func(error)]
	// openContext ends when Close begins, and connectionContext when Close has flushed.
	openContext, connectionContext context.Context
	stopOpen, stopConnections      context.CancelFunc
	goroutines                     sync.WaitGroup
	failureLog                     failureLog

	// mutex is never held during a Post or blocking I/O.
	mutex           sync.Mutex
	handler         Handler
	peers           map[ids.Node]*peer
	seedNodes       map[string]ids.Node
	connectionCount uint64
	isDuplicate     bool
}

// NewTCP returns a network that is idle until Start. It owns the listener.
func NewTCP(config TCPConfig) *TCP {
	t := &TCP{
		config: config, process: rand.Uint64(), startTime: time.Now(),
		peers: map[ids.Node]*peer{}, seedNodes: map[string]ids.Node{},
	}
	t.openContext, t.stopOpen = context.WithCancel(context.Background())
	t.connectionContext, t.stopConnections = context.WithCancel(context.Background())
	return t
}

func (t *TCP) getTime() time.Duration { return time.Since(t.startTime) }

func (t *TCP) getCluster() ids.Cluster { return ids.Cluster(t.cluster.Load()) }

func (t *TCP) isClosed() bool { return t.openContext.Err() != nil }

func (t *TCP) postEvent(event func()) {
	t.config.Loop.Post(func() {
		if !t.isClosed() {
			event()
		}
	})
}

// Start implements Network.
func (t *TCP) Start(handler Handler, seeds []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed() {
		return
	}
	t.handler = handler
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.maintainConnections)
	for _, address := range seeds {
		if address != "" {
			t.seedNodes[address] = ids.NoNode
			t.goroutines.Go(func() { t.dialSeed(address) })
		}
	}
	for _, p := range t.peers {
		t.startDialers(p)
	}
}

// SetCluster implements Network.
func (t *TCP) SetCluster(cluster Cluster) {
	t.clusterVersion.Store(int64(cluster.Version))
	if t.cluster.Swap(uint64(cluster.ID)) == uint64(cluster.ID) {
		return
	}
	for _, c := range t.getConnections() {
		if c.checkCluster(cluster.ID) == nil {
			t.announceCluster(c)
		} else {
			t.removeConnection(c)
		}
	}
}

func (t *TCP) announceCluster(c *connection) {
	c.queue.push(clusterFrame, binary.LittleEndian.AppendUint64(nil, t.cluster.Load()))
}

// SetPeerAddress implements Network.
func (t *TCP) SetPeerAddress(node ids.Node, address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.ensurePeer(node)
	p.configuredAddress = address
	if address == "" {
		p.learnedAddress = ""
		p.closeLanes()
	}
	t.startDialers(p)
}

// GetMismatch implements Network.
func (t *TCP) GetMismatch(node ids.Node) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.peers[node]; p != nil && t.getDialAddress(p, Control) != "" {
		return p.mismatch
	}
	return nil
}

// GetSeedNode implements Network.
func (t *TCP) GetSeedNode(address string) ids.Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if node, isSeed := t.seedNodes[address]; isSeed {
		return node
	}
	return ids.NoNode
}

// Send implements Network. It may make one system call, so callers batch what they have for a peer.
// It also drops a frame above MaxFrameBytes.
func (t *TCP) Send(node ids.Node, lane Lane, parts ...[]byte) bool {
	frameBytes := 0
	for _, part := range parts {
		frameBytes += len(part)
	}
	queue := t.getQueue(node, lane)
	return queue != nil && frameBytes <= MaxFrameBytes && queue.push(dataFrame, parts...)
}

// SendShared implements Network.
func (t *TCP) SendShared(node ids.Node, lane Lane, header []byte, body *wire.Writer) bool {
	queue := t.getQueue(node, lane)
	return queue != nil && len(header)+body.GetSize() <= MaxFrameBytes && queue.pushFrame(dataFrame, body, header)
}

// getQueue returns nil if the lane is down. It starts the first dial of a data lane.
func (t *TCP) getQueue(node ids.Node, lane Lane) *sendQueue {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.ensurePeer(node)
	slot := &p.lanes[lane]
	if slot.queue == nil {
		slot.isUsed = true
		if p.isConnected() && slot.failureCount == 0 {
			slot.queue = newSendQueue(lane)
		}
		t.startDialers(p)
	}
	return slot.queue
}

func (t *TCP) maintainConnections() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.openContext.Done():
			return
		case <-ticker.C:
		}
		for _, c := range t.getConnections() {
			if c.queue.trim() && c.lane == Control && !c.peer.isKeepaliveSuspended.Load() {
				t.announceCluster(c)
			}
		}
	}
}

// Close stops all events, gives peers a moment to read what is queued, and closes the listener and
// the connections. It must not be called on the loop.
func (t *TCP) Close() error {
	t.mutex.Lock()
	t.stopOpen()
	t.mutex.Unlock()
	err := t.config.Listener.Close()
	// Control goes last, because a peer closes the other lanes with it.
	t.flushConnections(func(lane Lane) bool { return lane != Control })
	t.flushConnections(func(lane Lane) bool { return lane == Control })
	t.stopConnections()
	t.goroutines.Wait()
	return err
}

func (t *TCP) flushConnections(isSelected func(Lane) bool) {
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	var closing []*connection
	for _, c := range t.getConnections() {
		if isSelected(c.lane) {
			c.queue.push(closeFrame)
			closing = append(closing, c)
		}
	}
	for _, c := range closing {
		select {
		case <-c.ctx.Done():
		case <-ctx.Done():
		}
	}
}
