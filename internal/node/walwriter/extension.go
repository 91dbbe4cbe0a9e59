package walwriter

import (
	"time"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

const (
	// extensionLeadTime of writes must fit into the files that the log has, so that no write waits for new ones.
	extensionLeadTime = 250 * time.Millisecond
	// extensionRetryDelay follows a failure. A write that needs a file still adds it.
	extensionRetryDelay = time.Second
)

// extension is the writer's state for adding files beside the writes.
type extension struct {
	isRunning   bool
	isCreated   bool // the job has ended, but a write may be using the log
	retryTime   time.Duration
	resumeWrite func() // not nil while a write waits for the job
}

// IsExtending reports that a job is using the log's directory.
func (w *Writer) IsExtending() bool { return w.extension.isRunning }

// planExtension returns the files that the log lacks for a write of payloadBytes and those that follow soon, or nil.
func (w *Writer) planExtension(payloadBytes int) *wal.Extension {
	leadBytes := int(w.getPositionRate() * extensionLeadTime.Seconds())
	switch {
	case w.Now() < w.extension.retryTime || w.isDiskFull || w.IsStopped():
		return nil
	case w.IsRetaining():
		return w.log.PlanRetention(payloadBytes + max(leadBytes, int(w.Limits.WALGeometry.FileBytes)))
	}
	return w.log.PlanGrowth(int64(leadBytes))
}

// extendLog precedes a write of payloadBytes.
func (w *Writer) extendLog(payloadBytes int) {
	w.finishExtension()
	planned, isRetaining := w.planExtension(payloadBytes), w.IsRetaining()
	if planned == nil {
		return
	}
	var err error
	e := &w.extension
	e.isRunning = true
	w.Scheduler.StartForegroundJob(iosched.Job{Class: iosched.Flush, Run: func() (usage vfs.Usage) {
		usage, err = planned.CreateFiles()
		return usage
	}, Done: func() {
		e.isRunning, e.isCreated = false, true
		if err != nil {
			e.retryTime = w.Now() + extensionRetryDelay
		}
		if err != nil && isRetaining {
			w.retention.err = err
		}
		if resumeWrite := e.resumeWrite; resumeWrite != nil {
			e.resumeWrite = nil
			resumeWrite()
		} else if w.IsStopped() {
			w.Events.FinishStop()
		}
	}})
}

// finishExtension requires that no write uses the log.
func (w *Writer) finishExtension() {
	if w.extension.isCreated {
		w.extension.isCreated = false
		w.log.FinishExtension()
	}
}
