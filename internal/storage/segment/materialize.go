package segment

import (
	"math"

	"pacelog/internal/storage/vfs"
)

// Materializer replaces the reference blocks of one extent by ordinary blocks with the same content. It counts as the
// store's Rewriter. The caller alternates ReadStep and WriteStep, and calls Discard after an error.
type Materializer struct {
	rewriter  *Rewriter
	remaining Range
	logStart  int64
	codec     byte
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
		m := &Materializer{rewriter: rewriter, remaining: durable, logStart: logStart}
		if compress {
			m.codec = s.options.getBestCodec()
		}
		return m
	}
	return nil
}

// skipDeletedSpans leaves the spans below the log start to DeleteStep.
func (m *Materializer) skipDeletedSpans(usage *vfs.Usage) error {
	return retryIfMoved(func() error {
		for _, v := range m.rewriter.store.listViews(m.remaining.intersect(Range{m.logStart, math.MaxInt64}), 1) {
			if err := m.rewriter.store.loadIndex(&v, usage); err != nil {
				return err
			}
			m.remaining.Start = max(m.remaining.Start, v.layout.getSpanRange(v.layout.findSpan(v.Start)).Start)
		}
		return nil
	})
}

// ReadStep reads and encodes about maxBytes of batches, and returns the size of the next WriteStep. It returns ErrNotHeld
// if retention or damage has removed them meanwhile.
func (m *Materializer) ReadStep(maxBytes int) (encodedBytes int, usage vfs.Usage, err error) {
	r, s := m.rewriter, m.rewriter.store
	if r.output == nil {
		if err = m.skipDeletedSpans(&usage); err != nil {
			return 0, usage, err
		}
		r.output, r.outputID = newLayout(m.remaining.Start, 0), s.allocateID()
	}
	blocks, readUsage, err := s.ReadBlocks(m.remaining, maxBytes)
	usage.Add(readUsage)
	for _, block := range blocks {
		if m.codec != codecRaw && block.getCodec() == codecRaw {
			block = s.options.encodeBlock(block, block.getPayload(), m.codec)
		}
		r.encoded, m.remaining.Start = append(r.encoded, block), block.End
		encodedBytes += len(block.Encoded)
	}
	return encodedBytes, usage, err
}

// WriteStep writes what ReadStep has read. The last one durably replaces the extent, whose file DeleteStep then removes.
func (m *Materializer) WriteStep() (isDone bool, usage vfs.Usage, err error) {
	if err = m.rewriter.writeEncoded(&usage); err != nil || !m.remaining.isEmpty() {
		return false, usage, err
	}
	err = m.rewriter.installOutput(&usage)
	return err == nil, usage, err
}

// Discard removes an unfinished output.
func (m *Materializer) Discard() error { return m.rewriter.Discard() }
