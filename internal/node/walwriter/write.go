package walwriter

import (
	"errors"
	"time"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

const (
	walRetryDelay = 250 * time.Millisecond
	// walProbeInterval makes an idle node save its peers' positions, and notice a failed disk.
	walProbeInterval = time.Second
	// LazySaveDelay is how long lazy state waits for another write; see ProbeIfIdle.
	LazySaveDelay = 100 * time.Millisecond
	// maxKeptBufferBytes is the largest write buffer that is reused, unless the WAL takes that much in a quarter of a
	// second: growing a new one for each write would slow down a node that is already behind.
	maxKeptBufferBytes = 4 << 20
)

// Pin is the oldest WAL write that a replica or the node's own state still needs.
type Pin struct {
	Sequence uint64
	Position int64
}

// SyncWaiter is a replica or a shard with records in a write.
type SyncWaiter interface{ HandleWALSync(sequence uint64) }

type writeWaiters struct {
	replicas  []SyncWaiter
	callbacks []func()
}

func (w *Writer) GetOpenPin() Pin { return Pin{w.openSequence, w.position} }

// AfterSync runs callback once everything saved so far is durable.
func (w *Writer) AfterSync(callback func()) {
	w.openWaiters.callbacks = append(w.openWaiters.callbacks, callback)
	w.isNeeded = true
}

// StartWrite writes the open records if any needs it. After a positive retryDelay the caller must call it again.
func (w *Writer) StartWrite() (retryDelay time.Duration) {
	if !w.isNeeded || w.isWriting || w.IsStopped() {
		return 0
	}
	if delay := w.Scheduler.GetWALDelay(); delay > 0 {
		return delay
	}
	if len(w.openWaiters.replicas) > 0 {
		w.groupWriteStart = w.Now()
	}
	w.Events.HandleWALWriteStart()
	isPadded := w.savePendingErasure()
	countedBytes := w.saveOmittedBytes()
	w.writing, w.open.Buffer = w.open.Buffer, w.writing
	w.writingWaiters, w.openWaiters = w.openWaiters, w.writingWaiters
	w.writingPartOffsets, w.openPartOffsets = w.openPartOffsets, nil
	w.openSequence++
	w.position += vfs.AlignUp(int64(len(w.writing))+1) + int64(countedBytes)
	w.isNeeded, w.isWriting, w.writeStart = false, true, w.Now()
	w.attemptWrite(w.oldestPin.Sequence, !isPadded && w.shouldCompress(w.writing))
	return 0
}

func (w *Writer) attemptWrite(releaseBefore uint64, shouldCompress bool) {
	if w.extendLog(len(w.writing)); !w.log.CanAppend(len(w.writing)) {
		w.extension.resumeWrite = func() { w.attemptWrite(releaseBefore, shouldCompress) }
		return
	}
	var usage vfs.Usage
	var duration time.Duration
	var freeBytes int64
	layout := writeLayout{partOffsets: w.writingPartOffsets}
	var err error
	log, payload, shouldRetain := w.log, w.writing, w.IsRetaining()
	erasing := w.planErasureStep(releaseBefore)
	w.Scheduler.ObserveWALStart()
	w.Loop.Go(func() {
		if shouldRetain {
			payload, layout.moves = w.retention.sortRecords(payload)
		}
		if shouldCompress {
			payload = w.compressor.compressPayload(payload)
		}
		start := w.Loop.Now()
		usage, err = log.Append(payload, releaseBefore)
		duration, freeBytes = w.Loop.Now()-start, log.GetFreeBytes()
		if err == nil && erasing.isDue {
			usage.Add(w.runErasureStep(log, &erasing))
		}
	}, func() {
		w.Scheduler.ObserveWALDone(usage)
		if err != nil && w.writeError == nil {
			w.Logger.Error("WAL write failed; retrying", "error", err)
		}
		w.writeError, w.freeBytes, w.busyTime = err, freeBytes, w.busyTime+duration
		switch {
		case w.IsStopped():
			w.isWriting = false
			w.Events.FinishStop()
		case errors.Is(err, wal.ErrPayloadTooLarge):
			// Nothing in it was acknowledged, so the next start loses nothing.
			w.isWriting = false
			w.Events.HaltWithError(err)
		case err != nil:
			// Nothing of the failed attempt is trusted: the whole payload is written again.
			w.Loop.After(walRetryDelay, func() { w.attemptWrite(releaseBefore, shouldCompress) })
		default:
			if len(payload) == len(w.writing) {
				layout.address = log.GetLastAddress()
			}
			w.retention.addWrite(layout, shouldRetain, releaseBefore)
			w.observeLog(log)
			if erasing.isDue {
				w.finishErasureStep(erasing)
			}
			w.finishPadding(duration)
			w.Events.HandleWALWriteEnd(duration)
			w.compressor.observeWrite(len(payload), shouldCompress && len(payload) == len(w.writing))
			w.finishWrite()
		}
	})
}

func (w *Writer) finishWrite() {
	w.isWriting = false
	w.syncedSequence++
	w.writing, w.omitted.writing = w.writing[:0], 0
	if cap(w.writing) > max(maxKeptBufferBytes, int(w.byteRate.PerSecond/4)) {
		w.writing = nil
	}
	waiters := &w.writingWaiters
	for _, waiter := range waiters.replicas {
		waiter.HandleWALSync(w.syncedSequence)
	}
	for _, callback := range waiters.callbacks {
		callback()
	}
	clear(waiters.replicas)
	waiters.replicas, waiters.callbacks = waiters.replicas[:0], nil
}

// ProbeIfIdle requests a write every walProbeInterval. With hasLazyState, which the next write would carry, it does
// so after LazySaveDelay if a replica has written recently.
func (w *Writer) ProbeIfIdle(hasLazyState bool) {
	idleTime := w.Now() - w.writeStart
	isLazySaveDue := hasLazyState && idleTime >= LazySaveDelay && w.Now()-w.groupWriteStart < walProbeInterval
	if !w.isWriting && (idleTime >= walProbeInterval || isLazySaveDue) {
		w.isNeeded = true
	}
}

// StartWriter continues log, of which decoder has read everything. nodePin is that of the last RecordNodeState.
func (w *Writer) StartWriter(log *wal.Log, decoder *Decoder, nodePin Pin) {
	w.log, w.freeBytes = log, log.GetFreeBytes()
	w.syncedSequence, w.openSequence = log.GetLastSequence(), log.GetLastSequence()+1
	w.position, w.nodePin = decoder.position, nodePin
	w.retention.locator.firstSequence = w.openSequence
	if decoder.erasureDelay > 0 {
		w.erasure.dueTime = w.Now() + max(decoder.erasureDelay, minErasureDelay)
	}
	w.observeLog(log)
}

// observeLog takes the state of a log that is not being written.
func (w *Writer) observeLog(log *wal.Log) {
	w.missingFileCount = max(wal.DefaultFileCount-log.GetFileCount(), 0)
	w.erasure.paddingBytes = log.GetUnwrittenRetainedBytes()
	w.retention.observeLog(log)
}

// CloseLog blocks. No write or extension may be in progress.
func (w *Writer) CloseLog() error {
	w.finishExtension()
	return w.log.Close()
}

// RequestWrite starts a write after this batch of tasks, even if only lazy records are open.
func (w *Writer) RequestWrite() { w.isNeeded = true }

// AddSyncWaiter notifies waiter once the open records are durable.
func (w *Writer) AddSyncWaiter(waiter SyncWaiter) {
	w.openWaiters.replicas = append(w.openWaiters.replicas, waiter)
}
