package batch

import (
	"errors"
	"iter"
)

// MaxBytes is the largest batch that is accepted, as encoded. MaxDecompressedBytes bounds its records.
const (
	MaxBytes             = 4 << 20
	MaxDecompressedBytes = 32 << 20
)

// Validation errors. Each is wrapped with the offending value.
var (
	ErrCorrupt       = errors.New("corrupt record batch")
	ErrInvalidRecord = errors.New("invalid record")
	ErrTooLarge      = errors.New("record batch too large")
	ErrUnsupported   = errors.New("unsupported record batch") // old magic, transactional or control
)

// Header is a record header.
type Header struct {
	Key   string
	Value []byte
}

// Record is one record. A nil Key or Value is null; a null Value is a tombstone.
type Record struct {
	Offset    int64
	Timestamp int64
	Key       []byte
	Value     []byte
	Headers   []Header
}

// Validate checks that data is exactly one well-formed batch from a client, in any codec.
func Validate(data []byte, requireKeys bool) (Batch, error) { panic("unimplemented") }

// Build encodes records, uncompressed and with no producer ID. Record.Offset is ignored.
func Build(records []Record) Batch { panic("unimplemented") }

// BuildEmpty returns a batch without records that covers [baseOffset, nextOffset), or as much of it as
// one batch can. It moves a consumer past offsets that compaction removed.
func BuildEmpty(baseOffset, nextOffset int64, leaderEpoch int32) Batch { panic("unimplemented") }

// Split iterates over concatenated batches that were validated before they were stored.
func Split(data []byte) iter.Seq[Batch] { panic("unimplemented") }

// VisitRecords calls visit for each record until it returns false. The record's slices are valid
// during the call only.
func (b Batch) VisitRecords(visit func(*Record) bool) error { panic("unimplemented") }
