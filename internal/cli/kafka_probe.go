package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/retry"
)

const (
	probeInterval = 3 * time.Second
	probeTimeout  = 10 * time.Second
	// minStallDuration is the longest idle timeout of a produce request, since connections share a link unevenly.
	minStallDuration = 40 * time.Second
	// minLinkBytesPerSecond and maxTransitDuration bound the wait on a broken connection that detectConnectionLoss misses.
	minLinkBytesPerSecond = 4 << 10
	maxTransitDuration    = 10 * time.Minute
)

// runProbes counts an answered probe as progress of the oldest request, until ctx ends. A proxy's buffers accept a
// request long before it has crossed a slow link, and only a second connection distinguishes that from a silent node.
// The same holds for the requests that a node leaves unread during a quota's pause.
func (c *kafkaConnection) runProbes(ctx context.Context, dial func(context.Context) (net.Conn, error)) {
	for retry.Sleep(ctx, probeInterval) {
		startTime, isInTransit := c.requests.getSlowRequest()
		if (isInTransit || !startTime.IsZero() && c.transfers.isPaused()) && c.probeNode(ctx, dial) == nil {
			c.readDeadline.renewDeadline(startTime)
			c.writeDeadline.renewDeadline(startTime)
			if isInTransit {
				c.transfers.recordProgress(startTime)
			}
		}
	}
}

// detectConnectionLoss expires the deadlines if a new connection carries as many bytes as the oldest request while this
// one transfers none. The link then cannot explain the stall, and a resend takes at most half as long.
func (c *kafkaConnection) detectConnectionLoss(ctx context.Context, dial func(context.Context) (net.Conn, error)) {
	var nextProbeTime time.Time
	for retry.Sleep(ctx, probeInterval) {
		probeCtx, cancel := context.WithCancel(ctx)
		requestBytes, stallDuration := c.requests.watchStall(cancel)
		if stallDuration < minStallDuration || c.transfers.isPaused() {
			nextProbeTime = time.Time{}
		} else if _, isInTransit := c.requests.getSlowRequest(); isInTransit && time.Now().After(nextProbeTime) {
			nextProbeTime = time.Now().Add(stallDuration)
			if probeBandwidth(probeCtx, dial, requestBytes, stallDuration/2, probeInterval) == nil && probeCtx.Err() == nil {
				_ = c.SetDeadline(time.Now()) // fails only on a closed connection
			}
		}
		cancel()
	}
}

// probeNode sends ApiVersions, which needs no authentication. A proxy or a paused node's kernel would accept a mere dial.
func (c *kafkaConnection) probeNode(ctx context.Context, dial func(context.Context) (net.Conn, error)) error {
	if isRetransmitting(c.Conn) { // a firewall may drop this connection and pass new ones
		return errors.New("the TCP peer does not acknowledge the request")
	}
	conn, err := dial(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.SetDeadline(time.Now().Add(probeTimeout)); err != nil {
		return err
	}
	if _, err := conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, kmsg.NewPtrApiVersionsRequest(), 0)); err != nil {
		return err
	}
	const maxResponseBytes = 1 << 10 // unread bytes would make Close reset the connection
	_, err = io.ReadAtLeast(conn, make([]byte, maxResponseBytes), sizePrefixBytes)
	return err
}

// isRetransmitting reports whether a TCP retransmission timeout has expired since the peer last acknowledged data.
func isRetransmitting(conn net.Conn) bool { return inspectSocket(conn, hasSocketRetransmits) }

// inspectSocket returns the zero value unless conn is an open TCP connection, with or without TLS.
func inspectSocket[T any](conn net.Conn, inspect func(descriptor int) T) (result T) {
	if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
		conn = tlsConn.NetConn()
	}
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return result
	}
	if socket, err := tcpConn.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { // fails only on a closed connection
			result = inspect(int(descriptor))
		})
	}
	return result
}

// sendProgress is the kernel's state of a connection's output.
type sendProgress struct {
	acknowledgedBytes uint64
	hasBacklog        bool // bytes are unsent or unacknowledged
}

// watchSendProgress counts the TCP acknowledgement of a backlog as progress, until ctx ends. Linux accepts writes in steps of
// up to 64 KiB and buffers the last of them, and each can take longer than the idle timeout.
func (c *kafkaConnection) watchSendProgress(ctx context.Context, getProgress func() sendProgress) {
	for previous := getProgress(); retry.Sleep(ctx, probeInterval); {
		current := getProgress()
		if startTime, _ := c.requests.getSlowRequest(); !startTime.IsZero() && previous.hasBacklog &&
			current.acknowledgedBytes > previous.acknowledgedBytes {
			c.requests.recordActivity()
			c.readDeadline.renewDeadline(startTime)
			c.writeDeadline.renewDeadline(startTime)
			c.transfers.recordProgress(startTime)
		}
		previous = current
	}
}

// requestQueue tracks the unanswered requests of a connection, which a node answers in order.
type requestQueue struct {
	mutex     sync.Mutex
	sizes     []int
	startTime time.Time // when sizes[0] became the oldest

	activityTime time.Time          // when bytes were last written or read
	cancelProbe  context.CancelFunc // the argument of watchStall, until the next activity
}

func (q *requestQueue) recordActivity() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.cancelProbe != nil {
		q.cancelProbe()
	}
	q.activityTime, q.cancelProbe = time.Now(), nil
}

// watchStall returns the oldest request's size and time without activity, or zeros. The next activity calls cancelProbe.
func (q *requestQueue) watchStall(cancelProbe context.CancelFunc) (requestBytes int, stallDuration time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.sizes) == 0 {
		return 0, 0
	}
	q.cancelProbe = cancelProbe
	return q.sizes[0], min(time.Since(q.startTime), time.Since(q.activityTime))
}

func (q *requestQueue) addRequest(size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.sizes) == 0 {
		q.startTime = time.Now()
	}
	q.sizes = append(q.sizes, size)
}

func (q *requestQueue) removeOldestRequest() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.sizes) > 0 {
		q.sizes, q.startTime = q.sizes[1:], time.Now()
	}
}

// getSlowRequest reports whether the oldest request has waited for probeInterval and its size can explain the wait.
// startTime is zero without a request.
func (q *requestQueue) getSlowRequest() (startTime time.Time, isInTransit bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.sizes) == 0 {
		return time.Time{}, false
	}
	duration, limit := time.Since(q.startTime), time.Duration(q.sizes[0])*time.Second/minLinkBytesPerSecond
	return q.startTime, duration >= probeInterval && duration < min(limit, maxTransitDuration)
}
