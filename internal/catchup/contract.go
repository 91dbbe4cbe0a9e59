// Package catchup fills the gaps of a node's replicas from other nodes, as fast as live traffic allows.
package catchup

import (
	"log/slog"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/loop"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
)

// Source is a live member of a group on another node.
type Source struct {
	Node     ids.Node
	IsLeader bool
}

// Replica is a local replica whose store is open, as the engine sees it on the loop.
type Replica interface {
	// AcquireStore returns the store, which stays open until the matching ReleaseStore.
	AcquireStore() *segment.Store
	ReleaseStore()
	// GetGaps returns the committed ranges that are neither in memory nor written to the store, oldest first.
	GetGaps() []segment.Range
	// GetSources returns the other members that are alive.
	GetSources() []Source
	// GetRedundancy returns how many other live members are known to be complete.
	GetRedundancy() int
	// IsUrgent reports that the replica leads, or that a read waits for a gap.
	IsUrgent() bool
	// RequestFlush asks for the committed batches in memory to be written to the store soon.
	RequestFlush()
}

// Host is the node around the engine.
type Host interface {
	// GetReplica returns nil if the node has no open store for group.
	GetReplica(group ids.Group) Replica
	// SendCatchUp delivers the concatenation of parts to the peer's Engine.HandleMessage, or loses it.
	SendCatchUp(peer ids.Node, lane transport.Lane, parts ...[]byte) bool
	// HasDiskSpace reports whether backfill may write.
	HasDiskSpace() bool
}

// Options selects the designs that the defaults are measured against. Only the lab sets them.
type Options struct{}

// Progress describes the backfill of one replica.
type Progress struct {
	Source           ids.Node `json:"source"` // ids.NoNode while queued
	Form             string   `json:"form"`   // "entries" or "snapshot"
	Decision         string   `json:"decision"`
	RemainingBytes   int64    `json:"remaining_bytes"`
	BytesPerSecond   float64  `json:"bytes_per_second"`
	EstimatedSeconds float64  `json:"estimated_seconds"`
}

// Status describes the backfill of the whole node.
type Status struct {
	GroupCount        int     `json:"group_count"`
	RemainingBytes    int64   `json:"remaining_bytes"`
	BytesPerSecond    float64 `json:"bytes_per_second"`
	EstimatedSeconds  float64 `json:"estimated_seconds"`
	InflightBytes     int64   `json:"inflight_bytes"`
	PeakInflightBytes int64   `json:"peak_inflight_bytes"`
	ReceivedBytes     int64   `json:"received_bytes"`
	SnapshotBytes     int64   `json:"snapshot_bytes"` // the part of ReceivedBytes that was compacted
	SentBytes         int64   `json:"sent_bytes"`
	SourceChangeCount int64   `json:"source_change_count"`
}

// Engine is both ends of backfill on one node. It belongs to the loop.
type Engine struct{}

// NewEngine returns an idle engine.
func NewEngine(eventLoop loop.Loop, host Host, disk *iosched.Scheduler, logger *slog.Logger, options Options) *Engine {
	panic("unimplemented")
}

// SetLimits applies the cluster settings.
func (e *Engine) SetLimits(maxInflightBytes int64, latencyTarget time.Duration) {
	panic("unimplemented")
}

// AddGroup makes the engine backfill group until it has no gap or no replica. It is cheap to repeat.
func (e *Engine) AddGroup(group ids.Group) { panic("unimplemented") }

// HandleMessage processes what a peer's engine sent. payload may be kept.
func (e *Engine) HandleMessage(peer ids.Node, payload []byte) { panic("unimplemented") }

// HandlePeerDown abandons the requests to and from a peer that stopped answering or restarted.
func (e *Engine) HandlePeerDown(peer ids.Node) { panic("unimplemented") }

// ObserveRoundTrip reports a round trip on the live lane, without time spent on either disk. Samples
// arrive about every 25 ms per peer while replication traffic flows.
func (e *Engine) ObserveRoundTrip(peer ids.Node, roundTrip time.Duration) { panic("unimplemented") }

// Tick is called every 25 ms.
func (e *Engine) Tick() { panic("unimplemented") }

// GetProgress returns nil if group is not being backfilled.
func (e *Engine) GetProgress(group ids.Group) *Progress { panic("unimplemented") }

// GetStatus returns the current figures.
func (e *Engine) GetStatus() Status { panic("unimplemented") }
