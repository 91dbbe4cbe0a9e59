package reads

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

// GroupRead is one group's part of a read. The node fills in the fields from Err on.
type GroupRead struct {
	Group    ids.Group
	Offset   int64
	MaxBytes int
	Term     int64 // the client's leader epoch, or NoTerm
	// ShouldWatch registers Request.Watch with the group if the read finds nothing, which sets IsWatched.
	ShouldWatch bool

	Err       error
	IsWatched bool
	Position  group.Position
	// Chunks are shared and immutable; each holds one or more whole batches. The first batch may begin
	// below Offset. NextOffset can pass Offset with no chunk, where compaction removed everything.
	Chunks     [][]byte
	NextOffset int64
	// LastTerm is the term of the offset before NextOffset, or 0. Only a successful read without a chunk has it.
	LastTerm uint64
	// PurgePoint and LostOffsetCount, which counts what recoveries have given up, are as of the end of a successful read.
	PurgePoint, LostOffsetCount int64
	// LaggingNodes are the followers that would refuse the read. Only a leader lists them, for LeaderOrFollower.
	LaggingNodes []ids.Node
}

// ReadMemory is the reservation that covers the records of a read.
type ReadMemory interface {
	// TryGrow reports whether the reservation now has at least size bytes. It runs on the loop and must not block.
	TryGrow(size int) bool
}

// Request reads several groups. It completes when MinBytes are available, a group has an error, or
// MaxWait has passed. The first batch is returned even if it is above the limits.
type Request struct {
	Groups      []GroupRead
	Consistency access.Consistency
	MinBytes    int
	MaxBytes    int
	MaxWait     time.Duration
	// IsCommittedOnly ends the read at Position.StableEnd, and omits the batches of aborted transactions as compaction
	// would. Markers remain.
	IsCommittedOnly bool
	// ShouldEndWait, if set, is polled on the loop every waitCheckInterval, and ends the wait as MaxWait does.
	ShouldEndWait func() bool
	// WaitAtCompactedEnd makes a read that has passed only removed records wait on, as one at the log end does.
	// Without it, such a read returns its NextOffset at once.
	WaitAtCompactedEnd bool
	// CompactedEndExtension is added to MaxWait for such a read.
	CompactedEndExtension time.Duration
	// Memory, if set, must grow before a group is read from segments. If it cannot, the group returns no records.
	// The node sets IsMemoryRefused if the whole read has none for that reason.
	Memory          ReadMemory
	IsMemoryRefused bool
	// Watch, if set, ends the wait as MaxWait does while it has changes.
	Watch     *Watch
	WatchMode WatchMode
	// The node sets these for ConfirmWatch. If the first is true, no group that Watch has yet to report had gained an offset when
	// the read started. The second says whether a report preceded that start.
	IsWatchConfirmed, HasEarlierChanges bool
	// Done is called exactly once, on the loop. It must not block.
	Done func()

	// searchEnd, unless 0, is the offset from which a search needs nothing. A read of segments ends there, even inside a batch.
	searchEnd int64
	// passesGaps lets a follower serve offsets beyond its first gap, for a read that its leader has confirmed.
	passesGaps bool
}

// LookupKind selects what a Lookup finds.
type LookupKind uint8

// The lookup kinds.
const (
	LookupPosition        LookupKind = iota // only Position
	LookupTimestamp                         // the first record at or after Timestamp; Offset is -1 if none
	LookupMaxTimestamp                      // the first record with the largest timestamp; Offset is -1 if none
	LookupTermEnd                           // OffsetForLeaderEpoch for OfTerm
	LookupProducer                          // the last stored append of Producer
	LookupPreviousAppend                    // replica.ResolvePreviousAppend for Append; it must be Linearizable
	LookupActiveProducers                   // the Kafka producers in memory
)

// Lookup asks about one group without returning records.
type Lookup struct {
	Group       ids.Group
	Kind        LookupKind
	Consistency access.Consistency
	Term        int64 // the client's leader epoch, or NoTerm
	Timestamp   int64
	OfTerm      uint64
	Producer    string
	GroupCount  int                    // with Producer, as in replica.NamedProducer
	Append      *replica.NamedProducer // LookupProducer returns it instead of the last append, if it is stored
	Owner       uint64
	// Done is called exactly once, on the loop. It must not block.
	Done func(LookupResult)

	// searchRange, unless nil, replaces the whole log in a timestamp search. The search lowers its End to the first
	// offset that the replica lacks.
	searchRange *segment.Range
}

// LookupResult answers a Lookup.
type LookupResult struct {
	Err       error
	Position  group.Position
	Offset    int64
	Timestamp int64
	// OffsetTerm is the term of Offset. For LookupTermEnd it is the largest term at or below OfTerm.
	OffsetTerm      uint64
	Producer        *replica.NamedProducer // nil if the producer is unknown; Offset is that append's base offset
	IsDuplicate     bool                   // Lookup.Append is stored at Offset
	ActiveProducers []replica.ActiveProducer
}
