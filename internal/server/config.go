package server

import (
	"context"
	"log/slog"
	"net"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/storage/vfs"
)

// DefaultMemoryLimitBytes suits a server with 170 replicas that leads 5,000 appends/s.
const DefaultMemoryLimitBytes = 512 << 20

// Config is what an operator sets. An empty advertised address means the bound address.
type Config struct {
	NodeID                 ids.Node
	Rack                   string
	DataDirectory          string
	Seeds                  []string
	KafkaAddress           string
	PeerAddress            string
	HTTPAddress            string
	AdvertisedKafkaAddress string
	AdvertisedPeerAddress  string
	AdvertisedHTTPAddress  string
	// IsInsecure permits listeners beyond loopback without TLS and authentication.
	IsInsecure bool
	// MemoryLimitBytes is the budget of the whole process; 0 means DefaultMemoryLimitBytes.
	MemoryLimitBytes int64
}

// Dependencies is what the lab replaces. The zero value selects the operating system and the default
// designs.
type Dependencies struct {
	FS vfs.FS
	// Listen binds the Kafka, peer and HTTP addresses.
	Listen func(address string) (net.Listener, error)
	// Dial connects to a peer.
	Dial        func(ctx context.Context, address string) (net.Conn, error)
	Experiments node.Experiments
	Logger      *slog.Logger
}
