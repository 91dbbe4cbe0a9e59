package walwriter

import (
	"time"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

// A topic's erasure deadline also binds the WAL. While such a topic is written, the writer runs rounds: every replica gets a
// new base, which releases all earlier writes, and then the log erases those. See journal/bugs/bug-erased-values-stay-in-wal.md.

const (
	// A round starts a lag divided by erasureLagDivisor after a write. A dictionary can repeat a value until its compaction,
	// which leaves three eighths of the lag.
	erasureLagDivisor = 8
	minErasureDelay   = 500 * time.Millisecond
	// erasureBaseRate, in bytes per second, bounds the cost of the rounds' bases on a node with many replicas.
	erasureBaseRate = 1 << 20
	// erasureStepBytes are erased after one write. The next step waits erasurePauseFactor times as long as that took.
	erasureStepBytes   = 256 << 10
	erasurePauseFactor = 7
	erasureRetryDelay  = time.Second
)

type erasure struct {
	// dueTime, unless 0, is when the next round starts. notedSequence is the last write for which it was requested.
	dueTime       time.Duration
	notedSequence uint64
	// end is the first write that the running round leaves, or zero without one.
	end          Pin
	isReleased   bool // everything before end is, and the log is erasing it
	stepTime     time.Duration
	hasLoggedErr bool
	// paddingBytes remain in the retained files. isPadding holds during a write that fills some of them.
	paddingBytes int64
	isPadding    bool
}

// erasureStep is the erasing that follows one write.
type erasureStep struct {
	isDue, isFirst, isDone bool
	duration               time.Duration
	err                    error
}

// RequestErasure notes that the writes so far have records that must be gone within maxLag of their replacement.
func (w *Writer) RequestErasure(maxLag time.Duration) {
	e := &w.erasure
	delay := max(maxLag/erasureLagDivisor, minErasureDelay, time.Duration(w.baseBytes+w.rebaseBytes)*time.Second/erasureBaseRate)
	if e.notedSequence = w.openSequence; e.dueTime == 0 || w.Now()+delay < e.dueTime {
		e.dueTime = w.Now() + delay
	}
}

// GetErasurePosition returns the position below which every pin is old, because a round waits for it.
func (w *Writer) GetErasurePosition() int64 { return w.erasure.end.Position }

// TickErasure starts a round, and requests the writes that it needs. The files of a deferred flush have their own deadline.
func (w *Writer) TickErasure() {
	e := &w.erasure
	if e.end != (Pin{}) && e.dueTime == 0 && w.IsRetaining() {
		e.dueTime = w.Now() // files leave the ring before this round has erased them
	}
	if w.isRoundDue() && e.paddingBytes == 0 && !w.extension.isRunning && !w.extension.isCreated {
		if e.end, e.dueTime = w.GetOpenPin(), 0; e.notedSequence >= e.end.Sequence {
			e.dueTime = w.Now() + minErasureDelay
		}
	}
	if w.isErasureStepDue(w.oldestPin.Sequence) || w.isPaddingDue() {
		w.isNeeded = true
	}
}

func (w *Writer) isRoundDue() bool {
	e := &w.erasure
	return e.end == Pin{} && e.dueTime != 0 && w.Now() >= e.dueTime && !w.IsRetaining()
}

// isPaddingDue reports that a round waits for the log to pass its retained files. They are never erased, because segments
// may refer to them, and only a released one is deleted.
func (w *Writer) isPaddingDue() bool {
	e := &w.erasure
	return e.paddingBytes > 0 && !e.isPadding && w.isRoundDue() && w.Now() >= e.stepTime
}

// savePendingErasure ends each payload until the last round is done. The replica that has requested that round may be gone
// after a restart. The record has the delay until the round in milliseconds, and then any padding that is due.
func (w *Writer) savePendingErasure() (isPadded bool) {
	e := &w.erasure
	if e.dueTime == 0 && e.end == (Pin{}) {
		return false
	}
	delayMillis := int64(1)
	if e.end == (Pin{}) {
		delayMillis = max((e.dueTime - w.Now()).Milliseconds(), 1)
	}
	record := w.BeginRecord(recordOmittedBytes, 0)
	record.PutUint(uint64(delayMillis))
	if isPadded = w.isPaddingDue(); isPadded {
		record.Buffer, e.isPadding = append(record.Buffer, make([]byte, min(e.paddingBytes, erasureStepBytes))...), true
	}
	w.EndRecord(true)
	return isPadded
}

// finishPadding follows each successful write, which took duration.
func (w *Writer) finishPadding(duration time.Duration) {
	if e := &w.erasure; e.isPadding {
		e.isPadding, e.stepTime = false, w.Now()+erasurePauseFactor*duration
	}
}

func (w *Writer) isErasureStepDue(releaseBefore uint64) bool {
	e := &w.erasure
	return e.end != Pin{} && releaseBefore >= e.end.Sequence && w.Now() >= e.stepTime
}

func (w *Writer) planErasureStep(releaseBefore uint64) erasureStep {
	return erasureStep{isDue: w.isErasureStepDue(releaseBefore), isFirst: !w.erasure.isReleased}
}

// runErasureStep follows a successful Append, off the loop.
func (w *Writer) runErasureStep(log *wal.Log, step *erasureStep) (usage vfs.Usage) {
	if step.isFirst {
		log.StartErasure()
	}
	start := w.Loop.Now()
	usage, step.isDone, step.err = log.EraseReleased(erasureStepBytes)
	step.duration = w.Loop.Now() - start
	return usage
}

func (w *Writer) finishErasureStep(step erasureStep) {
	e := &w.erasure
	e.isReleased, e.stepTime = !step.isDone, w.Now()+erasurePauseFactor*step.duration
	if step.err != nil {
		if e.stepTime += erasureRetryDelay; !e.hasLoggedErr {
			w.Logger.Error("cannot erase released records in the WAL, so values may outlast max.compaction.lag.ms", "error", step.err)
		}
		e.hasLoggedErr = true
	}
	if step.isDone {
		e.end, e.hasLoggedErr = Pin{}, false
	}
}
