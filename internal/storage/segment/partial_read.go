package segment

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/storage/vfs"
)

// blockCursor reads a file one block at a time. Copies may share its buffers, which are never modified.
type blockCursor struct {
	scanner    blockScanner // at the block that starts at nextOffset
	nextOffset int64
	// block is empty, or the part of the previous block that is still needed. That was stored at blockPosition, and
	// started at blockOffset.
	block                      Block
	blockPosition, blockOffset int64
}

// dropBuffers returns a cursor that will read the buffered bytes of c again.
func (c *blockCursor) dropBuffers() blockCursor {
	if c.block.isEmpty() {
		return blockCursor{scanner: blockScanner{position: c.scanner.position}, nextOffset: c.nextOffset}
	}
	return blockCursor{scanner: blockScanner{position: c.blockPosition}, nextOffset: c.blockOffset}
}

// shrinkBuffers keeps only what a read from offset needs, in allocations of that size.
func (c *blockCursor) shrinkBuffers(offset int64) (err error) {
	c.scanner.remaining = append([]byte(nil), c.scanner.remaining...)
	switch {
	case offset >= c.block.End:
		c.block = Block{}
	case offset > c.block.Start && c.block.getCodec() == codecRaw:
		c.block, err = c.block.trim(Range{offset, c.block.End})
	default:
		c.block.Encoded = slices.Clone(c.block.Encoded)
	}
	return err
}

// partialRead serves a reader that starts inside a span, or takes less than one.
type partialRead struct {
	blockCursor
	store *Store
	view  *view
	usage *vfs.Usage
}

// readPartialSpan is ReadStored up to the end of the first span. It returns nil if the whole span is to be read.
func (s *Store) readPartialSpan(requested Range, maxBytes int, usage *vfs.Usage) (_ *StoredRead, err error) {
	views := s.listViews(requested, 1)
	if s.options.ReadCache == nil || len(views) == 0 || views[0].Start != requested.Start {
		return nil, nil
	}
	v := &views[0]
	if err = s.loadIndex(v, usage); err != nil {
		return nil, err
	}
	cursor, isCached := s.options.ReadCache.takeCursor(cursorKey{v.file, v.Start})
	index := v.layout.findSpan(v.Start)
	spanRange := v.layout.getSpanRange(index)
	if v.Start == spanRange.Start && v.layout.spans[index].rawBytes <= int64(maxBytes) {
		return nil, nil
	}
	read := &partialRead{blockCursor: cursor, store: s, view: v, usage: usage}
	stored := &StoredRead{requested: requested, maxBytes: maxBytes, partial: read}
	v.setMinOffset(&read.block) // the extent of a cached block may have changed
	if !isCached {
		err = read.startSpan(index)
	}
	if err == nil {
		err = read.readBlocks(stored, spanRange.End)
	}
	if err != nil {
		if err = ignoreDamage(err); err != nil {
			s.noteFailedRead(Range{spanRange.Start, spanRange.End + 1}, err) // a read includes the next block's header
		}
		return nil, err
	}
	return stored, nil
}

// ignoreDamage leaves a damaged or missing file to a read of the whole span, which drops the range.
func ignoreDamage(err error) error {
	if errors.Is(err, vfs.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// startSpan buffers about the part of the span at index that precedes the view, in one read.
func (r *partialRead) startSpan(index int) error {
	layout := r.view.layout
	spanRange, position := layout.getSpanRange(index), layout.getSpanPosition(index)
	r.scanner.position, r.nextOffset = position, spanRange.Start
	return r.fillBuffer(spanRange.prorate(layout.spans[index].endPosition-position, Range{0, r.view.Start}))
}

// readBlocks does not start a block that does not fit, unless stored has no data yet.
func (r *partialRead) readBlocks(stored *StoredRead, spanEnd int64) error {
	for served := (Range{r.view.Start, min(r.view.End, spanEnd)}); !served.isEmpty(); {
		if r.block.End > served.Start {
			part := served.intersect(r.block.Range)
			stored.addRun([]Block{r.block}, part)
			served.Start = part.End
			continue
		}
		if stored.rawBytes >= stored.maxBytes && stored.rawBytes > 0 {
			return nil
		}
		storedBytes, rawBytes, err := r.peekBlockSizes()
		if err != nil || stored.rawBytes > 0 && stored.rawBytes+rawBytes > stored.maxBytes {
			return err
		}
		if err = r.readBlock(storedBytes, spanEnd); err != nil {
			return err
		}
	}
	return nil
}

// finishRead appends part of the current block, and leaves the cursor in the cache for the reader's next call.
func (r *partialRead) finishRead(data []byte, part Range, maxBytes int) (_ []byte, nextOffset int64, err error) {
	if data, nextOffset, err = r.appendPart(data, part, maxBytes); err == nil {
		err = r.saveCursor(nextOffset)
	}
	return data, nextOffset, err
}

// saveCursor ends the read, which a later one may continue at nextOffset.
func (r *partialRead) saveCursor(nextOffset int64) error {
	err := r.shrinkBuffers(nextOffset)
	if err == nil && nextOffset < r.view.layout.End {
		r.store.options.ReadCache.putCursor(cursorKey{r.view.file, nextOffset}, r.blockCursor)
	}
	return err
}

// appendPart is appendServedBatches for the current block. It keeps a columnar block decoded, because the reader
// may need many calls to consume one.
func (r *partialRead) appendPart(data []byte, part Range, maxBytes int) (_ []byte, nextOffset int64, err error) {
	if r.block.decoded == nil && r.block.getCodec() == codecColumnar && len(data)+r.block.RawBytes > maxBytes {
		if r.block.decoded, err = r.block.AppendBatches(nil); err != nil {
			return nil, 0, err
		}
	}
	needed := r.block
	if needed.decoded != nil {
		remaining, size := selectBatches(needed.decoded, part), 0
		for contained := range batch.Split(remaining) {
			if len(data)+size > 0 && len(data)+size+len(contained) > maxBytes {
				part.End = contained.GetBaseOffset()
				break
			}
			size += len(contained)
		}
		needed.Range, needed.decoded, needed.RawBytes = part, remaining[:size], size
	}
	return appendServedBatches(data, []Block{needed}, part, maxBytes)
}

// peekBlockSizes skips padding, and returns the sizes in the next header, which is not yet verified.
func (r *partialRead) peekBlockSizes() (storedBytes, rawBytes int, err error) {
	if err = r.fillBuffer(blockHeaderBytes); err == nil {
		r.scanner.skipPadding()
		err = r.fillBuffer(blockHeaderBytes)
	}
	if err != nil || len(r.scanner.remaining) < blockHeaderBytes {
		return 0, 0, err
	}
	payloadBytes := int(binary.LittleEndian.Uint32(r.scanner.remaining[2:]))
	return blockHeaderBytes + payloadBytes + checksumBytes, int(binary.LittleEndian.Uint32(r.scanner.remaining[6:])), nil
}

func (r *partialRead) readBlock(storedBytes int, spanEnd int64) error {
	if err := r.fillBuffer(int64(storedBytes) + blockHeaderBytes); err != nil {
		return err
	}
	r.blockPosition, r.blockOffset = r.scanner.position, r.nextOffset
	blocks, err := r.scanner.scanRange(Range{r.nextOffset, spanEnd}, r.nextOffset+1)
	if err == nil && blocks[0].End > r.view.Start {
		err = r.store.resolveBlock(&blocks[0], r.usage)
	}
	if err == nil {
		r.block, r.nextOffset = blocks[0], blocks[0].End
		r.view.setMinOffset(&r.block)
	}
	return err
}

// fillBuffer buffers whole pages until it has byteCount bytes, or the file's blocks end.
func (r *partialRead) fillBuffer(byteCount int64) error {
	start := r.scanner.position + int64(len(r.scanner.remaining))
	end := min(vfs.AlignUp(r.scanner.position+byteCount), r.view.layout.endPosition)
	if end <= start {
		return nil
	}
	return r.store.useSegment(r.view.file.id, r.usage, func(file dataFile) error {
		extended, err := file.readAfter(r.scanner.remaining, start, end)
		if err == nil {
			r.scanner.remaining = extended
		}
		return err
	})
}
