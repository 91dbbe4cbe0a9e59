package transport

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// helloMagic starts a hello. It and the range of cluster versions after it never change.
const helloMagic = "pacelog-peer"

var (
	errForeignCluster       = errors.New("foreign cluster")
	errIncompatibleProtocol = errors.New("incompatible peer protocol")
)

const (
	// A handshake needs several turns of both processes, which a starved host delays. A dialer therefore doubles
	// its timeout with each failure, or it would abandon every attempt. The accepting end leaves that to the dialer.
	minHandshakeTimeout    = 3 * time.Second
	maxHandshakeTimeout    = 8 * minHandshakeTimeout
	maxHandshakeFrameBytes = 1024
)

// errRedundant ends the second connection of two nodes that dialed each other. It is not a fault.
var errRedundant = errors.New("the lane is already connected")

// hello introduces one end of a connection.
type hello struct {
	// minVersion is the sender's cluster version, or 1 for version 2. maxVersion is the newest that its build supports.
	minVersion, maxVersion version.Cluster
	node                   ids.Node
	// process is random, and tells a restarted or duplicate node from the one that is connected.
	process uint64
	cluster ids.Cluster
	lane    Lane
	address string
	// hasShortRetransmission means that the sender's kernel can lower the minimum retransmission timeout.
	hasShortRetransmission bool
}

func (h hello) encode() []byte {
	var writer wire.Writer
	writer.PutString(helloMagic)
	writer.PutUint(uint64(h.minVersion))
	writer.PutUint(uint64(h.maxVersion))
	writer.PutUint(uint64(h.node))
	writer.PutUint(h.process)
	writer.PutUint(uint64(h.cluster))
	writer.PutByte(byte(h.lane))
	writer.PutString(h.address)
	writer.PutBool(h.hasShortRetransmission)
	return writer.Buffer
}

// decodeHello skips the tagged fields that it does not know, because builds of different releases exchange hellos.
func decodeHello(payload []byte, clusterVersion version.Cluster) (hello, error) {
	reader := wire.Reader{Buffer: payload}
	if reader.GetString() != helloMagic {
		return hello{}, fmt.Errorf("%w: wrong magic", errMalformedFrame)
	}
	h := hello{minVersion: version.Cluster(reader.GetUint()), maxVersion: version.Cluster(reader.GetUint())}
	if h.minVersion > version.NewestCluster {
		return h, fmt.Errorf("%w: the peer supports versions %d to %d, this node %d to %d; upgrade this node",
			errIncompatibleProtocol, h.minVersion, h.maxVersion, clusterVersion, version.NewestCluster)
	}
	node := reader.GetUint()
	h.node, h.process, h.cluster = ids.Node(node), reader.GetUint(), ids.Cluster(reader.GetUint())
	h.lane, h.address = Lane(reader.GetByte()), reader.GetString()
	h.hasShortRetransmission = len(reader.Buffer) > 0 && reader.GetByte() == 1
	if reader.Err != nil || node > uint64(ids.MaxNode) || h.lane >= LaneCount {
		return h, fmt.Errorf("%w: invalid hello of node %d, lane %d", errMalformedFrame, node, h.lane)
	}
	return h, h.checkVersions(clusterVersion)
}

// checkVersions refuses a peer whose build lacks clusterVersion, or whose cluster is below version.OldestCluster.
func (h hello) checkVersions(clusterVersion version.Cluster) error {
	switch {
	case h.maxVersion < version.OldestCluster || h.minVersion < version.OldestCluster && h.cluster != 0:
		return fmt.Errorf("%w: node %d runs an earlier release at cluster version %d, and release %s runs only beside version %d or later; "+
			"stop all nodes that run an earlier release, install release %[4]s on each, then start them",
			errIncompatibleProtocol, h.node, max(h.minVersion, version.Cluster2), version.Release, version.OldestCluster)
	case h.maxVersion < clusterVersion:
		return fmt.Errorf("%w: node %d supports cluster versions up to %d, and the cluster has version %d; upgrade that node",
			errIncompatibleProtocol, h.node, h.maxVersion, clusterVersion)
	}
	return nil
}

// CheckPeerVersions implements Network. It waits at most for the timeouts of one dial and one handshake.
func (t *TCP) CheckPeerVersions(addresses []string) error {
	var checks sync.WaitGroup
	errs := make([]error, len(addresses))
	for index, address := range addresses {
		if address != t.config.AdvertisedAddress {
			checks.Go(func() { errs[index] = t.checkPeerVersion(address) })
		}
	}
	checks.Wait()
	return cmp.Or(errs...)
}

func (t *TCP) checkPeerVersion(address string) error {
	c, err := t.dialConnection(address)
	if err != nil {
		return nil //nolint:nilerr // a stopped peer is the expected case
	}
	defer c.cancel()
	// A peer sends its hello without waiting for one.
	_ = c.conn.SetDeadline(time.Now().Add(minHandshakeTimeout)) // the read reports a closed connection
	payload, _ := c.readHandshakeFrame(helloFrame)              // a failure leaves a malformed hello
	if _, err := decodeHello(payload, version.OldestCluster); errors.Is(err, errIncompatibleProtocol) {
		return err
	}
	return nil
}

// WatchForeignNodes has notify called, from any goroutine, at each handshake with a node of another cluster.
func (t *TCP) WatchForeignNodes(notify func(ids.Node)) { t.onForeignNode.Store(&notify) }

// runHandshake installs c as its lane's connection, or returns why not. Both ends send a hello, then
// the higher node ID sends its verdict, then the lower one. The lower one thus decides alone which of
// two simultaneous connections stays, and no frame is ever sent on the other.
func (t *TCP) runHandshake(c *connection, timeout time.Duration) error {
	if err := c.conn.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if err := t.exchangeHellos(c); err != nil {
		// A peer that accepts this node's range would take a close without a verdict for a stopped node.
		if errors.Is(err, errIncompatibleProtocol) {
			_, _ = c.sendVerdict(err), c.receiveVerdict()
			t.noteIncompatibleSeed(c)
		}
		return err
	}
	if notify := t.onForeignNode.Load(); notify != nil && c.checkCluster(t.getCluster()) != nil {
		(*notify)(c.remote.node)
	}
	// Equal IDs are always refused by the first branch.
	if t.config.NodeID >= c.remote.node {
		if err := c.sendVerdict(t.checkConnection(c)); err != nil {
			return err
		}
		if err := c.receiveVerdict(); err != nil {
			return err
		}
		return t.installConnection(c)
	}
	if err := c.receiveVerdict(); err != nil {
		if c.checkCluster(t.getCluster()) != nil {
			return fmt.Errorf("%w: %w", errForeignCluster, err)
		}
		return err
	}
	return c.sendVerdict(t.installConnection(c))
}

// noteIncompatibleSeed leaves a seed to the dialer of its node, which records the cause for GetMismatch.
func (t *TCP) noteIncompatibleSeed(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The node ID of a later release is not decoded.
	if _, isSeed := t.seedNodes[c.dialedAddress]; isSeed && c.remote.minVersion <= version.NewestCluster && c.remote.node != t.config.NodeID {
		t.seedNodes[c.dialedAddress] = c.remote.node
	}
}

func (t *TCP) exchangeHellos(c *connection) error {
	c.sentCluster = t.getCluster()
	local := hello{
		max(version.Cluster(t.clusterVersion.Load()), version.OldestCluster), version.NewestCluster,
		t.config.NodeID, t.process, c.sentCluster, c.lane,
		t.config.AdvertisedAddress, supportsShortRetransmission(c.conn),
	}
	if _, err := c.conn.Write(appendFrame(nil, helloFrame, local.encode())); err != nil {
		return err
	}
	payload, err := c.readHandshakeFrame(helloFrame)
	if err != nil {
		return err
	}
	if c.remote, err = decodeHello(payload, local.minVersion); err != nil {
		return err
	}
	if !c.isDialed() {
		c.lane = c.remote.lane
	}
	c.remoteCluster.Store(uint64(c.remote.cluster))
	c.reader = bufio.NewReaderSize(c.reader, readBufferBytes[c.lane])
	return configureSocket(c.conn, c.lane, c.remote.hasShortRetransmission)
}

func (c *connection) readHandshakeFrame(expected frameKind) ([]byte, error) {
	kind, payload, err := readFrame(c.reader, maxHandshakeFrameBytes)
	if err == nil && kind != expected {
		err = fmt.Errorf("%w: kind %d in the handshake, expected %d", errMalformedFrame, kind, expected)
	}
	return payload, err
}

// sendVerdict accepts the connection if verdict is nil. Otherwise it reports and returns verdict.
func (c *connection) sendVerdict(verdict error) error {
	var reason []byte
	if verdict != nil {
		reason = []byte(verdict.Error())
	}
	_, err := c.conn.Write(appendFrame(nil, verdictFrame, reason))
	if verdict != nil {
		return verdict
	}
	return err
}

const refusalPrefix = "refused by node"

func (c *connection) receiveVerdict() error {
	reason, err := c.readHandshakeFrame(verdictFrame)
	switch {
	case err != nil || len(reason) == 0:
		return err
	case string(reason) == errRedundant.Error():
		return errRedundant
	case string(reason) == net.ErrClosed.Error():
		return net.ErrClosed
	}
	return fmt.Errorf("%s %d: %s", refusalPrefix, c.remote.node, reason)
}
