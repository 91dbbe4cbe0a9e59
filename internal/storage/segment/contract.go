// Package segment stores the committed record batches of one group, addressed by offset. A store may
// hold any set of offset ranges: what it lacks between the log start and the log end is a gap.
//
// Methods that return vfs.Usage block on the disk and do a small, bounded amount of I/O (about 256 KiB
// unless the arguments ask for more). All methods are safe for concurrent use, start no goroutine, read
// no clock and do not depend on map order. Methods without vfs.Usage never wait for the disk.
package segment

import (
	"errors"

	"pacelog/internal/batch"
	"pacelog/internal/storage/vfs"
)

// ErrNotHeld reports a read that starts at an offset which the store does not hold.
var ErrNotHeld = errors.New("offset is not held")

// Range is the offsets [Start, End). Apart from a log start, its bounds are batch boundaries.
type Range struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// Batch is a committed batch on its way from memory to a block.
type Batch struct {
	Data         batch.Batch
	AppendTime   int64  // the leader's clock, in Unix milliseconds
	DigestBefore uint64 // the log's running digest before Data; see batch.ExtendDigest
}

// Block is a checksummed, usually compressed run of batches, in the form that is both stored and sent.
// It accounts for every offset of its Range; a compacted block may hold no batch.
type Block struct {
	Range
	CompactionPoint int64 // 0, or the offset below which later records may have replaced this block's
	RawBytes        int
	Encoded         []byte // self-describing
}

// EncodeBlocks packs batches, given in offset order, starting a new block at each discontinuity.
func EncodeBlocks(batches []Batch, compress bool) []Block { panic("unimplemented") }

// EncodeEmptyBlock returns a block that declares the records of lost as gone for good.
func EncodeEmptyBlock(lost Range) Block { panic("unimplemented") }

// DecodeBlocks splits concatenated Block.Encoded values and verifies their checksums, without
// decompressing. The blocks alias encoded.
func DecodeBlocks(encoded []byte) ([]Block, error) { panic("unimplemented") }

// Coverage is an immutable description of what a store holds. Ranges are sorted and merged.
type Coverage struct {
	Written          []Range // readable now
	Durable          []Range // the part of Written that survives a power loss
	StoredBytes      int64
	RawBytes         int64 // uncompressed size of the batches held
	UncompactedBytes int64 // the part of RawBytes that no compaction has processed
	CompactedThrough int64 // below this offset, all content is durably compacted to at least this point
	PurgedThrough    int64
	DamageCount      int64 // ranges dropped since Open because they failed verification
}

// GetReadableEnd returns the offset up to which reads are correct, when the replica holds everything
// below heldEnd: compacted content is readable only once everything through its compaction point is held.
func (c *Coverage) GetReadableEnd(heldEnd int64) int64 { panic("unimplemented") }

// Estimate describes the contiguous part of a range that a store could send, from its start.
type Estimate struct {
	End          int64 // equals the range's start if nothing is held there
	StoredBytes  int64
	RawBytes     int64
	CompactedEnd int64 // offsets below it would be sent as snapshot records
}

// Store is the segment files of one group. Damage found by any method drops the damaged range from the
// coverage, which makes it a gap, and returns vfs.ErrDamaged.
type Store struct{}

// Open loads or creates the store in directory, reading a bounded amount however much is retained.
func Open(fs vfs.FS, directory string) (*Store, vfs.Usage, error) { panic("unimplemented") }

// GetCoverage is one atomic load. The pointer changes whenever the coverage does.
func (s *Store) GetCoverage() *Coverage { panic("unimplemented") }

// Write stores the parts of blocks that the store does not hold yet, without syncing. Live flushes and
// backfills of several gaps interleave.
func (s *Store) Write(blocks []Block) (vfs.Usage, error) { panic("unimplemented") }

// Sync makes everything written before the call durable. After an error, those ranges leave the coverage.
func (s *Store) Sync() (vfs.Usage, error) { panic("unimplemented") }

// EstimateRange reads nothing from disk.
func (s *Store) EstimateRange(requested Range) Estimate { panic("unimplemented") }

// ReadBlocks returns contiguous blocks from exactly requested.Start to at most requested.End: at least
// one, and about maxBytes of Encoded.
func (s *Store) ReadBlocks(requested Range, maxBytes int) ([]Block, vfs.Usage, error) {
	panic("unimplemented")
}

// ReadBatches returns concatenated batches, from the one that covers or follows requested.Start, and the
// offset at which to continue, which is above requested.Start. It returns at most maxBytes, but never
// less than one batch unless compaction removed all of [requested.Start, nextOffset).
func (s *Store) ReadBatches(requested Range, maxBytes int) (data []byte, nextOffset int64, usage vfs.Usage, err error) {
	panic("unimplemented")
}

// FindTimestamp returns the first record within the range whose timestamp is at least timestamp, or
// offset -1.
func (s *Store) FindTimestamp(within Range, timestamp int64) (offset, recordTimestamp int64, usage vfs.Usage, err error) {
	panic("unimplemented")
}

// GetMaxTimestamp returns the largest record timestamp held at or after startOffset, or -1.
func (s *Store) GetMaxTimestamp(startOffset int64) (int64, vfs.Usage, error) { panic("unimplemented") }

// FindOffsetBySize returns the highest block boundary that has at least rawBytes after it, or 0.
func (s *Store) FindOffsetBySize(rawBytes int64) (int64, vfs.Usage, error) { panic("unimplemented") }

// FindOffsetByAge returns the highest block boundary below which everything was appended before
// appendTime, or 0.
func (s *Store) FindOffsetByAge(appendTime int64) (int64, vfs.Usage, error) { panic("unimplemented") }

// EstimateAppendTime returns about when offset was appended, in Unix milliseconds, or 0 if it is not held.
func (s *Store) EstimateAppendTime(offset int64) int64 { panic("unimplemented") }

// DeleteStep deletes at most one segment that lies wholly below logStart.
func (s *Store) DeleteStep(logStart int64) (isDone bool, usage vfs.Usage, err error) {
	panic("unimplemented")
}

// ScrubStep verifies the next chunk of stored data, indexes included, and reports the end of a full pass.
func (s *Store) ScrubStep() (isPassDone bool, usage vfs.Usage, err error) { panic("unimplemented") }

// Close releases the files. No other call may be running.
func (s *Store) Close() error { panic("unimplemented") }
