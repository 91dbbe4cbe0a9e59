package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"pacelog/internal/storage/vfs"
)

// dataFile is an open segment file that charges its I/O to usage. Files are open only for the length of
// one operation, so a store holds no descriptor between calls.
type dataFile struct {
	file  vfs.File
	usage *vfs.Usage
}

// useFile runs operation on the file at path.
func useFile(fs vfs.FS, path string, mode vfs.Mode, usage *vfs.Usage, operation func(dataFile) error) error {
	file, err := fs.Open(path, mode)
	if err == nil {
		err = errors.Join(operation(dataFile{file, usage}), file.Close())
	}
	if err != nil {
		return fmt.Errorf("segment file %s: %w", path, err)
	}
	return nil
}

// read returns the bytes at positions [start, end), or fewer if the file ends earlier.
func (f dataFile) read(start, end int64) ([]byte, error) { return f.readAfter(nil, start, end) }

// readAfter returns a copy of prefix, followed by the result of read, in a new allocation.
func (f dataFile) readAfter(prefix []byte, start, end int64) ([]byte, error) {
	alignedStart, prefixBytes := start&^(vfs.Alignment-1), int64(vfs.AlignUp(len(prefix)))
	buffer := vfs.NewUninitializedBuffer(int(prefixBytes + end - alignedStart))
	size, err := f.file.ReadAt(buffer[prefixBytes:], alignedStart)
	f.usage.Add(vfs.Usage{ReadBytes: int64(size), RequestCount: 1})
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	last := prefixBytes + min(int64(size), end-alignedStart)
	result := buffer[min(last, prefixBytes+start-alignedStart)-int64(len(prefix)) : last : last]
	copy(result, prefix)
	return result, nil
}

func (f dataFile) write(buffer []byte, position int64) error {
	f.usage.Add(vfs.Usage{WrittenBytes: int64(len(buffer)), RequestCount: 1})
	_, err := f.file.WriteAt(buffer, position)
	return err
}

func (f dataFile) sync() error {
	f.usage.SyncCount++
	return f.file.Sync()
}

// writeHeader writes h to count slots from firstSlot.
func (f dataFile) writeHeader(h header, firstSlot, count int) error {
	buffer := acquireBuffer(dataPosition)
	defer buffer.release()
	for slot := range count {
		h.encode(buffer.bytes[slot*vfs.Alignment:][:vfs.Alignment])
	}
	return f.write(buffer.bytes[:count*vfs.Alignment], int64(firstSlot)*vfs.Alignment)
}

// readHeaders returns each slot's header, or nil for a slot that is invalid in each of maxReadCount reads.
func (f dataFile) readHeaders(maxReadCount int) (headers [slotCount]*header, err error) {
	for readCount := 0; readCount < maxReadCount && slices.Contains(headers[:], nil); readCount++ {
		data, err := f.read(0, dataPosition)
		if err != nil {
			return headers, err
		}
		for slot := range min(slotCount, len(data)/vfs.Alignment) {
			decoded, err := decodeHeader(data[slot*vfs.Alignment:][:vfs.Alignment])
			if errors.Is(err, vfs.ErrNewerFormat) {
				return headers, err
			}
			headers[slot] = cmp.Or(decoded, headers[slot])
		}
	}
	return headers, nil
}

// areSlotsWritten tells damage from a power loss before the file's first sync, which leaves a slot's first or last
// sector blank.
func (f dataFile) areSlotsWritten() bool {
	data, err := f.read(0, dataPosition)
	if err != nil || len(data) < slotCount*vfs.Alignment {
		return false
	}
	const sectorBytes = 512
	isWritten := func(slot []byte) bool {
		return slices.Max(slot[:sectorBytes]) != 0 && slices.Max(slot[vfs.Alignment-sectorBytes:vfs.Alignment]) != 0
	}
	return isWritten(data) && isWritten(data[vfs.Alignment:])
}

// loadHeader returns the newest valid header.
func (f dataFile) loadHeader() (*header, error) {
	newest, _, err := f.findNewestHeader()
	return newest, err
}

func (f dataFile) findNewestHeader() (newest *header, slot int, err error) {
	headers, err := f.readHeaders(2)
	if err != nil {
		return nil, 0, err
	}
	if headers[0] == nil || headers[1] != nil && headers[1].isNewerThan(headers[0]) {
		slot = 1
	}
	if newest = headers[slot]; newest == nil {
		return nil, 0, fmt.Errorf("%w: both header slots are invalid", vfs.ErrDamaged)
	}
	if other := headers[1-slot]; other != nil {
		newest.replacedEnd, newest.isCompared = max(newest.replacedEnd, other.replacedEnd), true
	}
	return newest, slot, nil
}

// findInvalidPending returns the sorted ranges that h announces and that fail verification in two reads.
func (f dataFile) findInvalidPending(h *header) ([]Range, error) {
	first, err := f.scanPending(h)
	if err != nil || len(first) == 0 {
		return nil, err
	}
	second, err := f.scanPending(h)
	return SubtractRanges(first, SubtractRanges(first, second)), err
}

func (f dataFile) scanPending(h *header) ([]Range, error) {
	data, err := f.read(h.pendingPosition, h.endPosition)
	if err != nil {
		return nil, err
	}
	var invalid []Range
	for index := h.findSpan(h.pendingOffset); index < len(h.spans); index++ {
		scanner := blockScanner{data, h.pendingPosition}
		scanner.skip(max(0, h.getSpanPosition(index)-h.pendingPosition))
		expected := h.getSpanRange(index).intersect(Range{h.pendingOffset, h.End})
		if blocks, scanErr := scanner.scanRange(expected, expected.End); scanErr != nil {
			invalid = append(invalid, getUnreadRange(expected, blocks))
		}
	}
	return invalid, nil
}

// appendBlocks writes as many of blocks as continue current and fit, starting on a new page so that no
// durable page is ever rewritten. It returns the resulting layout and the blocks that remain.
func (f dataFile) appendBlocks(current *layout, blocks []Block, options Options) (*layout, []Block, error) {
	next, start, count := current.clone(), vfs.AlignUp(current.endPosition), 0
	for position := start; count < len(blocks) && next.isContinuedBy(&blocks[count]) && !next.isFull(options); count++ {
		if count > 0 && position-start+int64(blocks[count].GetEncodedBytes()) > pooledBufferBytes-dataPosition {
			break // a larger buffer would be allocated and cleared
		}
		next.addBlock(&blocks[count], position, options)
		position = next.endPosition
	}
	if len(current.spans) == 0 {
		start = 0 // the slots are allocated now, so that a sync needs no free space
	}
	size := int(vfs.AlignUp(next.endPosition) - start)
	buffer := acquireBuffer(size)
	defer buffer.release()
	data := buffer.bytes[:0]
	if start == 0 {
		data = data[:dataPosition]
		clear(data)
		for slot := range slices.Chunk(data, vfs.Alignment) { // only two empty slots prove that a file was never synced
			(&header{layout: current}).encode(slot)
		}
	}
	for index := range count {
		data = blocks[index].appendEncoded(data)
	}
	clear(data[len(data):size])
	// The write does not depend on either call, and may still fit on a disk that is too full for the allocation.
	if end := start + int64(size); next.isFull(options) {
		_ = f.file.Truncate(end)
	} else if allocated := options.getAllocatedBytes(end); allocated > options.getAllocatedBytes(start) {
		_ = f.file.Allocate(allocated)
	}
	return next, blocks[count:], f.write(data[:size], start)
}

// blockScanner iterates over stored blocks and the zeros that pad each write to a page boundary.
type blockScanner struct {
	remaining []byte
	position  int64 // of remaining in the file
}

func (s *blockScanner) skip(size int64) {
	size = min(size, int64(len(s.remaining)))
	s.remaining, s.position = s.remaining[size:], s.position+size
}

func (s *blockScanner) skipPadding() {
	if len(s.remaining) > 0 && s.remaining[0] == 0 {
		s.skip(vfs.AlignUp(s.position) - s.position)
	}
}

// scanRange returns the blocks of expected that start below limit, as far as they verify.
func (s *blockScanner) scanRange(expected Range, limit int64) (blocks []Block, err error) {
	for expected.Start < min(expected.End, limit) {
		s.skipPadding()
		block, err := decodeBlock(s.remaining)
		if err == nil && (block.Start != expected.Start || block.End > expected.End) {
			err = fmt.Errorf("%w: block has offsets %s, expected the start of %s", vfs.ErrDamaged, block.format(), expected.format())
		}
		if err != nil {
			return blocks, fmt.Errorf("position %d: %w", s.position, err)
		}
		s.skip(int64(len(block.Encoded)))
		blocks, expected.Start = append(blocks, block), block.End
	}
	return blocks, nil
}

// getUnreadRange returns what follows blocks in expected.
func getUnreadRange(expected Range, blocks []Block) Range {
	if len(blocks) > 0 {
		expected.Start = blocks[len(blocks)-1].End
	}
	return expected
}
