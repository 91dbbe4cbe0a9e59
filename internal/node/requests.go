package node

import (
	"errors"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/replica"
)

// Errors of appends and reads. Unless stated, the attempt that got the error wrote nothing.
var (
	ErrUnknownGroup   = errors.New("group does not exist")
	ErrNotLeader      = replica.ErrNotLeader
	ErrOverloaded     = errors.New("the leader is overloaded")
	ErrDiskFull       = errors.New("the disk of the leader, or of a replica that its majority needs, is full")
	ErrOutcomeUnknown = replica.ErrOutcomeUnknown
	// ErrUnavailable is a retriable read error: leadership could not be confirmed in time, or the offset
	// lies in a gap, or a follower is not in step or cannot validate the offset.
	ErrUnavailable      = errors.New("the replica cannot answer yet")
	ErrOffsetOutOfRange = errors.New("offset is out of range") // only from a confirmed leader
	ErrStaleTerm        = errors.New("the request's leader epoch is older than the group's")
	ErrFutureTerm       = errors.New("the request's leader epoch is newer than the group's")
	// ErrRestart is returned by Node.Err when the data directory was quarantined: close everything and
	// call Open again.
	ErrRestart = errors.New("the node must restart with a new incarnation")
)

// Stream is the node's state for one client connection. The front end allocates it and never reads it.
type Stream struct {
	refusals  refusalTable
	client    leadership.Client
	heldCount int // appends that wait, in any group
}

// AppendRequest appends one batch atomically.
type AppendRequest struct {
	Group ids.Group
	// Batch has passed batch.Validate. The node modifies and keeps it, so its memory must not be reused,
	// and should not be a small part of a large allocation.
	Batch batch.Batch
	// Fingerprint is the result of batch.Validate. Without it, a Kafka retry is compared by its record count.
	Fingerprint batch.Fingerprint
	// Owner identifies the authenticated user (a hash of the name), or is 0. A producer belongs to one owner.
	Owner uint64
	// Producer, if set, replaces the batch's Kafka producer fields for deduplication.
	Producer *replica.NamedProducer
	// RequiredTerm, if not 0, refuses the append with ErrNotLeader in any other term.
	RequiredTerm uint64
	Stream       *Stream // may be nil
	// WaitForAdmission keeps the append queued, in order, until Timeout instead of refusing it with
	// ErrOverloaded. The caller bounds how many bytes it has waiting.
	WaitForAdmission bool
	Timeout          time.Duration
	// Done is called exactly once, on the loop. It must not block.
	Done func(AppendResult)

	node        *Node
	group       *group
	arrivalTime time.Duration
	proposeTime time.Duration
	ticket      leadership.Ticket
	isResend    bool // see replica.Proposal
}

// AppendResult is the outcome of an append. Err may also be one of replica's producer errors.
type AppendResult struct {
	Err         error
	BaseOffset  int64
	LogStart    int64
	IsDuplicate bool // an earlier attempt wrote the batch, at BaseOffset
	// Backoff, with ErrOverloaded, is how long the front end should stop reading the connection. Otherwise the
	// retries of a flood can fill the link that all other traffic needs.
	Backoff time.Duration
}

// Consistency selects which replica may answer a read.
type Consistency uint8

// The consistency levels.
const (
	Linearizable     Consistency = iota // the leader only, after confirming its term with a majority
	LeaderOrFollower                    // as Linearizable on the leader; also a follower that is in step
	Local                               // any replica, up to its applied offset, without confirmation
)

// NoTerm in GroupRead.Term skips the leader epoch check.
const NoTerm = -1

// Position labels a read. On a confirmed leader (IsLeader), the log end is the commit point; elsewhere, the applied point.
type Position struct {
	Term            uint64 `json:"term"`
	IsLeader        bool   `json:"is_leader"`
	AppliedIndex    uint64 `json:"applied_index"`
	LogStart        int64  `json:"log_start"`
	LogEnd          int64  `json:"log_end"`
	CompactionPoint int64  `json:"compaction_point"`
	// HasLeaderRole is the replica's own view, also in a read that confirms nothing.
	HasLeaderRole bool `json:"-"`
}

// GroupRead is one group's part of a read. The node fills in the fields from Err on.
type GroupRead struct {
	Group    ids.Group
	Offset   int64
	MaxBytes int
	Term     int64 // the client's leader epoch, or NoTerm

	Err      error
	Position Position
	// Chunks are shared and immutable; each holds one or more whole batches. The first batch may begin
	// below Offset. NextOffset can pass Offset with no chunk, where compaction removed everything.
	Chunks     [][]byte
	NextOffset int64
}

// ReadMemory is the reservation that covers the records of a read.
type ReadMemory interface {
	// TryGrow reports whether the reservation now has at least size bytes. It runs on the loop and must not block.
	TryGrow(size int) bool
}

// ReadRequest reads several groups. It completes when MinBytes are available, a group has an error, or
// MaxWait has passed. The first batch is returned even if it is above the limits.
type ReadRequest struct {
	Groups      []GroupRead
	Consistency Consistency
	MinBytes    int
	MaxBytes    int
	MaxWait     time.Duration
	// WaitAtCompactedEnd makes a read that has passed only removed records wait on, as one at the log end does.
	// Without it, such a read returns its NextOffset at once.
	WaitAtCompactedEnd bool
	// Memory, if set, must grow before a group is read from segments. If it cannot, the group returns no records.
	// The node sets IsMemoryRefused if the whole read has none for that reason.
	Memory          ReadMemory
	IsMemoryRefused bool
	// Done is called exactly once, on the loop. It must not block.
	Done func()
}

// LookupKind selects what a Lookup finds.
type LookupKind uint8

// The lookup kinds.
const (
	LookupPosition       LookupKind = iota // only Position
	LookupTimestamp                        // the first record at or after Timestamp; Offset is -1 if none
	LookupMaxTimestamp                     // the first record with the largest timestamp; Offset is -1 if none
	LookupTermEnd                          // OffsetForLeaderEpoch for OfTerm
	LookupProducer                         // the last stored append of Producer
	LookupPreviousAppend                   // replica.FindPreviousAppend for Append; it must be Linearizable
)

// Lookup asks about one group without returning records.
type Lookup struct {
	Group       ids.Group
	Kind        LookupKind
	Consistency Consistency
	Term        int64 // the client's leader epoch, or NoTerm
	Timestamp   int64
	OfTerm      uint64
	Producer    string
	GroupCount  int // with Producer, as in replica.NamedProducer
	Append      *replica.NamedProducer
	Owner       uint64
	// Done is called exactly once, on the loop. It must not block.
	Done func(LookupResult)
}

// LookupResult answers a Lookup.
type LookupResult struct {
	Err       error
	Position  Position
	Offset    int64
	Timestamp int64
	// OffsetTerm is the term of Offset. For LookupTermEnd it is the largest term at or below OfTerm.
	OffsetTerm  uint64
	Producer    *replica.NamedProducer // nil if the producer is unknown; Offset is that append's base offset
	IsDuplicate bool                   // Lookup.Append is stored at Offset
}

// GroupView is what a group's leader last announced.
type GroupView = controller.GroupView
