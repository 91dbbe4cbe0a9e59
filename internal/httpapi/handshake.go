package httpapi

import (
	"crypto/tls"
	"errors"
	"runtime"
	"time"
)

// handshakeQueueTimeout leaves an admitted handshake the rest of headerTimeout to finish.
const handshakeQueueTimeout = headerTimeout * 3 / 4

type handshakeSlots chan struct{}

// limitHandshakes lets TLS handshakes use a quarter of the cores. Otherwise, when a fleet reconnects, every
// goroutine of an append waits in the run queue behind them (journal/authentication.md).
//
// A slot covers the key exchange and the signature: from the parsed ClientHello until the connection's
// next read or write. A slow client therefore never holds one.
func limitHandshakes(config *tls.Config) *tls.Config {
	slots := make(handshakeSlots, max(1, runtime.GOMAXPROCS(0)/4))
	getConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		select {
		case slots <- struct{}{}:
			hello.Conn.(*connection).heldSlots.Store(&slots)
			return getConfig(hello)
		case <-time.After(handshakeQueueTimeout):
			return nil, errors.New("too many TLS handshakes are waiting")
		}
	}
	return config
}

func (c *connection) releaseHandshakeSlot() {
	if slots := c.heldSlots.Swap(nil); slots != nil {
		<-*slots
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.releaseHandshakeSlot()
	return c.Conn.Read(buffer)
}

func (c *connection) Write(buffer []byte) (int, error) {
	c.releaseHandshakeSlot()
	return c.Conn.Write(buffer)
}
