package deferral

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	// The jobs may use this part of the memory limit. Each holds up to one block.
	jobMemoryDivisor = 12
	maxReadBytes     = 1 << 20
)

// job materializes one extent of a replica, whose store it keeps open.
type job struct {
	*segment.Materializer
	group *group.Group
}

// shouldMaterialize leaves references alone during a deferral, because retention or compaction may remove them first.
// On a full disk it uses the reserve only if that frees space.
func (m *Manager) shouldMaterialize() bool {
	if m.Disk.IsFull() {
		return m.getDeadBytes() > m.survey.referencedBytes/4
	}
	return !m.WAL.IsRetaining() || m.getUrgency() > 0 || m.survey.hasOtherWAL
}

// startJobs takes the oldest references first, which frees the oldest files.
func (m *Manager) startJobs() {
	if m.survey.referencedBytes == 0 || !m.shouldMaterialize() {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(m.Groups.ListActiveGroups()), func(g *group.Group) bool { return !m.canStartJob(g) })
	slices.SortStableFunc(candidates, func(a, b *group.Group) int {
		return cmp.Compare(a.GetCoverage().References.FirstAppendTime, b.GetCoverage().References.FirstAppendTime)
	})
	for _, g := range candidates {
		m.startJob(g)
	}
}

func (m *Manager) canStartJob(g *group.Group) bool {
	return !g.IsClosed && g.GetCoverage().References.RawBytes > 0 && m.Stores.HasOpenStore(g) && !m.IsMaterializing(g) &&
		m.Now() >= getState(g).retryTime && !m.Compactor.IsRewriting(g) &&
		(m.isNearOldestReference(g) || m.findDueExtent(g) != nil)
}

// isNearOldestReference keeps the jobs together. Further ahead they would take space and free no file.
func (m *Manager) isNearOldestReference(g *group.Group) bool {
	next := m.getNextReferences(g)
	return next.RawBytes > 0 && findFirstFile(next, m.getLogID())-segment.MaxReferencedFileCount/2 <= m.survey.firstFile
}

func (m *Manager) getMaxJobCount(g *group.Group) int {
	return int(m.Config.MemoryLimitBytes) / jobMemoryDivisor / m.Stores.GetStore(g).GetBlockBytes()
}

func (m *Manager) startJob(g *group.Group) {
	if len(m.jobs) >= m.getMaxJobCount(g) {
		return
	}
	start := getState(g).getUnreadableEnd()
	if due := m.findDueExtent(g); due != nil && !m.isNearOldestReference(g) {
		start, due.retryTime = due.Start, m.Now()+failureDelay
	}
	start = max(start, g.GetState().LogStart)
	materializer := m.Stores.GetStore(g).NewMaterializer(start, !m.Config.Experiments.DisableCompression)
	if materializer == nil { // its references are not synced yet, or wait for their deletion
		m.Stores.DeleteObsoleteSegments(g) // they may have been written below the log start after the last deletion
		getState(g).retryTime = m.Now() + retryDelay
		return
	}
	m.Stores.AcquireStore(g)
	m.jobs, getState(g).isMaterializing = append(m.jobs, job{materializer, g}), true
}

// IsMaterializing reports that no compaction pass of the replica may start: a store takes one rewrite at a time.
func (m *Manager) IsMaterializing(g *group.Group) bool { return getState(g).isMaterializing }

// InterruptJob ends the replica's job soon, and leaves time for a compaction pass to start.
func (m *Manager) InterruptJob(g *group.Group) {
	getState(g).isInterrupted, getState(g).retryTime = true, m.Now()+retryDelay
}

// getJobPressure also speeds up the round for which a compaction pass waits.
func (m *Manager) getJobPressure() float64 {
	const interruptedPressure = 0.5
	if slices.ContainsFunc(m.jobs, func(current job) bool { return getState(current.group).isInterrupted }) {
		return max(m.getUrgency(), interruptedPressure)
	}
	return m.getUrgency()
}

// commitEarly keeps the job's progress. Otherwise frequent compaction passes could keep old references for good.
func (m *Manager) commitEarly(current job) {
	if current.Truncate() {
		m.runWriteStep(current, 0)
	} else {
		m.abandonJob(current, nil)
	}
}

// startRound reads once for all jobs, and then writes the blocks which that has completed.
func (m *Manager) startRound() {
	if m.stepCount > 0 {
		return
	}
	var materializers []*segment.Materializer
	for _, current := range slices.Clone(m.jobs) {
		switch {
		case current.group.IsClosed || m.Disk.IsFull() && !m.shouldMaterialize(): // a paused job's output takes space
			m.abandonJob(current, nil)
		case getState(current.group).isInterrupted:
			m.commitEarly(current)
		default:
			materializers = append(materializers, current.Materializer)
		}
	}
	if len(materializers) == 0 || m.stepCount > 0 {
		return
	}
	m.stepCount++
	if !m.shouldMaterialize() {
		m.Loop.After(surveyInterval, m.finishStep)
		return
	}
	// In an overload the window is smallest, and each round waits in a long disk queue.
	urgentBytes := int64(min(m.getUrgency(), 1) * maxReadBytes)
	maxBytes := min(max(m.Scheduler.GetWindowBytes(iosched.DeferredRead), urgentBytes), maxReadBytes)
	m.Scheduler.SubmitJob(iosched.Job{Class: iosched.DeferredRead, EstimatedBytes: int(maxBytes), Run: func() vfs.Usage {
		return segment.GatherReferences(materializers, maxBytes)
	}, Done: func() {
		for _, current := range slices.Clone(m.jobs) {
			m.startWrite(current)
		}
		m.finishStep()
	}})
}

func (m *Manager) finishStep() {
	m.stepCount--
	m.startRound()
}

func (m *Manager) startWrite(current job) {
	byteCount, err := current.GetPendingWrite()
	if err != nil {
		m.abandonJob(current, err)
	} else if byteCount > 0 {
		m.runWriteStep(current, byteCount)
	}
}

func (m *Manager) runWriteStep(current job, byteCount int) {
	m.stepCount++
	g, isDone := current.group, false
	m.Stores.RunStoreJob(g, iosched.DeferredWrite, byteCount, func(*segment.Store) (usage vfs.Usage, err error) {
		isDone, usage, err = current.WriteStep()
		return usage, err
	}, func(err error) {
		if err != nil {
			m.abandonJob(current, err)
		} else if isDone {
			m.finishJob(current)
		}
		m.finishStep()
	})
}

func (m *Manager) removeJob(removed job) {
	m.jobs = slices.DeleteFunc(m.jobs, func(other job) bool { return other == removed })
}

// finishJob continues with the replica's next extent before the reads pass it, unless older references may be waiting.
func (m *Manager) finishJob(finished job) {
	g := finished.group
	hadRoom := len(m.jobs) < m.getMaxJobCount(g)
	m.removeJob(finished)
	m.releaseGroup(g)
	if hadRoom && m.canStartJob(g) {
		m.startJob(g)
	}
}

func (m *Manager) abandonJob(abandoned job, cause error) {
	g := abandoned.group
	// These only mean that retention or damage has removed a part of the source.
	isSourceChanged := errors.Is(cause, segment.ErrNotHeld) || errors.Is(cause, segment.ErrRewriteConflict) ||
		errors.Is(cause, vfs.ErrDamaged)
	if cause != nil && !isSourceChanged && !g.IsClosed {
		m.LogSummary.AddEvent("deferred flush failed; retrying", describeCause(cause), g.ID)
		if _, readErr := abandoned.GetPendingWrite(); readErr != nil {
			m.noteUnreadableExtent(g, abandoned.Source)
		} else {
			getState(g).retryTime = m.Now() + failureDelay
		}
	}
	m.removeJob(abandoned)
	if m.IsStopped() {
		m.releaseGroup(g)
		return
	}
	m.Stores.RunStoreJob(g, iosched.Deletion, 0, func(*segment.Store) (vfs.Usage, error) {
		return vfs.Usage{}, abandoned.Discard()
	}, func(error) { m.releaseGroup(g) }) // segment.Open removes an output that stays
}

// describeCause omits the paths, so that the failures of many replicas share a line of the log.
func describeCause(err error) string {
	if number, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return number.Error()
	}
	return err.Error()
}

func (m *Manager) releaseGroup(g *group.Group) {
	getState(g).isMaterializing, getState(g).isInterrupted = false, false
	m.Stores.DeleteObsoleteSegments(g)
	m.Stores.ReleaseStore(g)
}
