package replica

import (
	"errors"
	"fmt"

	"pacelog/internal/storage/producerstore"
)

// Producer errors. The attempt that got one wrote nothing.
var (
	ErrSequenceGap         = errors.New("an earlier sequence of this producer is missing")
	ErrDuplicate           = errors.New("the batch was written before, at an offset that is no longer recorded")
	ErrFencedEpoch         = errors.New("the producer's epoch is older than the stored one")
	ErrSequenceConflict    = errors.New("the sequence is stored with different content")
	ErrSequenceReused      = errors.New("other records are stored at this sequence; a retry on this connection confirms the new ones")
	ErrSequenceTooOld      = errors.New("the append cannot be compared with its sequence, so an earlier attempt may or may not be stored")
	ErrProducerMemory      = errors.New("the producer tables have no room for a new producer")
	ErrStaleGroupCount     = errors.New("the key was mapped with an outdated group count of the topic")
	ErrProducerOwner       = errors.New("the producer belongs to another user")
	ErrProducerLoading     = producerstore.ErrLoading
	ErrProducerUnavailable = producerstore.ErrIncomplete
)

// ErrPermanentGap is a sequence gap that has outlasted the client's resends.
var ErrPermanentGap = fmt.Errorf("%w, and its client has not sent it again", ErrSequenceGap)

// errMayBeForgotten is the retriable error that precedes ErrProducerForgotten.
var errMayBeForgotten = fmt.Errorf("%w, or the group has dropped its state", ErrSequenceGap)

// The causes of ErrSequenceTooOld, which is the answer to every retry that can be neither acknowledged nor written.
// It is final, and leaves open whether an earlier attempt was stored.
var (
	ErrAppendLost        = fmt.Errorf("%w: a recovery has lost its records", ErrSequenceTooOld)
	ErrBatchRemoved      = fmt.Errorf("%w: retention or compaction has removed the stored records, which may have been the same", ErrSequenceTooOld)
	ErrProducerForgotten = fmt.Errorf("%w: the group has dropped the state of producers of this age; create a new producer", ErrSequenceTooOld)
	ErrAmbiguousRetry    = fmt.Errorf("%w: this user stored an equal append before its revocation; send a new event with a higher epoch or sequence", ErrSequenceTooOld)
)

// Errors of the search for an old retry. Both wrap ErrProducerUnavailable, so clients get the same refusal.
var (
	ErrSearchUnfinished error = searchError("the log search for an old retry timed out; the next retry continues it")
	ErrSearchFailed     error = searchError("the log search for an old retry met a read error or a gap, or timed out in its queue")
)

type searchError string

func (e searchError) Error() string { return string(e) }
func (searchError) Unwrap() error   { return ErrProducerUnavailable }

// MaxProducerNameBytes bounds NamedProducer.Name.
const MaxProducerNameBytes = 128

// NamedProducer identifies an append of a producer whose ID survives its restart. Within an epoch and a
// group, sequences must increase but need not be consecutive. A higher epoch may start at any sequence.
type NamedProducer struct {
	Name     string `json:"name"`
	Epoch    int64  `json:"epoch"`
	Sequence int64  `json:"sequence"`
	// Fingerprint is a hash of the content as the client sent it, without server-assigned timestamps.
	Fingerprint uint64 `json:"fingerprint"`
	// GroupCount is the topic's group count with which the append's key was mapped, or 0. It is not stored.
	GroupCount int `json:"-"`
	// LastMappedGroupCount is the highest group count with which the key maps to the asked group, or 0 if that is
	// unknown. Only ResolvePreviousAppend uses it.
	LastMappedGroupCount int `json:"-"`
	// RecreatedUser is the name of the append's user if an earlier user of that name was revoked. It is not stored.
	RecreatedUser string `json:"-"`
	// BoundGeneration, unless nil, is the catalog generation of the sender, which has relied on a PreviousAppend.
	BoundGeneration *uint64 `json:"-"`
}

// IsAfter reports whether p has a higher epoch or sequence than other, which may be nil.
func (p *NamedProducer) IsAfter(other *NamedProducer) bool {
	return other == nil || p.Epoch > other.Epoch || p.Epoch == other.Epoch && p.Sequence > other.Sequence
}
