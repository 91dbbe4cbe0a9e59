package segment

import (
	"errors"
	"fmt"
	"math"

	"pacelog/internal/batch"
	"pacelog/internal/buffers"
	"pacelog/internal/storage/vfs"
)

// readBudget limits a read, which covers whole spans so that a sequential reader reads each byte once.
type readBudget struct {
	storedBytes, rawBytes int64
	isOptional            bool // if false, the first span is read whatever its size
}

// readRun returns untrimmed blocks of one extent from requested.Start, and the range that they serve.
func (s *Store) readRun(requested Range, budget readBudget, usage *vfs.Usage) (blocks []Block, served Range, err error) {
	err = retryIfMoved(func() error {
		views := s.listViews(requested, 1)
		if len(views) == 0 || views[0].Start != requested.Start {
			return fmt.Errorf("read %s of %s: %w", requested.format(), s.directory, ErrNotHeld)
		}
		v := &views[0]
		if loadErr := s.loadIndex(v, usage); loadErr != nil {
			return loadErr
		}
		first := v.layout.findSpan(v.Start)
		end := first
		served = Range{v.Start, v.Start}
		for storedBytes, rawBytes := int64(0), int64(0); served.End < v.End; end++ {
			spanRange, next := v.layout.getSpanRange(end), &v.layout.spans[end]
			storedBytes += spanRange.prorate(v.layout.getSpanBytes(end), v.Range)
			rawBytes += spanRange.prorate(next.rawBytes, v.Range)
			if (end > first || budget.isOptional) && (storedBytes > budget.storedBytes || rawBytes > budget.rawBytes) {
				break
			}
			served.End = min(next.end, v.End)
		}
		var readErr error
		if end > first {
			blocks, readErr = s.readSpans(v, first, end, usage)
		}
		for index := range blocks {
			v.setMinOffset(&blocks[index])
		}
		return readErr
	})
	return blocks, served, err
}

// ReadBlocks returns contiguous blocks from exactly requested.Start to at most requested.End: at least
// one, and beyond the first at most maxBytes of Encoded in all.
func (s *Store) ReadBlocks(requested Range, maxBytes int) ([]Block, vfs.Usage, error) {
	blocks, usage, err := s.ReadSpanBlocks(requested, maxBytes)
	for index := range blocks {
		if maxBytes -= len(blocks[index].Encoded); maxBytes < 0 && index > 0 {
			return blocks[:index], usage, nil
		}
	}
	return blocks, usage, err
}

// ReadSpanBlocks is ReadBlocks, but may exceed maxBytes to finish a span, which the next call would otherwise read again.
func (s *Store) ReadSpanBlocks(requested Range, maxBytes int) (result []Block, usage vfs.Usage, err error) {
	budget := readBudget{storedBytes: int64(maxBytes), rawBytes: math.MaxInt64}
	for {
		blocks, served, err := s.readRun(requested, budget, &usage)
		if budget.isOptional && (errors.Is(err, ErrNotHeld) || err == nil && len(blocks) == 0) {
			return result, usage, nil
		}
		if err != nil {
			return nil, usage, err
		}
		for index := range blocks {
			trimmed, err := blocks[index].trim(served)
			if err != nil {
				return nil, usage, err
			}
			budget.storedBytes -= int64(len(trimmed.Encoded))
			result = append(result, trimmed)
		}
		if budget.storedBytes <= 0 {
			return result, usage, nil
		}
		requested.Start, budget.isOptional = served.End, true
	}
}

// ReadBatches returns concatenated batches, from the one that covers or follows requested.Start, and the
// offset at which to continue, which is above requested.Start. It returns at most maxBytes, but never
// less than one batch unless compaction removed all of [requested.Start, nextOffset).
func (s *Store) ReadBatches(requested Range, maxBytes int) (data []byte, nextOffset int64, usage vfs.Usage, err error) {
	stored, usage, err := s.ReadStored(requested, maxBytes)
	if err == nil {
		data, nextOffset, err = stored.DecodeBatches()
	}
	return data, nextOffset, usage, err
}

// StoredRead is a ReadBatches that has finished its I/O. It remains valid after its store is closed.
type StoredRead struct {
	requested Range
	maxBytes  int
	runs      []storedRun  // contiguous
	rawBytes  int          // about what runs serve
	partial   *partialRead // nil, or the read whose current block is the last of runs
}

// storedRun is untrimmed blocks, and the range that they serve.
type storedRun struct {
	blocks []Block
	served Range
}

func (r *StoredRead) addRun(blocks []Block, served Range) {
	r.runs = append(r.runs, storedRun{blocks, served})
	for index := range blocks {
		r.rawBytes += int(blocks[index].prorate(int64(blocks[index].RawBytes), served))
	}
}

// maxRunCount keeps a log of many small files from turning one ReadStored into many reads.
const maxRunCount = 8

// ReadStored is the part of ReadBatches that waits for the disk.
func (s *Store) ReadStored(requested Range, maxBytes int) (stored *StoredRead, usage vfs.Usage, err error) {
	err = retryIfMoved(func() (readErr error) {
		stored, readErr = s.readPartialSpan(requested, maxBytes, &usage)
		return readErr
	})
	if err == nil && stored == nil {
		stored, err = s.readWholeSpans(requested, maxBytes, &usage)
	}
	return stored, usage, err
}

func (s *Store) readWholeSpans(requested Range, maxBytes int, usage *vfs.Usage) (*StoredRead, error) {
	stored := &StoredRead{requested: requested, maxBytes: maxBytes}
	for runIndex := range maxRunCount {
		budget := readBudget{storedBytes: math.MaxInt64, rawBytes: int64(maxBytes - stored.rawBytes), isOptional: stored.rawBytes > 0}
		blocks, served, err := s.readRun(requested, budget, usage)
		if runIndex > 0 && (errors.Is(err, ErrNotHeld) || err == nil && len(blocks) == 0) {
			break
		}
		if err != nil {
			return nil, err
		}
		stored.addRun(blocks, served)
		requested.Start = served.End
	}
	return stored, nil
}

// DecodeBatches returns the result of ReadBatches. It may be called once.
func (r *StoredRead) DecodeBatches() (data []byte, nextOffset int64, err error) {
	nextOffset = r.requested.Start
	if len(r.runs) > 1 {
		data = buffers.Grow(nil, min(r.rawBytes, r.maxBytes)+decoderSlackBytes)
	}
	for index, run := range r.runs {
		if nextOffset < run.served.Start {
			break // maxBytes ended the previous run
		}
		if run.served.Start = nextOffset; run.served.isEmpty() {
			continue
		}
		if r.partial != nil && index == len(r.runs)-1 {
			data, nextOffset, err = r.partial.finishRead(data, run.served, r.maxBytes)
		} else {
			data, nextOffset, err = appendServedBatches(data, run.blocks, run.served, r.maxBytes)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	return data, min(nextOffset, r.requested.End), nil
}

// appendServedBatches appends the batches within served until data would exceed maxBytes, and returns the
// offset at which it stopped.
func appendServedBatches(data []byte, blocks []Block, served Range, maxBytes int) ([]byte, int64, error) {
	data, neededCount := growForBlocks(data, blocks, maxBytes)
	decoder := startBlockDecoder(blocks, neededCount)
	defer decoder.waitForHelpers()
	for index := range blocks {
		start := len(data)
		var err error
		if data, err = decoder.appendBatches(data, index); err != nil {
			return nil, 0, err
		}
		if blocks[index].intersect(served) != blocks[index].Range {
			data = append(data[:start], selectBatches(data[start:], served)...)
		}
		if data, err = ClipBatches(data, start, Range{blocks[index].minOffset, min(blocks[index].End, served.End)}); err != nil {
			return nil, 0, err
		}
		data = dropBatchesBelow(data, start, served.Start)
		for contained := range batch.Split(data[start:]) {
			if start > 0 && start+len(contained) > maxBytes {
				return data[:start], contained.GetBaseOffset(), nil
			}
			start += len(contained)
		}
	}
	return data, served.End, nil
}

// growForBlocks reserves what appendServedBatches will append, so that decompression never reallocates. It also
// returns how many blocks that is.
func growForBlocks(data []byte, blocks []Block, maxBytes int) (_ []byte, blockCount int) {
	size := len(data)
	for ; blockCount < len(blocks) && size <= maxBytes; blockCount++ {
		size += blocks[blockCount].RawBytes
	}
	return buffers.Grow(data, size-len(data)+decoderSlackBytes), blockCount
}
