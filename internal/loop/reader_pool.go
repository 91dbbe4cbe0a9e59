package loop

import (
	"iter"
	"sync"
)

// maxIdleCoroutineCount is above the number of readers that usually run at once.
const maxIdleCoroutineCount = 256

// ReaderPool lends coroutines to readers that return between requests (see TrySuspendReader). A waiting connection then
// holds no stack for the collector to scan, and a request runs on one that is already grown and cached. The zero value
// is ready to use.
type ReaderPool struct {
	mutex    sync.Mutex
	idle     []*coroutine
	isClosed bool
}

// coroutine runs the reader of one socket after another.
type coroutine struct {
	socket *Socket
	resume func() (suspension, bool)
	stop   func()
}

func newCoroutine() *coroutine {
	c := &coroutine{}
	c.resume, c.stop = iter.Pull(func(yield func(suspension) bool) {
		for isAlive := true; isAlive; isAlive = yield(hasReturned) {
			c.socket.input.yield = yield
			c.socket.input.read()
		}
	})
	return c
}

// acquireCoroutine and releaseCoroutine accept a nil pool, which keeps none.
func (p *ReaderPool) acquireCoroutine(s *Socket) (c *coroutine) {
	if p != nil {
		p.mutex.Lock()
		if last := len(p.idle) - 1; last >= 0 {
			c, p.idle = p.idle[last], p.idle[:last]
		}
		p.mutex.Unlock()
	}
	if c == nil {
		c = newCoroutine()
	}
	c.socket = s
	return c
}

func (p *ReaderPool) releaseCoroutine(c *coroutine) {
	c.socket = nil
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if !p.isClosed && len(p.idle) < maxIdleCoroutineCount {
			p.idle = append(p.idle, c)
			return
		}
	}
	c.stop()
}

// Close ends the idle coroutines, and each other one when its reader returns.
func (p *ReaderPool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.idle {
		c.stop()
	}
	p.idle, p.isClosed = nil, true
}
