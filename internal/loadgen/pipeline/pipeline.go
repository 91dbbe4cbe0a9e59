// Package pipeline serves the connections on which a driver pipelines appends. A few event loops read all of them, and
// a sender usually makes its own system call, so that an append wakes no goroutine; see journal/load-generator.md.
package pipeline

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"pacelog/internal/loop"
)

const (
	// A connection with a shorter time between two requests is busy. A system call for each would limit its rate.
	busyInterval = time.Millisecond
	// responseWeight is the work per byte of a response, relative to bulk input. A reader with more than about
	// 16 responses leaves the loop, so that a few busy connections use as many cores.
	responseWeight = 64
	// maxLoopCount event loops read about a million responses a second.
	maxLoopCount = 6

	// The bounds of GetCycleTime, and its growth with each request per second.
	minCycleTime, maxCycleTime = 150 * time.Microsecond, time.Millisecond
	cycleTimePerRate           = 4 * time.Nanosecond
	// ratePeriod is the time over which a Pool measures its rate.
	ratePeriod = 50 * time.Millisecond
)

var origin = time.Now()

// GetCycleTime returns the least time between two wakeups of a generator that sends requestRate requests per second.
// It bounds the cost of the wakeups, and so the latency that the generator adds itself.
func GetCycleTime(requestRate float64) time.Duration {
	return min(max(time.Duration(requestRate*float64(cycleTimePerRate)), minCycleTime), maxCycleTime)
}

// Pool bounds the writes in progress. Further connections wait in a queue, where their requests add up and share a
// system call, so a generator that is short of CPU needs less of it.
type Pool struct {
	loops        []*readerLoop
	adoptedCount atomic.Uint32
	closeOnce    sync.Once

	mutex         sync.Mutex
	freeSlotCount int
	waiting       []*Conn // holds a connection at most once
	writeCount    int     // since rateTime
	rateTime      time.Duration
	cycleTime     time.Duration
}

type readerLoop struct {
	*loop.Realtime
	readers loop.ReaderPool
}

// NewPool returns a pool that the caller closes.
func NewPool() (*Pool, error) {
	p := &Pool{freeSlotCount: (runtime.GOMAXPROCS(0) + 1) / 2}
	for range min(p.freeSlotCount, maxLoopCount) {
		eventLoop, err := loop.NewRealtime()
		if err != nil {
			p.Close()
			return nil, err
		}
		eventLoop.SetFlush(func() {
			// A busy pool reads in cycles, so that a response wakes no thread.
			if cycleTime := p.measureCycleTime(); cycleTime > minCycleTime {
				eventLoop.DeferInput(cycleTime)
			}
		})
		p.loops = append(p.loops, &readerLoop{Realtime: eventLoop})
	}
	return p, nil
}

func (p *Pool) measureCycleTime() time.Duration {
	now := time.Since(origin)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now - p.rateTime; elapsed >= ratePeriod {
		p.cycleTime, p.writeCount, p.rateTime = GetCycleTime(float64(p.writeCount)/elapsed.Seconds()), 0, now
	}
	return p.cycleTime
}

// Close requires that all connections have been closed.
func (p *Pool) Close() {
	p.closeOnce.Do(func() {
		for _, eventLoop := range p.loops {
			eventLoop.Close()
			eventLoop.readers.Close()
		}
	})
}

// Adopt takes over conn, and closes it if that fails.
func (p *Pool) Adopt(conn net.Conn) (*Conn, error) {
	plain, isPlain := conn.(*net.TCPConn)
	if !isPlain {
		return &Conn{Conn: conn}, nil
	}
	eventLoop := p.loops[int(p.adoptedCount.Add(1))%len(p.loops)]
	socket, err := eventLoop.AdoptSocket(plain)
	if err != nil {
		return nil, err
	}
	socket.ReadWithoutDelay() // The loops divide the work already, so helpers would only add wakeups.
	return &Conn{Conn: socket, socket: socket, pool: p, readers: &eventLoop.readers}, nil
}

// takeSlot reports whether a slot was free. If not, a connection other than nil waits for one.
func (p *Pool) takeSlot(waiter *Conn) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.freeSlotCount > 0 {
		p.freeSlotCount--
		return true
	}
	if waiter != nil {
		p.waiting = append(p.waiting, waiter)
	}
	return false
}

func (p *Pool) drainQueue(c *Conn) {
	for c != nil {
		c = p.finishWrite(c, c.writePending())
	}
}

// finishWrite returns the connection that inherits the caller's slot, or frees the slot and returns nil.
func (p *Pool) finishWrite(c *Conn, hasMore bool) *Conn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writeCount++
	if hasMore {
		p.waiting = append(p.waiting, c)
	}
	if len(p.waiting) == 0 {
		p.freeSlotCount++
		return nil
	}
	c, p.waiting[0], p.waiting = p.waiting[0], nil, p.waiting[1:]
	return c
}

// Conn is a connection whose Write never blocks. The caller bounds the bytes that it has outstanding.
type Conn struct {
	net.Conn
	// These are nil for a wrapped connection, whose calls may block.
	pool       *Pool
	socket     *loop.Socket
	readers    *loop.ReaderPool
	maySuspend bool

	mutex          sync.Mutex
	pending, spare []byte
	isWriting      bool          // until writeData returns false
	writeTime      time.Duration // since origin
}

// RunReader returns once read has, which makes all further reads. It may run on the event loop, so it must not
// block on anything else for long.
func (c *Conn) RunReader(read func()) {
	if c.socket == nil {
		read()
		return
	}
	done := make(chan struct{})
	c.socket.StartReader(func() {
		defer close(done)
		read()
	})
	<-done
}

// ErrSuspended is what Read returns within RunStacklessReader instead of waiting. It is a temporary net.Error, after
// which crypto/tls continues where it was.
var ErrSuspended error = &net.OpError{Op: "read", Net: "tcp", Err: syscall.EAGAIN}

// RunStacklessReader is RunReader for a function that returns ErrSuspended when a Read does, and is then called again for
// the next input. All connections of a loop thus share a few stacks, which stay in the processor's cache.
func (c *Conn) RunStacklessReader(read func() error) error {
	if c.socket == nil {
		return read()
	}
	done := make(chan error, 1)
	c.maySuspend = true
	c.socket.StartPooledReader(c.readers, func() {
		if err := read(); !errors.Is(err, ErrSuspended) {
			done <- err
		}
	})
	return <-done
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	if c.maySuspend && c.socket.TrySuspendReader() {
		return 0, ErrSuspended
	}
	byteCount, err := c.Conn.Read(buffer)
	if c.socket != nil {
		c.socket.ChargeTurn(responseWeight * byteCount)
	}
	return byteCount, err
}

// Write always succeeds. A failure closes the connection, which its reader reports. Unless the connection is busy or
// all slots are taken, the calling goroutine makes the system call, without a copy of data.
func (c *Conn) Write(data []byte) (int, error) {
	now := time.Since(origin)
	c.mutex.Lock()
	wasWriting := c.isWriting
	isDirect := !wasWriting && c.pool != nil && now-c.writeTime >= busyInterval && c.pool.takeSlot(nil)
	if c.isWriting, c.writeTime = true, now; !isDirect {
		c.pending = append(c.pending, data...)
	}
	c.mutex.Unlock()
	switch {
	case isDirect:
		if next := c.pool.finishWrite(c, c.writeData(data)); next != nil {
			go c.pool.drainQueue(next)
		}
	case wasWriting:
	case c.pool == nil:
		go func() {
			for hasMore := true; hasMore; {
				hasMore = c.writePending()
			}
		}()
	case c.pool.takeSlot(c):
		go c.pool.drainQueue(c)
	}
	return len(data), nil
}

func (c *Conn) writePending() (hasMore bool) {
	c.mutex.Lock()
	c.pending, c.spare = c.spare[:0], c.pending
	c.mutex.Unlock()
	return c.writeData(c.spare)
}

func (c *Conn) writeData(data []byte) (hasMore bool) {
	if _, err := c.Conn.Write(data); err != nil {
		_ = c.Close() // It may be closed already.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWriting = len(c.pending) > 0
	return c.isWriting
}
