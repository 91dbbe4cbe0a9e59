package segment

import (
	"cmp"
	"math/bits"

	"pacelog/internal/storage/vfs"
)

// Options holds the sizes of newly written data. A zero field selects its default. Stores with different
// options read each other's files and blocks.
type Options struct {
	BlockBytes   int   // raw size of a block, or stored size of a columnar one that holds more; default 128 KiB
	SegmentBytes int64 // file size at which a segment is sealed, unless its index fills first; default 16 MiB
	// AllowsColumnar reports whether every replica can read columnar blocks. Nil means that they cannot.
	AllowsColumnar func() bool
	// AllowsMarker reports whether the store may write its marker file. Nil means that it may not.
	AllowsMarker func() bool
	// OnCodecError, unless nil, is told of a columnar block that failed its verification and was stored with zstd.
	// These functions are called from any goroutine.
	OnCodecError func(error)
	// After a vfs.IsMediaError, Open fails unless these let it do without the small files or one header slot, or
	// without a whole segment.
	SkipsUnreadableManifest, SkipsUnreadableFiles bool
	// ProbePath is a file outside the store, or empty. If no page of the store is readable, it shows whether the disk works.
	ProbePath string
	// IsErrorLasting lets Open use ProbePath for SkipsUnreadableFiles.
	IsErrorLasting bool
	// ReadCache may be nil. Each ReadBatches then reads whole spans.
	ReadCache *ReadCache
	// ParentSyncs may be nil. Each new store then syncs its parent directory.
	ParentSyncs *ParentSyncs
	// GetWALDirectory resolves Locator.GetLogID, from any goroutine. It may be nil for a store without references.
	GetWALDirectory func(logID int64) string
}

func (o Options) applyDefaults() Options {
	o.BlockBytes, o.SegmentBytes = cmp.Or(o.BlockBytes, 128<<10), cmp.Or(o.SegmentBytes, 16<<20)
	return o
}

// isSpanFull bounds both the disk read and the decompression that one lookup costs.
func (o Options) isSpanFull(storedBytes, rawBytes int64) bool {
	return storedBytes >= int64(o.BlockBytes)*3/4 || rawBytes >= int64(o.BlockBytes)*4
}

// isSmall holds only far below the size of a full file, whether its size or its index filled it.
func (o Options) isSmall(file *summary) bool {
	const divisor = 8
	return file.blockBytes < min(o.SegmentBytes, maxSpanCount*int64(o.BlockBytes)*3/4)/divisor &&
		file.rawBytes < maxSpanCount*int64(o.BlockBytes)*4/divisor
}

// getAllocatedBytes returns the size to which a file with writtenBytes is preallocated: the next power of two, and later
// the next multiple of four blocks. Without that, each direct write is an extent of its own, and so a device read.
func (o Options) getAllocatedBytes(writtenBytes int64) int64 {
	step := vfs.AlignUp(min(int64(1)<<bits.Len64(uint64(writtenBytes/2)), 4*int64(o.BlockBytes)))
	return (writtenBytes + step - 1) / step * step
}
