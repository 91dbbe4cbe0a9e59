package catchup

import (
	"math"

	"pacelog/internal/ids"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
)

// Source is a live member of a group on another node.
type Source struct {
	Node ids.Node
	// ReplicaID names the member. Its node may still hold a removed replica, with keys whose tombstones are purged.
	ReplicaID uint64
	IsLeader  bool
}

// isSenderOf reports whether o comes from this member.
func (s Source) isSenderOf(o offer) bool { return s.Node == o.Node && s.ReplicaID == o.ReplicaID }

// Replica is a local replica whose store is open, as the engine sees it on the loop.
type Replica interface {
	// AcquireStore returns the store, which stays open until the matching ReleaseStore.
	AcquireStore() *segment.Store
	ReleaseStore()
	// GetScheduler returns the scheduler of the disk that the store's jobs of class use.
	GetScheduler(class iosched.Class) *iosched.Scheduler
	// GetGaps returns the committed ranges that are neither in memory nor written to the store, oldest first.
	GetGaps() []segment.Range
	// CanServeAs reports whether this is the replica that a receiver addresses.
	CanServeAs(replicaID uint64) bool
	// GetSources returns the other members that are alive.
	GetSources() []Source
	// GetRedundancy returns how many other live members are known to be complete.
	GetRedundancy() int
	// IsUrgent reports that the replica leads, or that a read waits for a gap.
	IsUrgent() bool
	// VisitRetained visits consecutive committed batches in memory, from the one that contains offset, until visit returns false.
	VisitRetained(offset int64, visit func(*segment.Batch) bool)
	// FlushBatches asks for the committed batches in memory to be written to the store soon.
	FlushBatches()
	// SyncStore makes durable what has been written to the store, and then calls done.
	SyncStore(done func(error))
}

// Host is the node around the engine.
type Host interface {
	// GetReplica returns nil if the node has no open store for group.
	GetReplica(group ids.Group) Replica
	// SendCatchUp delivers the concatenation of parts to the peer's Engine.HandleMessage, or loses it.
	SendCatchUp(peer ids.Node, lane transport.Lane, parts ...[]byte) bool
	// HasDiskSpace reports whether backfill may write entries, or snapshot records, of group.
	HasDiskSpace(group ids.Group, isSnapshot bool) bool
}

// Options selects the designs that the defaults are measured against. Only the lab sets them.
type Options struct {
	// DisablePacing keeps the hard cap in flight and starts backfill I/O at once. It gains a few percent
	// of catch-up time and is off because it breaks the latency target. Turn it on only to measure the
	// pacer; see journal/catch-up-pacing.md.
	DisablePacing bool `json:"disable_pacing"`
	// FixedBytesPerSecond, if positive, replaces the feedback by this rate per receiver. It gains a
	// predictable load and is off because the right value changes with the hardware and the live
	// traffic. Tests use it to prolong a transfer; see journal/catch-up-pacing.md.
	FixedBytesPerSecond int64 `json:"fixed_bytes_per_second"`
}

// getFixedWindowBytes returns 0 if the window follows the feedback. A fixed rate gets a window of 20 ms.
func (o Options) getFixedWindowBytes() int64 {
	switch {
	case o.DisablePacing:
		return math.MaxInt64
	case o.FixedBytesPerSecond > 0:
		return max(o.FixedBytesPerSecond/50, initialWindowBytes)
	default:
		return 0
	}
}
