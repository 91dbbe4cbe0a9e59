package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/loop"
)

const (
	// silenceTimeout ends a connection whose peer has lost power or is cut off.
	silenceTimeout = 3 * time.Second
	// frameOverheadBytes is charged per frame, so that the bound covers empty frames.
	frameOverheadBytes = 64
)

// maxPostedBytes bounds what a connection has posted to the loop and the loop has not run, beyond the frames of one read.
// At the bound the reader waits, and TCP holds the sender back. It is also the most that one batch of a busy loop receives.
var maxPostedBytes = [LaneCount]int64{Control: 1 << 20, Live: 1 << 20, Bulk: 4 << 20}

// readBufferBytes is the most that one read takes. A longer payload is read into its own allocation.
var readBufferBytes = [LaneCount]int{Control: 8 << 10, Live: 64 << 10, Bulk: 8 << 10}

// connection is one TCP connection, from before its handshake.
type connection struct {
	conn   net.Conn
	socket *loop.Socket // conn or what is beneath it; nil for a wrapped connection
	reader *bufio.Reader
	ctx    context.Context
	cancel context.CancelFunc // closes conn without blocking

	openTime      time.Duration // since TCP.startTime
	dialedAddress string        // empty if the connection was accepted
	expectedNode  ids.Node      // ids.NoNode if any node may answer
	lane          Lane
	sentCluster   ids.Cluster
	remote        hello
	remoteCluster atomic.Uint64

	// Set by installConnection. Times are since TCP.startTime.
	peer        *peer
	queue       *sendQueue
	serial      uint64
	installTime time.Duration

	lastFrameTime atomic.Int64 // kept for Control only
	postedBytes   atomic.Int64
	wakeReader    chan struct{}
}

// newConnection takes over conn. dialedAddress is empty if it was accepted.
func (t *TCP) newConnection(conn net.Conn, dialedAddress string) (*connection, error) {
	c := &connection{openTime: t.getTime(), dialedAddress: dialedAddress, expectedNode: ids.NoNode, wakeReader: make(chan struct{}, 1)}
	if plain, isPlain := conn.(*net.TCPConn); isPlain {
		var err error
		if c.socket, err = t.config.Loop.AdoptSocket(plain); err != nil {
			return nil, err
		}
		conn = c.socket
	}
	switch {
	case t.config.TLS == nil:
	case c.isDialed():
		conn = tls.Client(conn, t.config.TLS)
	default:
		conn = tls.Server(conn, t.config.TLS)
	}
	c.conn, c.reader = conn, bufio.NewReaderSize(conn, frameHeaderBytes)
	c.ctx, c.cancel = context.WithCancel(t.connectionContext)
	t.goroutines.Add(1)
	context.AfterFunc(c.ctx, func() {
		defer t.goroutines.Done()
		_ = conn.Close() // Nothing is left to do with a connection that fails to close.
	})
	return c, nil
}

// leaveLoop precedes every wait of the reader, except for input.
func (c *connection) leaveLoop() {
	if c.socket != nil {
		c.socket.LeaveLoop()
	}
}

func (c *connection) isDialed() bool { return c.dialedAddress != "" }

// startConnection runs the handshake, and then starts the writer and the reader of c.
func (t *TCP) startConnection(c *connection, handshakeTimeout time.Duration) error {
	err := t.runHandshake(c, handshakeTimeout)
	if err == nil {
		err = c.conn.SetDeadline(time.Time{})
	}
	if err != nil {
		t.noteFailedHandshake(c, err)
		t.endConnection(c, err)
		return err
	}
	t.goroutines.Go(func() {
		c.queue.runWriter(c.ctx, c.conn, c.socket)
		c.cancel()
	})
	t.goroutines.Add(1)
	read := func() {
		defer t.goroutines.Done()
		err := t.runReader(c)
		c.leaveLoop()
		t.endConnection(c, err)
	}
	if c.socket != nil {
		if c.lane != Bulk {
			c.socket.ReadWithoutDelay()
		}
		c.socket.StartReader(read)
	} else {
		go read()
	}
	return nil
}

func (t *TCP) endConnection(c *connection, cause error) {
	t.removeConnection(c)
	c.cancel()
	t.logFailure(c.conn.RemoteAddr().String(), cause)
}

func (t *TCP) runReader(c *connection) error {
	slot := &c.peer.lanes[c.lane]
	t.postEvent(func() {
		if c.serial > slot.announcedSerial {
			slot.announcedSerial = c.serial
			t.handler.HandleConnect(c.remote.node, c.lane)
		}
	})
	var deadlineTime time.Duration
	for {
		// Only Control has keepalives. The deadline moves rarely, because that costs a timer update.
		if c.lane == Control {
			now := t.getTime()
			c.lastFrameTime.Store(int64(now))
			if deadlineTime-now < silenceTimeout*9/10 {
				deadlineTime = now + silenceTimeout
				t.mutex.Lock()
				err := c.restartSilenceTimeout()
				t.mutex.Unlock()
				if err != nil {
					return err
				}
			}
		}
		payloads, err := t.readPayloads(c)
		if len(payloads) > 0 {
			t.postPayloads(c, payloads)
		}
		if err != nil {
			return err
		}
		for c.postedBytes.Load() > maxPostedBytes[c.lane] {
			c.leaveLoop()
			select {
			case <-c.wakeReader:
			case <-c.ctx.Done():
				return c.ctx.Err()
			}
		}
	}
}

// readPayloads waits for one frame and also takes those that arrived with it. The payloads precede any error.
func (t *TCP) readPayloads(c *connection) (payloads [][]byte, err error) {
	for hasFrame := true; hasFrame; hasFrame = hasBufferedFrame(c.reader) {
		kind, payload, err := readFrame(c.reader, MaxFrameBytes)
		switch {
		case err != nil:
		case kind == dataFrame:
			payloads = append(payloads, payload)
		case kind == closeFrame:
			err = io.EOF
		case kind == clusterFrame && len(payload) == 8:
			c.remoteCluster.Store(binary.LittleEndian.Uint64(payload))
			err = c.checkCluster(t.getCluster())
		default:
			err = fmt.Errorf("%w: kind %d with %d bytes", errMalformedFrame, kind, len(payload))
		}
		if err != nil {
			return payloads, err
		}
	}
	return payloads, nil
}

func (c *connection) checkCluster(local ids.Cluster) error {
	if remote := c.remoteCluster.Load(); local != 0 && remote != 0 && uint64(local) != remote {
		return fmt.Errorf("%w: node %d belongs to cluster %016x, not to cluster %016x", errForeignCluster, c.remote.node, remote, uint64(local))
	}
	return nil
}

// postPayloads delivers payloads as one task, unless a newer connection of the lane was announced meanwhile.
func (t *TCP) postPayloads(c *connection, payloads [][]byte) {
	var byteCount int64
	for _, payload := range payloads {
		byteCount += int64(len(payload)) + frameOverheadBytes
	}
	c.postedBytes.Add(byteCount)
	chargedBytes := byteCount // A captured variable that is never reassigned needs no allocation.
	t.config.Loop.Post(func() {
		for _, payload := range payloads {
			if c.serial == c.peer.lanes[c.lane].announcedSerial && !t.isClosed() && c.checkCluster(t.getCluster()) == nil {
				t.handler.HandleFrame(c.remote.node, c.lane, payload)
			}
		}
		if c.postedBytes.Add(-chargedBytes)+chargedBytes > maxPostedBytes[c.lane] {
			select {
			case c.wakeReader <- struct{}{}:
			default:
			}
		}
	})
}
