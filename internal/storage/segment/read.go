package segment

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"pacelog/internal/batch"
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
		return readErr
	})
	return blocks, served, err
}

// ReadBlocks returns contiguous blocks from exactly requested.Start to at most requested.End: at least
// one, and beyond the first at most maxBytes of Encoded in all.
func (s *Store) ReadBlocks(requested Range, maxBytes int) (result []Block, usage vfs.Usage, err error) {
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
			if budget.storedBytes -= int64(len(trimmed.Encoded)); budget.storedBytes < 0 && len(result) > 0 {
				return result, usage, nil
			}
			result = append(result, trimmed)
		}
		requested.Start, budget.isOptional = served.End, true
	}
}

// ReadBatches returns concatenated batches, from the one that covers or follows requested.Start, and the
// offset at which to continue, which is above requested.Start. It returns at most maxBytes, but never
// less than one batch unless compaction removed all of [requested.Start, nextOffset).
func (s *Store) ReadBatches(requested Range, maxBytes int) (data []byte, nextOffset int64, usage vfs.Usage, err error) {
	err = retryIfMoved(func() (readErr error) {
		data, nextOffset, readErr = s.readPartialSpan(requested, maxBytes, &usage)
		return readErr
	})
	if err == nil && nextOffset == requested.Start {
		data, nextOffset, err = s.readWholeSpans(requested, maxBytes, &usage)
	}
	if err != nil {
		return nil, 0, usage, err
	}
	return data, min(nextOffset, requested.End), usage, nil
}

func (s *Store) readWholeSpans(requested Range, maxBytes int, usage *vfs.Usage) (data []byte, nextOffset int64, err error) {
	// A log of many small files must not turn one call into many reads.
	const maxRunCount = 8
	for runIndex := range maxRunCount {
		budget := readBudget{storedBytes: math.MaxInt64, rawBytes: int64(maxBytes - len(data)), isOptional: len(data) > 0}
		blocks, served, err := s.readRun(requested, budget, usage)
		if runIndex > 0 && (errors.Is(err, ErrNotHeld) || err == nil && len(blocks) == 0) {
			break
		}
		if err == nil {
			data, requested.Start, err = appendServedBatches(data, blocks, served, maxBytes)
		}
		if err != nil {
			return nil, 0, err
		}
		if requested.Start < served.End {
			break
		}
	}
	return data, requested.Start, nil
}

// appendServedBatches appends the batches within served until data would exceed maxBytes, and returns the
// offset at which it stopped.
func appendServedBatches(data []byte, blocks []Block, served Range, maxBytes int) ([]byte, int64, error) {
	data, neededCount := growForBlocks(data, blocks, maxBytes)
	decoder, nextOffset := startBlockDecoder(blocks, neededCount), served.End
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
		for contained := range batch.Split(data[start:]) {
			if start > 0 && start+len(contained) > maxBytes {
				return data[:start], contained.GetBaseOffset(), nil
			}
			// An extent can end inside a batch, at a former log start. That batch must not be returned twice.
			start, nextOffset = start+len(contained), max(nextOffset, contained.GetNextOffset())
		}
	}
	return data, nextOffset, nil
}

// growForBlocks reserves what appendServedBatches will append, so that decompression never reallocates. It also
// returns how many blocks that is.
func growForBlocks(data []byte, blocks []Block, maxBytes int) (_ []byte, blockCount int) {
	size := len(data)
	for ; blockCount < len(blocks) && size <= maxBytes; blockCount++ {
		size += blocks[blockCount].RawBytes
	}
	return slices.Grow(data, size-len(data)+decoderSlackBytes), blockCount
}
