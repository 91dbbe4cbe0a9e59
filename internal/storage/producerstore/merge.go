package producerstore

import (
	"time"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
)

const (
	// Each run stays more than sizeRatio times as large as the next, so their number is logarithmic.
	sizeRatio = 2
	// maxMergeCount bounds the merges of a node, and so their buffers and temporary disk space.
	maxMergeCount  = 4
	maxMergeInputs = 4
	// mergeRetryDelay keeps a merge that lacks disk space from using it up again and again.
	mergeRetryDelay = 10 * time.Second
)

// merge replaces adjacent runs by one.
type merge struct {
	inputs []*cursor
	output *runWriter
}

func (s *Store) mayHoldDropped(held *run) bool {
	return held.dropped != s.dropped && held.oldestTime < s.dropped.GetLatestTime()
}

// selectMergeInputs returns runs without a gap between them, or none.
func (s *Store) selectMergeInputs() []*run {
	for last := len(s.runs) - 1; last >= 0; last-- {
		first, blockCount := last, s.runs[last].blockCount
		for first > max(0, last+1-maxMergeInputs) && s.runs[first-1].End >= s.runs[first].Start && s.runs[first-1].blockCount <= sizeRatio*blockCount {
			first--
			blockCount += s.runs[first].blockCount
		}
		if first < last || s.mayHoldDropped(s.runs[last]) {
			return s.runs[first : last+1]
		}
	}
	return nil
}

func (s *Store) startMerge() {
	isBudgetFull := s.budget.mergeCount >= maxMergeCount
	if s.merge != nil || isBudgetFull && s.isMergeQueued || s.host.Now() < s.mergeRetryTime {
		return
	}
	inputs := s.selectMergeInputs()
	if len(inputs) == 0 || !s.host.HasDiskSpace() {
		return
	}
	if isBudgetFull {
		s.isMergeQueued, s.budget.mergeQueue = true, append(s.budget.mergeQueue, s)
		return
	}
	s.merge = &merge{}
	s.budget.mergeCount++
	var recordCount, blockCount int64
	for _, input := range inputs {
		s.merge.inputs = append(s.merge.inputs, newCursor(input.header))
		recordCount, blockCount = recordCount+input.recordCount, blockCount+input.blockCount
	}
	s.merge.output = s.newWriter(segment.Range{Start: inputs[0].Start, End: inputs[len(inputs)-1].End}, recordCount)
	s.continueMerge(2 * estimateStepBytes(blockCount))
}

func (s *Store) continueMerge(estimatedBytes int) {
	m, isDone := s.merge, false
	s.submitJob(iosched.Compaction, estimatedBytes, func(d *directory) error {
		for _, input := range m.inputs {
			if err := input.fillBuffer(d); err != nil {
				return err
			}
		}
		isDone = m.mergeBuffers()
		return m.output.writeBlocks(d, isDone)
	}, func(err error) {
		if err == nil && !isDone {
			s.continueMerge(estimatedBytes)
			return
		}
		s.endMerge(err == nil)
		if s.handleError(err) > 0 {
			s.mergeRetryTime = s.host.Now() + mergeRetryDelay
		}
		s.budget.startQueuedMerges()
		s.startWork()
	})
}

// startQueuedMerges follows the end of a merge. Slots that waited for a Tick would bound the merges per second, and ticks
// become rarer with the number of stores that have work. A slot that Close has freed does wait for one.
func (b *Budget) startQueuedMerges() {
	for len(b.mergeQueue) > 0 && b.mergeCount < maxMergeCount {
		next := b.mergeQueue[0]
		b.mergeQueue[0], b.mergeQueue, next.isMergeQueued = nil, b.mergeQueue[1:], false
		if !next.isClosed {
			next.host.HandleChange() // HasWork may have changed
			next.startWork()
		}
	}
}

// mergeBuffers continues until an input must be read, or all have ended.
func (m *merge) mergeBuffers() (isDone bool) {
	for {
		var next *Record
		for _, input := range m.inputs {
			switch {
			case input.isAtEnd():
			case len(input.records) == 0:
				return false
			case next == nil || compareKeys(input.records[0], *next) < 0:
				next = &input.records[0]
			}
		}
		if next == nil {
			return true
		}
		for _, input := range m.inputs {
			if len(input.records) > 0 && input.records[0].Key == next.Key {
				next, input.records = selectNewer(next, &input.records[0]), input.records[1:]
			}
		}
		m.output.addRecord(next)
	}
}

func (s *Store) endMerge(isDurable bool) {
	if m := s.merge; m != nil {
		s.merge = nil
		s.budget.mergeCount--
		s.endWriter(m.output, isDurable)
	}
}
