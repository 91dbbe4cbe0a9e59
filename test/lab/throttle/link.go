package throttle

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"pacelog/internal/retry"
)

const (
	minChunkBytes = 2 << 10
	maxChunkBytes = 64 << 10
	// maxQueuedBytes is how much one connection may have in its machines' queues.
	// It stands for TCP's congestion window: competing bulk flows delay live traffic, within a bound.
	maxQueuedBytes = 256 << 10
	// maxChunkCount bounds the writes that are in flight or that the receiver has not read.
	maxChunkCount = 128
	// jitterPeriod is how long a machine's random delay stays the same.
	jitterPeriod = 10 * time.Millisecond
)

// link is one direction between two machines.
type link struct {
	clock              *clock
	from, to           *machine
	fromIndex, toIndex int
}

func (h *Hardware) getLink(from, to int) link {
	return link{clock: h.clock, from: &h.machines[from], to: &h.machines[to], fromIndex: from, toIndex: to}
}

func (l link) isBlocked() bool { return l.from.isBlockedTo[l.toIndex].Load() }

func (l link) getDelay() int64 { return max(l.from.delay.Load(), l.to.delay.Load()) }

// getJitter stands for machines whose network processing competes for a CPU: all connections of a machine share
// one delay per direction and jitterPeriod. Its 99th percentile is 10.6 times its mean. Chunks stay in order.
func (l link) getJitter(now int64) int64 {
	draw := func(mean int64, stream int) int64 {
		if mean == 0 {
			return 0
		}
		exponential := rand.New(rand.NewPCG(uint64(now/int64(jitterPeriod)), uint64(stream))).ExpFloat64()
		return int64(float64(mean) * exponential * exponential / 2)
	}
	return draw(l.from.jitter.Load(), 2*l.fromIndex) + draw(l.to.jitter.Load(), 2*l.toIndex+1)
}

// reserve returns the time at which both machines' interfaces have carried byteCount.
func (l link) reserve(byteCount int) int64 {
	now := getNow()
	return max(
		l.from.egress.reserve(now, getTransferTime(byteCount, l.from.networkRate.Load())),
		l.to.ingress.reserve(now, getTransferTime(byteCount, l.to.networkRate.Load())))
}

type chunk struct {
	data        []byte
	arrivalTime int64
}

// relay copies source to destination over the link, and closes destination at the end of source.
func (l link) relay(source, destination net.Conn) {
	chunks := make(chan chunk, maxChunkCount)
	recycled := make(chan []byte, 4)
	go func() {
		defer destination.Close()
		var err error
		for next := range chunks {
			l.clock.sleepUntil(next.arrivalTime)
			for l.isBlocked() {
				time.Sleep(pollInterval)
			}
			// After a failure the chunks are discarded, until the opposite relay closes source.
			if err == nil && len(next.data) > 0 {
				_, err = destination.Write(next.data)
			}
			select {
			case recycled <- next.data:
			default:
			}
		}
	}()
	defer close(chunks)
	size := minChunkBytes
	// A reader stops after half of its allowance until the previous half has been sent.
	var halfBytes int
	var previousHalfTime int64
	for {
		var buffer []byte
		select {
		case buffer = <-recycled:
		default:
		}
		if cap(buffer) < size {
			buffer = make([]byte, size)
		}
		byteCount, err := source.Read(buffer[:cap(buffer)])
		if byteCount == cap(buffer) {
			size = min(4*size, maxChunkBytes)
		}
		sentTime := l.reserve(byteCount)
		chunks <- chunk{data: buffer[:byteCount], arrivalTime: sentTime + l.getDelay() + l.getJitter(sentTime)}
		if err != nil {
			return
		}
		if halfBytes += byteCount; halfBytes >= maxQueuedBytes/2 {
			l.clock.sleepUntil(previousHalfTime)
			halfBytes, previousHalfTime = 0, sentTime
		}
	}
}

// conn is the application's end of an emulated connection.
type conn struct {
	net.Conn
	socket net.Conn
}

func (c conn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// NetConn exposes the socket for its options.
func (c conn) NetConn() net.Conn { return c.socket }

// NewDialer returns the dialer of a machine; machineByAddress names the machine of every address that it
// may dial. The dialing process emulates both directions, so listeners are plain sockets.
func (h *Hardware) NewDialer(from int, machineByAddress map[string]int) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		to, ok := machineByAddress[address]
		if !ok {
			return nil, fmt.Errorf("address %s belongs to no machine of the lab", address)
		}
		outbound, inbound := h.getLink(from, to), h.getLink(to, from)
		for outbound.isBlocked() || inbound.isBlocked() {
			if !retry.Sleep(ctx, pollInterval) {
				return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
			}
		}
		h.clock.sleepUntil(getNow() + 2*outbound.getDelay())
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		application, relayed := net.Pipe()
		go outbound.relay(relayed, socket)
		go inbound.relay(socket, relayed)
		return conn{application, socket}, nil
	}
}
