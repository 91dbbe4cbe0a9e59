// Package node runs all groups of one server on one event loop, and wires consensus, storage, catch-up,
// leadership and the control plane together.
package node

import (
	"log/slog"
	"math/rand/v2"

	"pacelog/internal/catchup"
	"pacelog/internal/ids"
	"pacelog/internal/loop"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
)

// Config describes a node. Addresses are the advertised ones.
type Config struct {
	ID               ids.Node
	Rack             string
	DataDirectory    string // must exist; the caller holds its lock
	Seeds            []string
	PeerAddress      string
	KafkaAddress     string
	HTTPAddress      string
	MemoryLimitBytes int64 // scales every byte bound of the node
	Version          string
	Experiments      Experiments
}

// Experiments selects the designs that the defaults are measured against. Only the lab sets them.
type Experiments struct {
	CatchUp catchup.Options `json:"catch_up"`
	// DisableCompression stores raw blocks. It saves the CPU of compression and multiplies disk and
	// catch-up bytes by the compression ratio; see journal/block-compression.md.
	DisableCompression bool `json:"disable_compression"`
}

// Environment is everything outside the node that it can observe or affect.
type Environment struct {
	Loop    loop.Loop
	FS      vfs.FS
	Network transport.Network
	Random  *rand.Rand
	Logger  *slog.Logger
}
