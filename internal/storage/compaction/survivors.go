package compaction

import (
	"container/heap"
	"encoding/binary"
	"slices"

	"pacelog/internal/storage/vfs"
)

// offsetRun is a spilled sequence of ascending offsets, each a varint of its distance from the previous one.
type offsetRun struct {
	offset  int64 // the last one decoded
	encoded []byte
	chunks  []spilledChunk // not yet read
}

// survivorMerger merges runs as a min-heap by offsetRun.offset. It keeps one chunk per run in memory.
type survivorMerger struct {
	spill  *spillFile
	runs   []*offsetRun
	merged []int64 // taken from the runs, and not yet skipped
}

func (m *survivorMerger) Len() int           { return len(m.runs) }
func (m *survivorMerger) Less(i, j int) bool { return m.runs[i].offset < m.runs[j].offset }
func (m *survivorMerger) Swap(i, j int)      { m.runs[i], m.runs[j] = m.runs[j], m.runs[i] }
func (m *survivorMerger) Push(run any)       { m.runs = append(m.runs, run.(*offsetRun)) }

func (m *survivorMerger) Pop() any {
	last := m.runs[len(m.runs)-1]
	m.runs = m.runs[:len(m.runs)-1]
	return last
}

// skipTo forgets the offsets below start.
func (m *survivorMerger) skipTo(start int64, usage *vfs.Usage) error {
	m.merged = slices.DeleteFunc(m.merged, func(offset int64) bool { return offset < start })
	for len(m.runs) > 0 && m.runs[0].offset < start {
		if err := m.advanceFirstRun(usage); err != nil {
			return err
		}
	}
	return nil
}

// seekOffset accepts any offset from that of the last skipTo on: a batch that straddles two blocks is filtered twice.
func (m *survivorMerger) seekOffset(offset int64, usage *vfs.Usage) (bool, error) {
	for len(m.runs) > 0 && m.runs[0].offset <= offset {
		m.merged = append(m.merged, m.runs[0].offset)
		if err := m.advanceFirstRun(usage); err != nil {
			return false, err
		}
	}
	_, isFound := slices.BinarySearch(m.merged, offset)
	return isFound, nil
}

func (m *survivorMerger) advanceFirstRun(usage *vfs.Usage) (err error) {
	run := m.runs[0]
	if len(run.encoded) == 0 {
		if len(run.chunks) == 0 {
			heap.Pop(m)
			return nil
		}
		if run.encoded, err = m.spill.readChunk(run.chunks[0], usage); err != nil {
			return err
		}
		run.chunks = run.chunks[1:]
	}
	distance, size := binary.Uvarint(run.encoded)
	run.offset, run.encoded = run.offset+int64(distance), run.encoded[size:]
	heap.Fix(m, 0)
	return nil
}
