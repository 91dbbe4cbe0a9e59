package transport

import (
	"net"
	"sync"
	"testing"
	"time"
)

// starvedListener delays the first write of each accepted connection beyond a first attempt's timeout.
type starvedListener struct{ net.Listener }

func (l starvedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	delayOnce := sync.OnceFunc(func() { time.Sleep(minHandshakeTimeout * 11 / 10) })
	return filteredConn{conn, func(data []byte) []byte { delayOnce(); return data }}, err
}

func TestPeerWhoseHandshakeIsAlwaysSlowConnects(t *testing.T) {
	a := newTestNode(t, 1)
	b := newTestNode(t, 2, withoutDial, func(config *TCPConfig) { config.Listener = starvedListener{config.Listener} })
	connectNodes(t, a, b)
}
