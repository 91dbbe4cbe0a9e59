// Package nodeerr holds the errors that several components of a node return.
package nodeerr

import (
	"errors"
	"fmt"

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
	// ErrOutdatedConnection refuses a deletion up to the log end that may be older than another one.
	ErrOutdatedConnection = errors.New("another connection may have deleted records since this one was opened")
	// ErrLostSetting accompanies ErrOutcomeUnknown: the catalog reflects a command without a version, but a group keeps a lost limit.
	ErrLostSetting = errors.New("repeat the change with a version (If-Match) to replace that value")
	// ErrTransactionState refuses a request that the state of its transaction does not allow.
	ErrTransactionState = replica.ErrTransactionState
	// ErrTransactionTimedOut is the fence of a producer that has no successor, and may abort and go on.
	ErrTransactionTimedOut = fmt.Errorf("the transaction has timed out: %w", replica.ErrFencedEpoch)
	// ErrUnknownTransactionalID means that the coordinator has no state for the ID, which may have expired.
	ErrUnknownTransactionalID = errors.New("the transactional ID has no producer; initialize a new one")
	// ErrCoordinatorUnavailable is retriable.
	ErrCoordinatorUnavailable = errors.New("the transaction coordinator has not answered in time")
	// ErrRestart is returned by Node.Err when the data directory was quarantined: close everything and
	// call Open again.
	ErrRestart = errors.New("the node must restart with a new incarnation")
)
