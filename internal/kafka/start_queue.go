package kafka

import (
	"bytes"
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sys/unix"

	adminapi "pacelog/internal/api"
	"pacelog/internal/loop"
)

const (
	// maxInputDelay is the wait of the established connections from which new ones wait.
	maxInputDelay = 250 * time.Millisecond
	// Each startInterval starts one waiting connection while the loop is that late, and otherwise one more than the
	// previous did.
	startInterval = 20 * time.Millisecond
	// A connection passes a newer one whose client has connected retryRatio times as often.
	retryRatio = 4
	// maxStartDelay bounds the wait of a connection.
	maxStartDelay = 5 * time.Second
	// peekBytes hold a PROXY header and a health probe, or the header of a request.
	peekBytes = 512
)

// startQueue delays accepted connections while the node cannot answer its established ones in time. A client whose request
// times out sends it again on a new connection. If all of those were served, every answer would be too late, and the node
// would do nothing but read retries. The newest starts first, because its client is the least likely to have given up.
// A client that has connected far less often passes it, and so need not outlast the retries of others.
// A health probe waits for one startInterval. See journal/retry-storms.md.
type startQueue struct {
	ctx             context.Context
	getInputDelay   func() time.Duration
	startConnection func(*net.TCPConn)
	dropConnection  func(*net.TCPConn)
	goroutines      *sync.WaitGroup

	mutex sync.Mutex
	// count includes the connections that only releaseWaiters knows. That goroutine runs while it is not 0.
	count    int
	arrivals []startWaiter
}

type startWaiter struct {
	conn         *net.TCPConn
	acceptTime   time.Time
	arrivalCount *int // of its client; set with the first input
}

func (q *startQueue) getCount() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.count
}

// tryAdd reports false if conn may start now.
func (q *startQueue) tryAdd(conn *net.TCPConn) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.count == 0 {
		if q.getInputDelay() < maxInputDelay || q.ctx.Err() != nil {
			return false
		}
		q.goroutines.Go(q.releaseWaiters)
	}
	q.count++
	q.arrivals = append(q.arrivals, startWaiter{conn: conn, acceptTime: time.Now()})
	return true
}

// exchangeWaiters takes the number of connections that the caller still holds, and returns the new ones.
func (q *startQueue) exchangeWaiters(heldCount int) (arrivals []startWaiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	arrivals, q.arrivals = q.arrivals, nil
	q.count = heldCount + len(arrivals)
	return arrivals
}

func (q *startQueue) releaseWaiters() {
	var waiters, unknown []startWaiter // oldest first; unknown ones may be health probes
	var arrivals arrivalCounts
	for startCount := 0; ; {
		if unknown = append(unknown, q.exchangeWaiters(len(waiters)+len(unknown))...); len(waiters)+len(unknown) == 0 {
			return
		}
		time.Sleep(startInterval)
		if startCount++; q.getInputDelay() >= maxInputDelay {
			startCount = 1
		}
		isStopped := q.ctx.Err() != nil
		unknown = slices.DeleteFunc(unknown, func(waiter startWaiter) bool {
			switch input, _ := peekInput(waiter.conn); {
			case bytes.HasSuffix(input, []byte(adminapi.HealthProbe)):
				q.startConnection(waiter.conn)
			case isStopped || len(input) > 0 || time.Since(waiter.acceptTime) > probeTimeout:
				waiter.arrivalCount = arrivals.addArrival(waiter.acceptTime, hashSource(waiter.conn, input))
				waiters = append(waiters, waiter)
			default:
				return false
			}
			return true
		})
		for remainingCount := startCount; len(waiters) > 0 && (remainingCount > 0 || isStopped); {
			index := chooseWaiter(waiters)
			if q.releaseWaiter(waiters[index]) {
				remainingCount--
			}
			waiters = slices.Delete(waiters, index, index+1)
		}
		for ; len(waiters) > 0 && time.Since(waiters[0].acceptTime) >= maxStartDelay; waiters = waiters[1:] {
			q.releaseWaiter(waiters[0])
		}
	}
}

// chooseWaiter returns the index of the next connection to start. waiters is not empty, and has the oldest first.
func chooseWaiter(waiters []startWaiter) int {
	newestIndex := len(waiters) - 1
	maxCount := *waiters[newestIndex].arrivalCount / retryRatio
	for index := newestIndex - 1; index >= 0 && maxCount > 0; index-- {
		if *waiters[index].arrivalCount <= maxCount {
			return index
		}
	}
	return newestIndex
}

// releaseWaiter starts a connection, unless its client has given up.
func (q *startQueue) releaseWaiter(waiter startWaiter) (isStarted bool) {
	input, isClosed := peekInput(waiter.conn)
	if isClosed && (isHandshakeAbandoned(waiter.conn) || hasTimedOutProduce(input, time.Since(waiter.acceptTime))) {
		q.dropConnection(waiter.conn)
		return false
	}
	q.startConnection(waiter.conn)
	return true
}

// hasTimedOutProduce reports that input starts with a Produce request that expects an answer within delay.
func hasTimedOutProduce(input []byte, delay time.Duration) bool {
	const sizeBytes = 4
	if len(input) < sizeBytes+minHeaderBytes || getKey(input[sizeBytes:]) != kmsg.Produce {
		return false
	}
	d := skipToAcks(input[sizeBytes:])
	acks, timeout := d.Int16(), clampTimeout(d.Int32(), minAppendTimeout, math.MaxInt64)
	return d.Ok() && acks != 0 && delay >= timeout
}

// peekInput returns the start of what conn has received, and whether its client has closed it.
func peekInput(conn *net.TCPConn) (input []byte, isClosed bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // a closed socket has no input
			buffer := make([]byte, peekBytes)
			byteCount, _, _ := unix.Recvfrom(int(descriptor), buffer, unix.MSG_PEEK|unix.MSG_DONTWAIT)
			input, isClosed = buffer[:max(byteCount, 0)], loop.IsClosedByPeer(descriptor)
		})
	}
	return input, isClosed
}
