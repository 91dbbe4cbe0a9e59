package cli

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// writeChunkBytes is the progress that renews a write deadline, and the limit of unsent bytes in the kernel.
	writeChunkBytes = 16 << 10
	sizePrefixBytes = 4
)

// dialSocket connects to a Kafka address, with TLS if it is configured.
func (c *connectionFlags) dialSocket(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: dialTimeout, Control: limitUnsentBytes}
	if c.tlsConfig != nil {
		return (&tls.Dialer{NetDialer: dialer, Config: c.tlsConfig}).DialContext(ctx, network, address)
	}
	return dialer.DialContext(ctx, network, address)
}

// dialKafka is dialSocket for a kafkaConnection.
func (c *connectionFlags) dialKafka(ctx context.Context, network, address string) (net.Conn, error) {
	return openKafkaConnection(ctx, func(ctx context.Context) (net.Conn, error) { return c.dialSocket(ctx, network, address) }, &c.transfers)
}

// openKafkaConnection returns a kafkaConnection that probes its node until it is closed.
func openKafkaConnection(ctx context.Context, dial func(context.Context) (net.Conn, error), transfers *transferMonitor) (net.Conn, error) {
	socket, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	conn := newKafkaConnection(socket, transfers)
	ctx, conn.stopProbes = context.WithCancel(context.WithoutCancel(ctx))
	go conn.watchSendProgress(ctx, func() sendProgress { return inspectSocket(socket, getSocketSendProgress) })
	go conn.runProbes(ctx, dial)
	go conn.detectConnectionLoss(ctx, dial)
	return conn, nil
}

// limitUnsentBytes makes writes follow the link. Otherwise one blocks until a third of the send buffer is free.
func limitUnsentBytes(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, writeChunkBytes) // only slow links need it
	})
}

// kafkaConnection turns deadlines into idle timeouts. franz-go allows 10 s for a message of any size and repeats the
// request unchanged, so a message that a slow link cannot carry in that time would never arrive.
type kafkaConnection struct {
	net.Conn
	transfers                   *transferMonitor
	readDeadline, writeDeadline idleDeadline
	requests                    requestQueue
	stopProbes                  context.CancelFunc

	reader            *bufio.Reader
	responseStartTime time.Time
	unreadBytes       int64 // of the current response
}

func newKafkaConnection(conn net.Conn, transfers *transferMonitor) *kafkaConnection {
	return &kafkaConnection{
		Conn: conn, transfers: transfers, reader: bufio.NewReader(conn), stopProbes: func() {},
		readDeadline: idleDeadline{applyDeadline: conn.SetReadDeadline}, writeDeadline: idleDeadline{applyDeadline: conn.SetWriteDeadline},
	}
}

func (c *kafkaConnection) Close() error {
	c.stopProbes()
	return c.Conn.Close()
}

// Write takes one whole request.
func (c *kafkaConnection) Write(request []byte) (int, error) {
	c.requests.addRequest(len(request))
	startTime, writtenBytes := time.Now(), 0
	for chunk := range slices.Chunk(request, writeChunkBytes) {
		byteCount, err := c.Conn.Write(chunk)
		writtenBytes += byteCount
		if err != nil {
			if tlsConn, isTLS := c.Conn.(*tls.Conn); isTLS {
				_ = tlsConn.NetConn().Close() // Close would wait up to 5 s to write an alert
			}
			return writtenBytes, err
		}
		c.requests.recordActivity()
		c.writeDeadline.renewDeadline(startTime)
		c.transfers.recordProgress(startTime)
	}
	return writtenBytes, nil
}

// Read follows the size prefixes, because the wait for a response is no part of its transfer.
func (c *kafkaConnection) Read(buffer []byte) (int, error) {
	if c.unreadBytes == 0 {
		prefix, err := c.reader.Peek(sizePrefixBytes)
		if err != nil {
			return 0, err
		}
		c.requests.removeOldestRequest()
		c.responseStartTime, c.unreadBytes = time.Now(), sizePrefixBytes+int64(binary.BigEndian.Uint32(prefix))
	}
	byteCount, err := c.reader.Read(buffer[:min(int64(len(buffer)), c.unreadBytes)])
	if byteCount > 0 {
		c.unreadBytes -= int64(byteCount)
		c.requests.recordActivity()
		c.readDeadline.renewDeadline(c.responseStartTime)
		c.transfers.recordProgress(c.responseStartTime)
	}
	return byteCount, err
}

func (c *kafkaConnection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *kafkaConnection) SetReadDeadline(deadline time.Time) error {
	return c.readDeadline.setDeadline(deadline)
}

func (c *kafkaConnection) SetWriteDeadline(deadline time.Time) error {
	return c.writeDeadline.setDeadline(deadline)
}

type idleDeadline struct {
	applyDeadline func(time.Time) error

	mutex   sync.Mutex
	timeout time.Duration // not positive without a deadline, or after a cancellation by a past one
}

func (d *idleDeadline) setDeadline(deadline time.Time) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timeout = time.Until(deadline)
	return d.applyDeadline(deadline)
}

// renewDeadline gives a long transfer up to twice the timeout, because connections share a slow link unevenly.
func (d *idleDeadline) renewDeadline(startTime time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.timeout > 0 {
		_ = d.applyDeadline(time.Now().Add(d.timeout + min(time.Since(startTime), d.timeout))) // fails only on a closed connection
	}
}
