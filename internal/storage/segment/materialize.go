package segment

import (
	"fmt"
	"math"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

// Materializer replaces the reference blocks of one extent by ordinary blocks with the same content. It counts as the
// store's Rewriter. The caller alternates GatherReferences and WriteStep, and calls Discard after an error.
type Materializer struct {
	Source Range // the offsets of the extent

	rewriter  *Rewriter
	remaining Range
	logStart  int64
	codec     byte
	err       error

	stored   []Block      // the reference blocks that remain of the current span
	content  reference    // of stored[0]
	missing  []wal.Extent // the last extents of content
	gathered []byte       // the bytes of the others
}

// NewMaterializer selects the first extent with durable references from logStart on. It returns nil if there is none.
// It does no I/O.
func (s *Store) NewMaterializer(logStart int64, compress bool) *Materializer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, source := range s.extents {
		durable := source.intersect(source.file.durable.Range)
		if !source.file.durable.hasReferences() || !durable.overlaps(Range{logStart, math.MaxInt64}) {
			continue
		}
		source.file.isSealed = true
		rewriter := &Rewriter{store: s, damageCount: s.damageCount, outputMarks: source.marks}
		m := &Materializer{Source: durable, rewriter: rewriter, remaining: durable, logStart: logStart}
		if compress {
			m.codec = s.options.getBestCodec()
		}
		return m
	}
	return nil
}

// loadSpan reads the next reference blocks. It leaves those below the log start to DeleteStep.
func (m *Materializer) loadSpan(usage *vfs.Usage) error {
	r, s := m.rewriter, m.rewriter.store
	needed := m.remaining.intersect(Range{m.logStart, math.MaxInt64})
	err := retryIfMoved(func() (err error) {
		views := s.listViews(needed, 1)
		if len(views) == 0 || views[0].Range != needed || !views[0].layout.hasReferences() {
			return fmt.Errorf("materialize %s of %s: %w", needed.format(), s.directory, ErrNotHeld)
		}
		if err = s.loadIndex(&views[0], usage); err == nil {
			index := views[0].layout.findSpan(needed.Start)
			m.stored, err = s.readStoredSpans(&views[0], index, index+1, usage)
		}
		return err
	})
	if err == nil && r.output == nil {
		m.remaining.Start = max(m.remaining.Start, m.stored[0].Start)
		r.output, r.outputID = newLayout(m.remaining.Start, 0), s.allocateID()
	}
	return err
}

// startBlock selects the extents to gather next.
func (m *Materializer) startBlock(usage *vfs.Usage) (err error) {
	if len(m.stored) == 0 {
		if err = m.loadSpan(usage); err != nil {
			return err
		}
	}
	m.content, err = decodeReference(&m.stored[0])
	if m.missing = m.content.extents; err != nil || len(m.missing) == 0 {
		return m.finishBlock(usage)
	}
	return nil
}

// finishBlock encodes the gathered batches. If they are incomplete or wrong, an ordinary read finds the cause and turns
// damage into a gap.
func (m *Materializer) finishBlock(usage *vfs.Usage) (err error) {
	r, s, block := m.rewriter, m.rewriter.store, m.stored[0]
	if len(m.missing) > 0 || !m.content.resolveWith(&block, m.gathered) {
		blocks, readUsage, readErr := s.ReadBlocks(block.intersect(m.remaining), 0)
		if usage.Add(readUsage); readErr != nil {
			return readErr
		}
		if blocks[0].Range != block.intersect(m.remaining) || blocks[0].CompactionPoint != 0 {
			return fmt.Errorf("materialize %s: %w", s.directory, ErrRewriteConflict)
		}
		block = blocks[0]
	}
	if block, err = block.trim(m.remaining); err != nil {
		return err
	}
	if m.codec != codecRaw && block.getCodec() == codecRaw {
		block = s.options.encodeBlock(block, block.getPayload(), m.codec)
	}
	r.encoded, m.remaining.Start = append(r.encoded, block), block.End
	m.stored, m.missing, m.gathered = m.stored[1:], nil, nil
	return nil
}

// GetPendingWrite returns the size of the next WriteStep, which is due unless that is 0, or the error that has ended the
// job. That is ErrNotHeld if retention or damage has removed a part of the extent.
func (m *Materializer) GetPendingWrite() (byteCount int, err error) {
	for index := range m.rewriter.encoded {
		byteCount += len(m.rewriter.encoded[index].Encoded)
	}
	return byteCount, m.err
}

// WriteStep writes the finished blocks. The last step durably replaces the extent, whose file DeleteStep then removes.
func (m *Materializer) WriteStep() (isDone bool, usage vfs.Usage, err error) {
	if err = m.rewriter.writeEncoded(&usage); err != nil || !m.remaining.isEmpty() {
		return false, usage, err
	}
	err = m.rewriter.installOutput(&usage)
	return err == nil, usage, err
}

// Truncate makes the next WriteStep the last. It reports whether that has anything to replace.
func (m *Materializer) Truncate() (hasOutput bool) {
	m.remaining.End = m.remaining.Start
	return m.rewriter.output != nil && !m.rewriter.output.isEmpty()
}

// Discard removes an unfinished output.
func (m *Materializer) Discard() error { return m.rewriter.Discard() }
