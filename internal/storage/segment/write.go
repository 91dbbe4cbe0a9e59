package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"pacelog/internal/storage/vfs"
)

// Write stores the parts of blocks that the store does not hold yet, without syncing. Live flushes and
// backfills of several gaps interleave. A write that does not continue an earlier one starts a new file,
// so each gap should be written in offset order. After ErrDigestMismatch nothing has been written.
func (s *Store) Write(blocks []Block) (usage vfs.Usage, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if blocks, err = s.trimHeldRanges(blocks, &usage); err != nil {
		return usage, err
	}
	if err = s.checkDigests(blocks); err != nil {
		return usage, err
	}
	for len(blocks) > 0 && err == nil {
		blocks, err = s.writeToOneFile(blocks, &usage)
	}
	return usage, err
}

func (s *Store) trimHeldRanges(blocks []Block, usage *vfs.Usage) ([]Block, error) {
	held := slices.Clone(s.GetCoverage().Written)
	missing := make([]Block, 0, len(blocks))
	for _, block := range blocks {
		for _, part := range block.Subtract(held) {
			if part != block.Range {
				block.ensureEncoded()
				if err := s.resolveBlock(&block, usage); err != nil {
					return nil, err
				}
			}
			trimmed, err := block.trim(part)
			if err != nil {
				return nil, err
			}
			missing, held = append(missing, trimmed), insertSorted(held, part)
		}
	}
	return missing, nil
}

// checkDigests compares the digests of blocks with each other and with the adjacent ends of files.
func (s *Store) checkDigests(blocks []Block) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range blocks {
		block := &blocks[index]
		var before, after uint64
		if index > 0 && blocks[index-1].End == block.Start {
			before = blocks[index-1].digestAfter
		} else if left := s.getExtentAt(block.Start - 1); left != nil && left.file.written.End == block.Start {
			before = uint64(left.file.written.digestAfter)
		}
		if right := s.getExtentAt(block.End); right != nil && right.file.written.Start == block.End {
			after = uint64(right.file.written.digestBefore)
		}
		if err := errors.Join(compareDigests(block.Start, block.digestBefore, before), compareDigests(block.End, block.digestAfter, after)); err != nil {
			return fmt.Errorf("write block %s to %s: %w", block.format(), s.directory, err)
		}
	}
	return nil
}

func compareDigests(offset int64, actual, expected uint64) error {
	if actual == expected || actual == UnknownDigest || expected == UnknownDigest {
		return nil
	}
	return fmt.Errorf("%w: digest at offset %d is %#016x, expected %#016x", ErrDigestMismatch, offset, actual, expected)
}

// writeToOneFile returns the blocks that remain to be written.
func (s *Store) writeToOneFile(blocks []Block, usage *vfs.Usage) (remaining []Block, err error) {
	file, current := s.findAppendable(&blocks[0])
	isNew, mode := file == nil, vfs.Existing
	if isNew {
		if err = s.ensureDirectory(); err != nil {
			return nil, err
		}
		current, mode = newLayout(blocks[0].Start, blocks[0].CompactionPoint), vfs.Create
		s.mutex.Lock()
		file = &segmentFile{id: s.nextID, written: current, durable: current, pendingSlot: 1}
		s.nextID, s.unsyncedIDs = s.nextID+1, append(s.unsyncedIDs, file.id)
		s.mutex.Unlock()
	}
	var next *layout
	filePath := s.getPath(file.id, segmentSuffix)
	err = useFile(s.fs, filePath, mode, usage, func(opened dataFile) (err error) {
		next, remaining, err = opened.appendBlocks(current, blocks, s.options)
		return err
	})
	if err != nil && isNew {
		removeErr := s.removeIfPresent(filePath)
		s.update(func() {
			if removeErr == nil {
				s.forgetUnsyncedID(file.id)
			} else {
				s.obsoleteIDs = append(s.obsoleteIDs, file.id)
			}
		})
		return nil, errors.Join(err, removeErr)
	}
	s.update(func() {
		switch {
		case file.isSealed: // meanwhile; the bytes just written lie beyond its end and are ignored
			remaining, err = blocks, nil
		case errors.Is(err, fs.ErrNotExist):
			s.suspendLocked(file, current.Range, true)
			remaining, err = blocks, nil
		case err != nil:
			file.isSealed = true // so that the remains of a failed write never lie within the file's range
		default:
			file.written = next
			file.isSealed = next.isFull(s.options) || s.getExtentAt(next.End) != nil
			s.overlayExtent(extent{Range: Range{current.End, next.End}, file: file})
			s.markRecentlyUsed(file)
		}
	})
	return remaining, err
}

// ensureDirectory requires writeMutex.
func (s *Store) ensureDirectory() error {
	if !s.hasDirectory {
		if err := s.fs.MakeDirectory(s.directory); err != nil {
			return fmt.Errorf("create segment directory: %w", err)
		}
		s.hasDirectory = true
	}
	return nil
}

// findAppendable returns the unsealed file that block continues, or nil.
func (s *Store) findAppendable(block *Block) (*segmentFile, *layout) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.resident {
		if !file.isSealed && file.written.End == block.Start {
			if file.written.isContinuedBy(block) {
				return file, file.written
			}
			file.isSealed = true
		}
	}
	return nil, nil
}
