package httpapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

// excessConnectionCount connections past the limit are accepted, to be told why they are refused.
const excessConnectionCount = 64

// GetConnectionCount returns the number of open connections.
func (s *Server) GetConnectionCount() int { return int(s.connectionCount.Load()) }

func (s *Server) getConnectionLimit() int {
	if limits := &s.config.Limits; limits.GetDescriptorShare != nil {
		return min(limits.MaxConnections, limits.GetDescriptorShare())
	}
	return s.config.Limits.MaxConnections
}

// countingListener enforces getConnectionLimit.
type countingListener struct {
	net.Listener
	server *Server
}

func (l *countingListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		excess := l.server.connectionCount.Add(1) - int64(l.server.getConnectionLimit())
		accepted := &connection{Conn: socket, server: l.server, isExcess: excess > 0}
		accepted.resetVersion()
		if excess <= excessConnectionCount {
			return accepted, nil
		}
		l.server.metrics.errors.WithLabelValues(errConnectionLimit.code).Inc()
		accepted.Close()
	}
}

// connection is a client's socket, below TLS.
type connection struct {
	net.Conn
	server   *Server
	isExcess bool
	// holdsCore is set while the connection computes a TLS handshake; see limitHandshakes.
	holdsCore atomic.Bool
	// upload is the HTTP/1 request whose body is being read, or nil.
	upload atomic.Pointer[exchange]
	// credentialChanger is the caller of the running request for which mayChangeCredentials holds, or nil.
	credentialChanger  atomic.Pointer[auth.Principal]
	activeRequestCount atomic.Int32
	// version precedes every request that has no response yet.
	version atomic.Pointer[controller.ConnectionVersion]

	deadlineMutex    sync.Mutex
	hasWriteDeadline bool

	mutex     sync.Mutex
	isClosed  bool
	principal *auth.Principal // the latest user; a proxy may send several users' requests
	stopWatch func()
}

func (c *connection) resetVersion() {
	c.version.Store(controller.NewConnectionVersion(c.server.node.GetCommandVersion()))
}

func (c *connection) Close() error {
	c.releaseCore()
	c.mutex.Lock()
	if !c.isClosed {
		c.isClosed = true
		c.server.connectionCount.Add(-1)
		if c.stopWatch != nil {
			c.stopWatch()
		}
	}
	c.mutex.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver an early refusal before a request's unread body resets the connection.
func (c *connection) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}

// closeRevoked closes the connection at once, unless its only request may be the one that revoked principal. Later
// requests fail authentication meanwhile.
func (c *connection) closeRevoked(principal *auth.Principal) {
	if c.credentialChanger.Load() == principal && c.activeRequestCount.Load() <= 1 {
		time.AfterFunc(revokedResponseTimeout, func() { c.Close() })
	} else {
		c.Close()
	}
}

// bindPrincipal closes the connection when principal is revoked.
func (c *connection) bindPrincipal(principal *auth.Principal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.principal == principal {
		return
	}
	if c.stopWatch != nil {
		c.stopWatch()
	}
	c.principal = principal
	c.stopWatch = c.server.config.Authenticator.WatchRevocation(principal, func() { c.closeRevoked(principal) })
}

// watchRequest closes the connection when principal is revoked during r. Another user's request may bind an HTTP/2
// connection meanwhile.
func (c *connection) watchRequest(r *http.Request, principal *auth.Principal) {
	c.bindPrincipal(principal)
	if r.ProtoMajor > 1 {
		context.AfterFunc(r.Context(), c.server.config.Authenticator.WatchRevocation(principal, func() { c.closeRevoked(principal) }))
	}
}

type connectionKey struct{}

func attachConnection(ctx context.Context, socket net.Conn) context.Context {
	if encrypted, ok := socket.(*tls.Conn); ok {
		socket = encrypted.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, socket)
}

func getConnection(r *http.Request) *connection {
	return r.Context().Value(connectionKey{}).(*connection)
}
