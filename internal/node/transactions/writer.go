package transactions

import (
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/node/appends"
)

const (
	// maxWriteBytes is about the size of the largest batch.
	maxWriteBytes = 128 << 10
	// maxOpenWriteCount bounds the writes without an outcome. Further changes wait, and share a batch.
	maxOpenWriteCount = 4
	writeTimeout      = 30 * time.Second
)

// writer stores the changed entries of a partition. Each record is an entry's whole state, and the changes of one
// batch of tasks share a write. Within a term the memory is authoritative, so a write that fails is repeated from it.
type writer struct {
	partition *partition
	dirty     []*entry
	open      []*write // oldest first
	waiters   []waiter
	// lastNumber is that of the last write that has taken all dirty entries. The next one has the following number.
	lastNumber      uint64
	committedNumber uint64
	isScheduled     bool
}

type write struct {
	number  uint64
	entries []*entry
	isDone  bool
	err     error
}

type waiter struct {
	number   uint64
	deadline time.Duration // 0 means none
	done     func(error)
}

func (w *writer) markDirty(e *entry) {
	if !e.isDirty {
		e.isDirty, w.dirty = true, append(w.dirty, e)
	}
	e.writeNumber, e.completionTime = w.lastNumber+1, 0
	w.scheduleWrite(0)
}

func (w *writer) scheduleWrite(delay time.Duration) {
	if w.isScheduled || len(w.dirty) == 0 {
		return
	}
	if w.isScheduled = true; delay == 0 {
		w.partition.service.Loop.Post(w.startWrites)
	} else {
		w.partition.service.Loop.After(delay, w.startWrites)
	}
}

// waitForEntry calls done once the present state of e has committed. If e is nil, that applies to all entries.
func (w *writer) waitForEntry(e *entry, deadline time.Duration, done func(error)) {
	number := w.lastNumber
	switch {
	case e != nil:
		number = e.writeNumber
	case len(w.dirty) > 0:
		number++
	}
	if number <= w.committedNumber {
		done(nil)
	} else {
		w.waiters = append(w.waiters, waiter{number, deadline, done})
	}
}

func (w *writer) startWrites() {
	p := w.partition
	w.isScheduled = false
	for len(w.dirty) > 0 && len(w.open) < maxOpenWriteCount && p.isCurrent() && !w.isScheduled {
		var records []batch.Record
		timestamp := p.service.GetWallTime().UnixMilli()
		for byteCount := 0; len(records) < len(w.dirty) && byteCount < maxWriteBytes; {
			e := w.dirty[len(records)]
			record := batch.Record{Timestamp: timestamp, Key: []byte(e.id)}
			// After an expiry, a new entry may have taken the ID.
			if current := p.entries[e.id]; current != nil {
				record.Value = current.encode()
			}
			e.isDirty, records, byteCount = false, append(records, record), byteCount+len(record.Key)+len(record.Value)
		}
		next := &write{entries: slices.Clone(w.dirty[:len(records)])}
		if w.dirty = slices.Delete(w.dirty, 0, len(records)); len(w.dirty) == 0 {
			w.lastNumber++
			next.number = w.lastNumber
		}
		w.open = append(w.open, next)
		p.service.Appends.StartAppend(&appends.Request{
			Group: p.group.ID, Batch: batch.Build(records), RequiredTerm: p.term, WaitForAdmission: true, Timeout: writeTimeout,
			UsesDiskReserve: true, // see partition.isDiskFull
			Done: func(result appends.Result) {
				next.isDone, next.err = true, result.Err
				w.finishWrites()
			},
		})
	}
}

// finishWrites takes the outcomes in the order of the writes.
func (w *writer) finishWrites() {
	for len(w.open) > 0 && w.open[0].isDone {
		finished := w.open[0]
		w.open = slices.Delete(w.open, 0, 1)
		if finished.err == nil {
			w.committedNumber = max(w.committedNumber, finished.number)
			continue
		}
		for _, later := range w.open {
			later.number = 0 // It commits no number, because only the repetition completes what precedes it.
		}
		for _, e := range finished.entries {
			if !e.isDirty {
				e.isDirty, w.dirty = true, append(w.dirty, e)
			}
		}
		w.scheduleWrite(sweepInterval)
	}
	w.scheduleWrite(0)
	w.answerWaiters(nil, func(waiting *waiter) bool { return waiting.number <= w.committedNumber })
	if p := w.partition; !p.isCurrent() {
		p.close()
	}
}

// answerWaiters answers the selected waiters with err, which may be nil.
func (w *writer) answerWaiters(err error, isSelected func(*waiter) bool) {
	var selected []func(error)
	w.waiters = slices.DeleteFunc(w.waiters, func(waiting waiter) bool {
		if isSelected(&waiting) {
			selected = append(selected, waiting.done)
			return true
		}
		return false
	})
	for _, done := range selected {
		done(err)
	}
}
