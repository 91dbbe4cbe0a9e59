package segment

import (
	"fmt"
	"math"

	"pacelog/internal/storage/vfs"
)

// TrimStepBytes is about what one Trimmer.Step reads and writes.
const TrimStepBytes = 256 << 10

// Trim describes the file that the log start has entered, which DeleteStep cannot remove.
type Trim struct {
	ExpiredBytes  int64 // that a Trimmer frees
	RetainedBytes int64 // that it copies
}

// findTrimSource returns nil unless logStart is inside the last extent of a final file without references, which could then be
// deleted. It requires the mutex.
func (s *Store) findTrimSource(logStart int64) *extent {
	source := s.getExtentAt(logStart)
	if source == nil || source.Start == logStart || source.End != source.file.written.End ||
		!source.file.isFinal() || s.mayHoldOnlyCopy(source.file) || source.file.written.hasReferences() {
		return nil
	}
	return source
}

// measureTrim is exact if the index is in memory. Otherwise it prorates by offsets.
func (l *layout) measureTrim(logStart int64) Trim {
	expiredBytes := l.prorate(l.endPosition-dataPosition, Range{l.Start, logStart})
	if l.spans != nil {
		expiredBytes = l.getSpanPosition(l.findSpan(logStart)) - dataPosition
	}
	return Trim{ExpiredBytes: expiredBytes, RetainedBytes: l.endPosition - expiredBytes}
}

// EstimateTrim reports whether NewTrimmer has a file to replace. It does no I/O.
func (s *Store) EstimateTrim(logStart int64) (estimate Trim, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if source := s.findTrimSource(logStart); source != nil {
		return source.file.written.measureTrim(logStart), true
	}
	return Trim{}, false
}

// Trimmer copies the blocks of one file, from the span of the log start on, to a new file. DeleteStep then removes the
// old one. It counts as the store's Rewriter. The caller calls Discard after an error.
type Trimmer struct {
	rewriter     *Rewriter
	source       extent
	logStart     int64
	isWorthwhile func(Trim) bool
}

// NewTrimmer returns nil if there is no file to replace. It does no I/O. The first Step asks isWorthwhile with the exact
// sizes, and only frees the unused end of the file if that refuses.
func (s *Store) NewTrimmer(logStart int64, isWorthwhile func(Trim) bool) *Trimmer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	source := s.findTrimSource(logStart)
	if source == nil {
		return nil
	}
	rewriter := &Rewriter{store: s, damageCount: s.damageCount, outputMarks: source.marks}
	return &Trimmer{rewriter: rewriter, source: *source, logStart: logStart, isWorthwhile: isWorthwhile}
}

// startOutput leaves the output nil if the copy is not worthwhile.
func (t *Trimmer) startOutput(usage *vfs.Usage) error {
	r, s := t.rewriter, t.rewriter.store
	return retryIfMoved(func() error {
		views := s.listViews(Range{t.logStart, math.MaxInt64}, 1)
		if len(views) == 0 || views[0].file != t.source.file || views[0].Range != (Range{t.logStart, t.source.End}) {
			return fmt.Errorf("trim %s of %s: %w", t.source.format(), s.directory, ErrNotHeld)
		}
		v := &views[0]
		if err := s.loadIndex(v, usage); err != nil {
			return err
		}
		if trim := v.layout.measureTrim(t.logStart); trim.ExpiredBytes > 0 && t.isWorthwhile(trim) {
			start := max(t.source.Start, v.layout.getSpanRange(v.layout.findSpan(t.logStart)).Start)
			r.output, r.outputID = newLayout(start, v.layout.compactionPoint), s.allocateID()
			return nil
		}
		s.releasePreallocation(v, usage)
		return nil
	})
}

// releasePreallocation frees the unused end of a final file. That needs no free space, and so makes room for the copies on a disk
// that has none. A failure costs only that space.
func (s *Store) releasePreallocation(v *view, usage *vfs.Usage) {
	s.mutex.Lock()
	mayHoldMore := v.file.hasUnreadSlot
	s.mutex.Unlock()
	if !mayHoldMore {
		_ = s.useSegment(v.file.id, usage, func(opened dataFile) error { return opened.file.Truncate(vfs.AlignUp(v.layout.endPosition)) })
	}
}

// Step copies the next blocks. The last one durably replaces them. The error is ErrNotHeld or ErrRewriteConflict if
// retention or damage has removed a part of the file.
func (t *Trimmer) Step() (isDone bool, usage vfs.Usage, err error) {
	r, s := t.rewriter, t.rewriter.store
	if r.output == nil {
		if err = t.startOutput(&usage); r.output == nil {
			return err == nil, usage, err
		}
	}
	blocks, readUsage, err := s.ReadSpanBlocks(Range{r.output.End, t.source.End}, TrimStepBytes)
	if usage.Add(readUsage); err != nil {
		return false, usage, err
	}
	for index := range blocks {
		if blocks[index].CompactionPoint != r.output.compactionPoint { // a repair has replaced them
			return false, usage, fmt.Errorf("trim %s of %s: %w", t.source.format(), s.directory, ErrRewriteConflict)
		}
	}
	r.encoded = blocks
	if err = r.writeEncoded(&usage); err != nil || r.output.End < t.source.End {
		return false, usage, err
	}
	err = r.installOutput(&usage)
	return err == nil, usage, err
}

// Discard removes an unfinished output.
func (t *Trimmer) Discard() error { return t.rewriter.Discard() }
