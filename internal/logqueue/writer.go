// Package logqueue keeps a log's destination from blocking the program that logs.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedBytes bounds the lines that the destination has not taken. Further lines are dropped.
	maxQueuedBytes = 1 << 20
	flushTimeout   = 2 * time.Second
)

// Writer passes each line to its destination from another goroutine, in order and with one write per line.
type Writer struct {
	destination io.Writer
	reportDrops func(lineCount int64)

	mutex       sync.Mutex
	lines       [][]byte
	queuedBytes int
	// takenCount counts the lines that the destination has taken or refused, of acceptedCount that were queued.
	acceptedCount, takenCount   int64
	waiters                     []waiter // by acceptedCount
	droppedCount, reportedCount int64
	drained                     chan struct{} // nil while no goroutine writes
	isSynchronous               bool
}

type waiter struct {
	acceptedCount int64
	notify        func()
}

// New returns a Writer. reportDrops, which may log, is called when the destination works again after lines were lost.
func New(destination io.Writer, reportDrops func(lineCount int64)) *Writer {
	return &Writer{destination: destination, reportDrops: reportDrops}
}

// Write queues or drops line, and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
	} else {
		w.lines = append(w.lines, bytes.Clone(line))
		w.queuedBytes += len(line)
		w.acceptedCount++
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeLines()
	}
	isSynchronous := w.isSynchronous
	w.mutex.Unlock()
	if isSynchronous {
		w.PrepareForExit()
	}
	return len(line), nil
}

// PrepareForExit waits up to flushTimeout for the queue to drain, and makes each later Write do so too.
func (w *Writer) PrepareForExit() {
	w.mutex.Lock()
	w.isSynchronous = true
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}

// NotifyAfterQueuedLines calls notify once no line that is queued now remains. notify must neither block nor use w. The
// caller bounds the calls that wait.
func (w *Writer) NotifyAfterQueuedLines(notify func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.waiters = append(w.waiters, waiter{w.acceptedCount, notify})
	w.notifyWaiters()
}

func (w *Writer) notifyWaiters() {
	for ; len(w.waiters) > 0 && w.waiters[0].acceptedCount <= w.takenCount; w.waiters = w.waiters[1:] {
		w.waiters[0].notify()
	}
}

// GetDroppedCount returns the number of lines that found the queue full, or that the destination refused.
func (w *Writer) GetDroppedCount() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.droppedCount
}

func (w *Writer) writeLines() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 {
		line := w.lines[0]
		w.lines = w.lines[1:]
		w.mutex.Unlock()
		_, err := w.destination.Write(line)
		w.mutex.Lock()
		w.queuedBytes -= len(line)
		w.takenCount++
		w.notifyWaiters()
		if err != nil {
			w.droppedCount++
		} else if lineCount := w.droppedCount - w.reportedCount; lineCount > 0 && len(w.lines) == 0 && !w.isSynchronous {
			w.reportedCount = w.droppedCount
			w.mutex.Unlock()
			w.reportDrops(lineCount)
			w.mutex.Lock()
		}
	}
	close(w.drained)
	w.lines, w.drained = nil, nil
}
