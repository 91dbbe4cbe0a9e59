package httpapi

import (
	"context"
	"crypto/tls"
	"fmt"

	"pacelog/internal/auth"
)

// handshakeQueueTimeout leaves an admitted handshake the rest of headerTimeout to finish.
const handshakeQueueTimeout = headerTimeout * 3 / 4

// limitHandshakes makes a TLS handshake hold one of the cores for logins during the key exchange and the
// signature: from the parsed ClientHello until the connection's next read or write. A slow client therefore
// never holds one.
func limitHandshakes(config *tls.Config) *tls.Config {
	getConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(hello.Context(), handshakeQueueTimeout)
		defer cancel()
		if err := auth.AcquireCore(ctx); err != nil {
			return nil, fmt.Errorf("too many logins are waiting: %w", err)
		}
		hello.Conn.(*connection).holdsCore.Store(true)
		return getConfig(hello)
	}
	return config
}

func (c *connection) releaseCore() {
	if c.holdsCore.Swap(false) {
		auth.ReleaseCore()
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.releaseCore()
	return c.readWithProgress(buffer)
}

func (c *connection) Write(buffer []byte) (int, error) {
	c.releaseCore()
	return c.writeUntilStalled(buffer)
}
