// Package kafka serves the Kafka wire protocol on top of a node.
package kafka

import (
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pacelog/internal/node"
)

// Config describes a Server.
type Config struct {
	Node       *node.Node
	Logger     *slog.Logger
	Registerer prometheus.Registerer // nil keeps the metrics unregistered
	TLS        *tls.Config           // nil serves plaintext
	Limits     Limits
}

// Limits bounds what clients can hold. A zero field selects its default.
type Limits struct {
	MaxConnections   int           // default 100,000
	MaxInflightBytes int64         // default 256 MiB
	IdleTimeout      time.Duration // default 10 minutes
}

// Server serves Kafka clients.
type Server struct{}

// NewServer returns a server that is ready for Serve.
func NewServer(config Config) *Server { panic("unimplemented") }

// Serve accepts connections until Close, which closes listener, and then returns nil.
func (s *Server) Serve(listener net.Listener) error { panic("unimplemented") }

// Close stops reading requests, writes the outstanding responses and closes every connection.
func (s *Server) Close() { panic("unimplemented") }
