package deferral

import (
	"errors"

	"pacelog/internal/node/group"
	"pacelog/internal/node/stores"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// maxMaterializerCount bounds the replicas whose references are replaced at once. Each issues one small read at a time.
const maxMaterializerCount = 4

// shouldMaterialize leaves references alone during a deferral, because retention or compaction may remove them first.
// On a full disk it uses the reserve only if that frees space.
func (m *Manager) shouldMaterialize() bool {
	if m.Disk.IsFull() {
		return m.getDeadBytes() > m.survey.referencedBytes/4
	}
	return !m.WAL.IsRetaining() || m.getUrgency() > 0 || m.survey.hasOtherWAL
}

// startMaterializers takes the oldest references first, which frees the oldest files.
func (m *Manager) startMaterializers() {
	m.Scheduler.SetPressure(iosched.DeferredRead, m.getUrgency())
	m.Scheduler.SetPressure(iosched.DeferredWrite, m.getUrgency())
	for m.survey.referencedBytes > 0 && m.materializerCount < maxMaterializerCount && m.shouldMaterialize() {
		g := m.findOldestReferrer()
		if g == nil {
			return
		}
		job := m.Stores.GetStore(g).NewMaterializer(g.GetState().LogStart, !m.Config.Experiments.DisableCompression)
		if job == nil { // its references are not synced yet, or wait for their deletion
			getState(g).retryTime = m.Now() + retryDelay
			continue
		}
		m.materializerCount++
		getState(g).isMaterializing = true
		m.runReadStep(g, job)
	}
}

func (m *Manager) findOldestReferrer() (oldest *group.Group) {
	for _, g := range m.Groups.ListGroups() {
		references := &g.GetCoverage().References
		if references.RawBytes == 0 || !m.canStartJob(g) {
			continue
		}
		if oldest == nil || references.FirstAppendTime < oldest.GetCoverage().References.FirstAppendTime {
			oldest = g
		}
	}
	return oldest
}

// canStartJob lets a compaction go first, because it replaces references too.
func (m *Manager) canStartJob(g *group.Group) bool {
	return m.Stores.HasOpenStore(g) && !m.IsMaterializing(g) && m.Now() >= getState(g).retryTime &&
		!m.Compactor.IsCompacting(g) && (!m.Compactor.IsWaitingForSlot(g) || m.getUrgency() > 0)
}

// IsMaterializing reports that no compaction of the replica may start: a store takes one rewrite at a time.
func (m *Manager) IsMaterializing(g *group.Group) bool { return getState(g).isMaterializing }

func (m *Manager) runReadStep(g *group.Group, job *segment.Materializer) {
	maxBytes := int(min(stores.StepBytes, m.Scheduler.GetWindowBytes(iosched.DeferredWrite)))
	encodedBytes := 0
	m.Stores.RunStoreJob(g, iosched.DeferredRead, maxBytes, func(*segment.Store) (usage vfs.Usage, err error) {
		encodedBytes, usage, err = job.ReadStep(maxBytes)
		return usage, err
	}, func(err error) {
		if err != nil || g.IsClosed {
			m.finishJob(g, job, err)
		} else {
			m.runWriteStep(g, job, encodedBytes)
		}
	})
}

func (m *Manager) runWriteStep(g *group.Group, job *segment.Materializer, encodedBytes int) {
	isDone := false
	m.Stores.RunStoreJob(g, iosched.DeferredWrite, encodedBytes, func(*segment.Store) (usage vfs.Usage, err error) {
		isDone, usage, err = job.WriteStep()
		return usage, err
	}, func(err error) {
		if err != nil || g.IsClosed || isDone {
			m.finishJob(g, job, err)
		} else {
			m.runReadStep(g, job)
		}
	})
}

// finishJob deletes the replaced segment or the unfinished output.
func (m *Manager) finishJob(g *group.Group, job *segment.Materializer, jobErr error) {
	// These only mean that retention or damage has removed a part of the source.
	if errors.Is(jobErr, segment.ErrNotHeld) || errors.Is(jobErr, segment.ErrRewriteConflict) || errors.Is(jobErr, vfs.ErrDamaged) {
		jobErr = nil
	}
	m.Stores.RunStoreJob(g, iosched.Deletion, 0, func(*segment.Store) (vfs.Usage, error) {
		return vfs.Usage{}, job.Discard()
	}, func(err error) {
		if err = errors.Join(jobErr, err); err != nil && !g.IsClosed {
			m.Logger.Warn("deferred flush failed; retrying", "group", g.ID, "error", err)
			getState(g).retryTime = m.Now() + 5*retryDelay
		}
		m.materializerCount--
		getState(g).isMaterializing = false
		m.Stores.DeleteObsoleteSegments(g)
		m.startMaterializers()
	})
}
