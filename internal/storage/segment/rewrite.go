package segment

import (
	"errors"
	"fmt"
	"math"

	"pacelog/internal/storage/vfs"
)

const maxAppendTimeIntervalMillis = 10 * 60 * 1000

// ErrRewriteConflict reports that a range was dropped during a rewrite, which must then start again.
var ErrRewriteConflict = errors.New("store lost a range during the rewrite")

// Extent is a range that is stored in one file.
type Extent struct {
	Range
	CompactionPoint int64  // of its blocks
	PurgedPoint     int64  // it has no tombstone below this offset
	IsSmall         bool   // the file is worth merging with its neighbours
	IsPartial       bool   // the file also has records that are replaced or below the log start
	EndsBeforeFile  bool   // damage has cut the file after it
	IsUnwritable    bool   // the file's header could not record its replaced prefix
	KeysPath        string // where to cache data derived from the file; deleted with it
	Fingerprint     uint64 // distinguishes the file from an earlier one with the same name
}

// Progress is what a rewrite establishes for the ranges that it processes.
type Progress struct {
	CleanPoint  int64 // no record is replaced by a record below this offset
	PurgedPoint int64 // no tombstone remains below this offset
}

// Rewriter replaces durable ranges by compacted ones, beside concurrent reads and writes. A store has at
// most one at a time, and it is not safe for concurrent use.
type Rewriter struct {
	Extents    []Extent // contiguous from the start of the range; the last may extend beyond it
	BlockBytes int
	// RunOutputWrite, unless nil, must call write, which changes only the temporary output. Its error ends the rewrite.
	RunOutputWrite func(write func() error) error

	// Records of different intervals never share a rewritten block, or the newest would keep the others
	// from ageing out.
	appendTimeIntervalMillis int64

	store       *Store
	damageCount int64
	idLimit     int64 // files from this ID on were created after the start

	output      *layout // nil if no output is open
	outputID    int64
	outputMarks marks
	encoded     []Block // not yet written
	pending     Block   // the range and append time of pendingRaw
	pendingRaw  []byte
	// pendingStoredBytes is the share of their source blocks that the batches of pendingRaw took.
	pendingStoredBytes int
}

// NewRewriter seals the files that overlap bounds, which must be durably held. It does no I/O.
func (s *Store) NewRewriter(bounds Range) (*Rewriter, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	bounds.Start = max(bounds.Start, s.deletedEnd)
	if missing := bounds.Subtract(s.GetCoverage().Durable); len(missing) > 0 {
		return nil, fmt.Errorf("compact %s of %s: range %s is not durable: %w", bounds.format(), s.directory, missing[0].format(), ErrNotHeld)
	}
	s.sealBelow(bounds.End)
	rewriter := &Rewriter{
		BlockBytes: s.options.BlockBytes, appendTimeIntervalMillis: maxAppendTimeIntervalMillis,
		store: s, damageCount: s.damageCount, idLimit: s.nextID,
	}
	for index := s.findExtent(bounds.Start); index < len(s.extents) && s.extents[index].overlaps(bounds); index++ {
		current := &s.extents[index]
		written := current.file.written
		rewriter.Extents = append(rewriter.Extents, Extent{
			Range:           Range{max(current.Start, bounds.Start), current.End},
			CompactionPoint: written.compactionPoint,
			PurgedPoint:     current.purgedPoint,
			IsSmall:         s.options.isSmall(&written.summary),
			IsPartial:       current.Range != written.Range || current.Start < bounds.Start,
			EndsBeforeFile:  current.End < written.End,
			IsUnwritable:    current.file.hasUnwritableHeader,
			KeysPath:        s.getPath(current.file.id, keysSuffix),
			Fingerprint:     uint64(written.rawBytes)<<32 ^ uint64(written.blockBytes) ^ uint64(written.compactionPoint)<<16,
		})
	}
	return rewriter, nil
}

// LimitAppendTimeInterval keeps blocks apart whose append times differ by intervalMillis or more. 0 has no effect.
func (r *Rewriter) LimitAppendTimeInterval(intervalMillis int64) {
	if intervalMillis > 0 {
		r.appendTimeIntervalMillis = min(r.appendTimeIntervalMillis, intervalMillis)
	}
}

// GetDeletedEnd returns the offset below which DeleteStep has removed everything.
func (r *Rewriter) GetDeletedEnd() int64 {
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	return r.store.deletedEnd
}

// HasOutput reports whether anything was appended since the last Commit.
func (r *Rewriter) HasOutput() bool { return r.output != nil }

// Append adds the concatenated batches that replace source. Successive sources are contiguous until
// Commit. compactionPoint labels the new blocks.
func (r *Rewriter) Append(source *Block, batches []byte, compactionPoint int64, progress Progress, usage *vfs.Usage) error {
	if r.output != nil && r.output.compactionPoint != compactionPoint {
		if err := r.Commit(usage); err != nil {
			return err
		}
	}
	if r.output == nil {
		r.output, r.outputID = newLayout(source.Start, compactionPoint), r.store.allocateID()
		r.outputMarks = marks{progress.CleanPoint, progress.PurgedPoint}
		r.pending = Block{Range: Range{source.Start, source.Start}, CompactionPoint: compactionPoint}
	}
	if source.Start != r.pending.End {
		panic(fmt.Sprintf("rewritten block %s does not continue offset %d", source.format(), r.pending.End))
	}
	storedBytes := len(batches) * len(source.Encoded) / max(source.RawBytes, 1)
	if len(batches) > 0 && len(r.pendingRaw) > 0 && (!r.store.options.fitsBlock(len(r.pendingRaw)+len(batches), r.pendingStoredBytes+storedBytes) ||
		source.AppendTime/r.appendTimeIntervalMillis != r.pending.AppendTime/r.appendTimeIntervalMillis) {
		r.encodePending()
	}
	if len(batches) > 0 || len(r.pendingRaw) == 0 {
		r.pending.AppendTime = max(r.pending.AppendTime, source.AppendTime)
	}
	r.pending.End, r.pendingRaw = source.End, append(r.pendingRaw, batches...)
	r.pendingStoredBytes += storedBytes

	encodedBytes := 0
	for index := range r.encoded {
		encodedBytes += len(r.encoded[index].Encoded)
	}
	if encodedBytes < 2*r.BlockBytes {
		return nil
	}
	return r.writeEncoded(usage)
}

func (r *Rewriter) encodePending() {
	options := r.store.options
	r.encoded = append(r.encoded, options.encodeBlock(r.pending, r.pendingRaw, options.getBestCodec()))
	r.pending.Start, r.pending.AppendTime, r.pendingRaw, r.pendingStoredBytes = r.pending.End, 0, r.pendingRaw[:0], 0
}

// writeEncoded writes the encoded blocks, and installs each output that they fill.
func (r *Rewriter) writeEncoded(usage *vfs.Usage) error {
	s := r.store
	for len(r.encoded) > 0 {
		if r.output.isFull(s.options) {
			if err := r.installOutput(usage); err != nil {
				return err
			}
			r.output, r.outputID = newLayout(r.output.End, r.output.compactionPoint), s.allocateID()
		}
		if err := r.useOutput(vfs.Create, usage, func(file dataFile) (err error) {
			r.output, r.encoded, err = file.appendBlocks(r.output, r.encoded, s.options)
			return err
		}); err != nil {
			return err
		}
	}
	r.encoded = nil
	return nil
}

func (r *Rewriter) useOutput(mode vfs.Mode, usage *vfs.Usage, use func(dataFile) error) error {
	write := func() error {
		return useFile(r.store.fs, r.store.getPath(r.outputID, temporarySuffix), mode, usage, use)
	}
	if r.RunOutputWrite != nil {
		return r.RunOutputWrite(write)
	}
	return write()
}

// Commit durably replaces the appended range. DeleteStep removes the files that this makes obsolete.
func (r *Rewriter) Commit(usage *vfs.Usage) error {
	if r.output == nil {
		return nil
	}
	r.encodePending()
	if err := r.writeEncoded(usage); err != nil {
		return err
	}
	if err := r.installOutput(usage); err != nil {
		return err
	}
	r.output = nil
	return nil
}

// installOutput gives the output its final name, from when on its higher ID makes it win in recovery.
func (r *Rewriter) installOutput(usage *vfs.Usage) error {
	s := r.store
	temporaryPath, finalPath := s.getPath(r.outputID, temporarySuffix), s.getPath(r.outputID, segmentSuffix)
	if err := r.useOutput(vfs.Existing, usage, func(file dataFile) error {
		if err := file.writeHeader(header{layout: r.output, marks: r.outputMarks}, 0, slotCount); err != nil {
			return err
		}
		return file.sync()
	}); err != nil {
		return err
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	err := s.fs.Rename(temporaryPath, finalPath)
	if err == nil {
		err = s.syncDirectory(usage)
	}
	s.update(func() {
		if err == nil {
			err = r.checkConflict()
		}
		if err != nil {
			s.obsoleteIDs = append(s.obsoleteIDs, r.outputID)
			return
		}
		file := &segmentFile{id: r.outputID, written: r.output, durable: r.output, isSealed: true}
		s.overlayExtent(extent{r.output.intersect(Range{s.deletedEnd, math.MaxInt64}), r.outputMarks, file})
		s.markRecentlyUsed(file)
		s.retireIfUnused(file)
	})
	return err
}

// checkConflict requires the store's mutex.
func (r *Rewriter) checkConflict() error {
	if r.store.damageCount != r.damageCount {
		return fmt.Errorf("compact %s: %w", r.store.directory, ErrRewriteConflict)
	}
	return nil
}

// SaveProgress durably records progress for the extents below end that needed no rewrite.
func (r *Rewriter) SaveProgress(end int64, progress Progress, usage *vfs.Usage) error {
	s := r.store
	mark := func(current extent) marks {
		if current.Start >= end || current.file.id >= r.idLimit || r.checkConflict() != nil {
			return current.marks
		}
		return marks{max(current.cleanPoint, progress.CleanPoint), max(current.purgedPoint, progress.PurgedPoint)}
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if err := s.markReplacedPrefixes(end, usage); err != nil {
		return err
	}
	err := s.saveManifest(mark, usage)
	if err == nil {
		s.update(func() {
			for index := range s.extents {
				s.extents[index].marks = mark(s.extents[index])
			}
			err = r.checkConflict()
		})
		s.loadIndexesForSize(usage)
	}
	return err
}

// Discard removes the output that was not committed.
func (r *Rewriter) Discard() error {
	if r.output == nil {
		return nil
	}
	r.output, r.encoded, r.pendingRaw, r.pendingStoredBytes = nil, nil, r.pendingRaw[:0], 0
	return r.store.removeIfPresent(r.store.getPath(r.outputID, temporarySuffix))
}
