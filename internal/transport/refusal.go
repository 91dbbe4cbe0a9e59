package transport

import (
	"errors"
	"io"
	"syscall"
	"time"
)

// minReconnectTimeout is a variable for tests.
var minReconnectTimeout = 100 * time.Millisecond

// reconnectHandshakeFactor scales the time for a reconnection with the round trip time of the link.
const reconnectHandshakeFactor = 4

// isRefusal reports whether a dial's error shows that no node listens at the address. A TCP proxy accepts the
// connection, and ends it when its own dial is refused. A running node answers with a verdict or a TLS alert.
func isRefusal(err error) bool {
	for _, cause := range []error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}

// expectRefusal follows the loss of a Control connection, and requires the mutex. A reconnection that takes too long
// counts as refused, because a proxy may hold the new connection for seconds while it retries.
func (t *TCP) expectRefusal(lost *connection) {
	lost.peer.lostSerial = lost.serial
	timeout := minReconnectTimeout + lost.peer.timeoutExtension + reconnectHandshakeFactor*(lost.installTime-lost.openTime)
	time.AfterFunc(timeout, func() { t.reportRefusal(lost.peer, lost.serial) })
}

// reportRefusal calls HandleRefusal at most once per lost connection, and not after a new one.
func (t *TCP) reportRefusal(p *peer, lostSerial uint64) {
	t.postEvent(func() {
		t.mutex.Lock()
		isUnreported := p.lostSerial == lostSerial
		if isUnreported {
			p.lostSerial = 0
		}
		t.mutex.Unlock()
		if isUnreported {
			t.handler.HandleRefusal(p.node)
		}
	})
}

// reportInitialRefusal calls HandleRefusal unless the peer has ever connected.
func (t *TCP) reportInitialRefusal(p *peer) {
	t.postEvent(func() {
		t.mutex.Lock()
		hasConnected := p.process != 0
		t.mutex.Unlock()
		if !hasConnected {
			t.handler.HandleRefusal(p.node)
		}
	})
}
