package node

import (
	"pacelog/internal/node/access"
	"pacelog/internal/node/appends"
	"pacelog/internal/node/group"
	"pacelog/internal/node/metadata"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/process"
	"pacelog/internal/node/producers"
	"pacelog/internal/node/reads"
	"pacelog/internal/node/recovery"
	"pacelog/internal/node/rpc"
	"pacelog/internal/node/snapshots"
	"pacelog/internal/node/stats"
	"pacelog/internal/node/status"
)

// The types of the node's API. Each is documented in the package that owns it.
//
//nolint:revive // a comment for each alias would repeat that of its type
type (
	CatalogStatus     = metadata.CatalogStatus
	Counters          = stats.Counters
	Traffic           = stats.Traffic
	Config            = process.Config
	Experiments       = process.Experiments
	Mount             = process.Mount
	PeerAddresses     = peers.Addresses
	CallResult        = rpc.Result
	CallHandler       = rpc.Handler
	Position          = group.Position
	Donor             = producers.Donor
	Consistency       = access.Consistency
	Stream            = appends.Stream
	AppendRequest     = appends.Request
	AppendResult      = appends.Result
	GroupRead         = reads.GroupRead
	ReadMemory        = reads.ReadMemory
	ReadRequest       = reads.Request
	ReadWatch         = reads.Watch
	Lookup            = reads.Lookup
	LookupResult      = reads.LookupResult
	TopicConfirmation = metadata.TopicConfirmation
	LeaderChange      = status.LeaderChange
	MemberReport      = status.MemberReport
	ReplicaReport     = status.ReplicaReport
	Report            = status.Report
	RecoveryRequest   = recovery.Request
	CopyReport        = recovery.CopyReport
	GroupCopies       = recovery.GroupCopies
	Fill              = recovery.Fill
	Snapshot          = snapshots.Snapshot
	ExportedSettings  = group.ExportedSettings
	SnapshotBlocks    = snapshots.SnapshotBlocks
	RestoredReplica   = snapshots.RestoredReplica
)

// The constants of the node's API.
const (
	Linearizable          = access.Linearizable
	LeaderOrFollower      = access.LeaderOrFollower
	Local                 = access.Local
	NoTerm                = access.NoTerm
	MaxLoginLeaseDelay    = metadata.MaxLoginLeaseDelay
	CauseSequenceGap      = appends.CauseSequenceGap
	LookupPosition        = reads.LookupPosition
	LookupTimestamp       = reads.LookupTimestamp
	LookupMaxTimestamp    = reads.LookupMaxTimestamp
	LookupTermEnd         = reads.LookupTermEnd
	LookupProducer        = reads.LookupProducer
	LookupActiveProducers = reads.LookupActiveProducers
	LookupPreviousAppend  = reads.LookupPreviousAppend
)

// The errors and variables of the node's API.
var (
	ErrUnknownGroup           = nodeerr.ErrUnknownGroup
	ErrNotLeader              = nodeerr.ErrNotLeader
	ErrOverloaded             = nodeerr.ErrOverloaded
	ErrDiskFull               = nodeerr.ErrDiskFull
	ErrOutcomeUnknown         = nodeerr.ErrOutcomeUnknown
	ErrUnavailable            = nodeerr.ErrUnavailable
	ErrOffsetOutOfRange       = nodeerr.ErrOffsetOutOfRange
	ErrStaleTerm              = nodeerr.ErrStaleTerm
	ErrFutureTerm             = nodeerr.ErrFutureTerm
	ErrOutdatedConnection     = nodeerr.ErrOutdatedConnection
	ErrLostSetting            = nodeerr.ErrLostSetting
	ErrRestart                = nodeerr.ErrRestart
	ErrTransactionState       = nodeerr.ErrTransactionState
	ErrTransactionTimedOut    = nodeerr.ErrTransactionTimedOut
	ErrUnknownTransactionalID = nodeerr.ErrUnknownTransactionalID
	ErrCoordinatorUnavailable = nodeerr.ErrCoordinatorUnavailable
	LatencyBounds             = stats.LatencyBounds
)

// ListAppendFailureCauses returns every value of appendhealth.Failure.Cause.
func ListAppendFailureCauses() []string { return appends.ListAppendFailureCauses() }

// The modes of a ReadWatch.
const (
	RenewWatch   = reads.RenewWatch
	ConfirmWatch = reads.ConfirmWatch
	KeepWatch    = reads.KeepWatch
)
