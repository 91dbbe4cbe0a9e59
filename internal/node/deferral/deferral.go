// Package deferral lets a congested disk write incompressible batches once. While the flush is deferred, the WAL retains
// its files and segments get references to them. This package decides when, later replaces the references by ordinary
// blocks, and deletes the files. journal/deferred-flush.md gives the reasons. It also trims expired records from the
// first segment of a replica when space is short, which is the same kind of rewrite.
package deferral

import (
	"cmp"
	"time"

	"pacelog/internal/load"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/iosched"
)

const (
	surveyInterval = 100 * time.Millisecond
	// minBacklogDuration is how long a backlog of the flush must last to show a lack of bandwidth.
	minBacklogDuration = 500 * time.Millisecond
	// retryDelay follows a failure to retain or delete files, or to materialize references.
	retryDelay = time.Second
	// failureDelay follows an I/O error of a job.
	failureDelay = 5 * time.Second
	// alternationPeriod is that of Experiments.AlternateDeferral.
	alternationPeriod = 7 * time.Second
)

// Manager owns the retained files that the WAL has released.
type Manager struct {
	*process.Context
	Dependencies

	policy     policy
	resumeTime time.Duration // of the retention of files, after an error
	survey     survey        // the latest

	isBackfillWaiting bool          // as of the latest survey
	backlogStartTime  time.Duration // 0 while the flush has no backlog

	releasedFiles []int // sorted; some store or queued write may refer to them
	unusedFiles   []int // wait for their deletion
	isDeleting    bool

	jobs      []job
	stepCount int // the reads, writes and pauses of the current round that have not ended

	isTrimming bool
}

// Init must precede any other call.
func (m *Manager) Init(context *process.Context, dependencies Dependencies) {
	m.Context, m.Dependencies = context, dependencies
}

// groupState is this package's state for one replica.
type groupState struct {
	isMaterializing bool
	isInterrupted   bool
	retryTime       time.Duration
	unreadable      []unreadableExtent
	lastTrim        trimAttempt
}

var groupKey = attachment.Register[groupState](&group.Registry)

func getState(g *group.Group) *groupState { return groupKey.Get(g.Attachments) }

// Status is a snapshot for reports.
type Status struct {
	IsDeferring bool `json:"is_deferring"`
	// RetainedBytes is the size of the retained WAL files that a restart would not replay.
	RetainedBytes int64 `json:"retained_bytes"`
	// ReferencedBytes is the size of the batches for which segments hold references.
	ReferencedBytes int64 `json:"referenced_bytes"`
}

// GetStatus returns the figures of the latest survey.
func (m *Manager) GetStatus() Status {
	return Status{
		IsDeferring: m.WAL.IsRetaining(), ReferencedBytes: m.survey.referencedBytes,
		RetainedBytes: int64(len(m.releasedFiles)+len(m.unusedFiles)) * m.getFileBytes(),
	}
}

// checkFlushBehind ignores a brief backlog that delays no append, as when many groups fill a block at the same time.
func (m *Manager) checkFlushBehind() bool {
	if m.Load.Backlog <= load.BacklogThreshold/2 {
		m.backlogStartTime = 0
		return false
	}
	m.backlogStartTime = cmp.Or(m.backlogStartTime, m.Now())
	return m.Now()-m.backlogStartTime >= minBacklogDuration || 2*m.Load.Commits.Missed > m.Load.Commits.Total
}

// TickDeferral starts or ends the deferral, and the background work that follows from it.
func (m *Manager) TickDeferral() {
	if m.IsStopped() {
		return // its list of replicas is empty
	}
	if m.IsDue(surveyInterval, 0) {
		m.survey = m.surveyStores()
		m.isBackfillWaiting = m.checkBackfillWaiting()
		m.queueUnusedFiles()
		m.deleteNextFile()
		m.Scheduler.SetPressure(iosched.DeferredRead, m.getJobPressure())
		m.Scheduler.SetPressure(iosched.DeferredWrite, m.getJobPressure())
		m.startJobs()
		m.startRound()
	}
	if m.IsDue(trimSurveyInterval, 0) {
		m.startTrim()
	}
	if err := m.WAL.TakeRetentionError(); err != nil {
		m.Logger.Warn("could not retain WAL files; will retry", "error", err)
		m.resumeTime = m.Now() + retryDelay
	}
	disk := m.Scheduler.GetStatus()
	m.policy.addSample(m.Now(), sample{
		walBusyShare: m.WAL.GetBusyShare(), isThrottled: disk.WriteBytesPerSecond < disk.ReadBytesPerSecond,
		walBytes: disk.WALUsage.WrittenBytes, flush: m.Flusher.GetOutput(),
		diskBytesPerSecond: m.Load.Device.BytesPerSecond, hasBacklog: m.checkFlushBehind() || m.Load.IsSaturated(),
		isBackfillWaiting: m.isBackfillWaiting,
	})
	isNeeded := m.policy.isDeferring || m.policy.isServingBackfill
	if m.Config.Experiments.AlternateDeferral {
		isNeeded = (m.Now()-m.GetStartTime())%alternationPeriod < alternationPeriod*3/4
	}
	m.WAL.SetRetaining(isNeeded && m.canDefer(), m.getLogID())
}

// canDefer is false while compaction limits the appends, because it reads references slowly.
func (m *Manager) canDefer() bool {
	isDiskWorking := m.Disk.GetStoreError() == nil && m.WAL.GetWriteError() == nil && m.Now() >= m.resumeTime
	return !m.Config.Experiments.DisableDeferral &&
		isDiskWorking && m.hasFreeSpace() && m.getUrgency() < 1 && !m.Compactor.HasUrgentDebt()
}

// getLogID returns the name of the current WAL in references. No incarnation is 0.
func (m *Manager) getLogID() int64 { return int64(m.Directory.GetIncarnation()) }

func (m *Manager) getFileBytes() int64 {
	locator := m.WAL.GetLocator()
	return locator.GetFiles().FileBytes
}
