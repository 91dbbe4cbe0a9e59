package deferral

import (
	"math"

	"pacelog/internal/load"
	"pacelog/internal/storage/segment"
)

// The bounds on disk space, in multiples of Limits.WALLimitBytes, which is 16 WAL files by default.
const (
	// minFreeFactor, plus twice the reserve and a quarter of the retained files, must be free during a deferral:
	// materialization writes before it frees.
	minFreeFactor = 4
	// deadAllowanceFactor of retained space may always be dead. It covers what deletion by whole segments leaves.
	deadAllowanceFactor = 16
)

// survey is what all replicas need of retained files at one time.
type survey struct {
	// isComplete is false while a replica that a restart would find has no open store, or an unread segment.
	isComplete bool
	files      []segment.Range // of the current WAL
	// hasOtherWAL means that a store from the quarantine refers to the WAL of an earlier incarnation.
	hasOtherWAL     bool
	referencedBytes int64
	firstFile       int64 // the lowest findFirstFile of any replica, without unreadable extents
	// In milliseconds: the append time of the oldest reference, and the lowest max.compaction.lag.ms.
	firstAppendTime, erasureLag int64
}

func (m *Manager) surveyStores() survey {
	result := survey{isComplete: !m.Replicas.HasUnsyncedRemoval(), firstAppendTime: math.MaxInt64, erasureLag: math.MaxInt64}
	result.firstFile = math.MaxInt64
	firstPendingFile := math.MaxInt
	for _, g := range m.listSurveyedGroups() {
		store := m.Stores.GetStore(g)
		if store == nil {
			result.isComplete = false
			continue
		}
		result.isComplete = result.isComplete && !store.GetCoverage().HasSkippedFiles
		firstPendingFile = m.Flusher.GetFirstPendingFile(g, firstPendingFile)
		if g.Config != nil && g.Config.Compact && g.Config.MaxCompactionLagMillis > 0 {
			result.erasureLag = min(result.erasureLag, g.Config.MaxCompactionLagMillis)
		}
		result.addReferences(&store.GetCoverage().References, m.getLogID())
		forgetReplacedExtents(g, store)
		if next := m.getNextReferences(g); next.RawBytes > 0 {
			result.firstFile = min(result.firstFile, findFirstFile(next, m.getLogID()))
		}
	}
	result.files = append(result.files, segment.Range{Start: int64(firstPendingFile), End: math.MaxInt64})
	return result
}

func (s *survey) addReferences(references *segment.References, currentLogID int64) {
	for _, files := range references.Files {
		if files.LogID == currentLogID {
			s.files = append(s.files, files.Range)
		} else {
			s.hasOtherWAL = true
		}
	}
	if references.RawBytes > 0 {
		s.referencedBytes += references.RawBytes
		s.firstAppendTime = min(s.firstAppendTime, references.FirstAppendTime)
	}
}

// findFirstFile returns the lowest file number of references, in which an earlier WAL counts as 0.
func findFirstFile(references *segment.References, currentLogID int64) (first int64) {
	for index, files := range references.Files {
		if files.LogID != currentLogID {
			return 0
		}
		if index == 0 || files.Start < first {
			first = files.Start
		}
	}
	return first
}

// MayNeedQuarantinedWAL reports whether a current replica may refer to the WAL of an earlier incarnation.
func (m *Manager) MayNeedQuarantinedWAL() bool {
	current := m.surveyStores()
	return !current.isComplete || current.hasOtherWAL
}

func (m *Manager) hasFreeSpace() bool {
	neededBytes := minFreeFactor*m.Limits.WALLimitBytes + m.GetStatus().RetainedBytes/4
	return m.Disk.GetFreeBytes() >= 2*m.Disk.GetReserveBytes()+neededBytes
}

// getDeadBytes returns about the space that the materialization of all references would free.
func (m *Manager) getDeadBytes() int64 {
	return max(0, int64(len(m.releasedFiles))*m.getFileBytes()-m.survey.referencedBytes)
}

// getUrgency is positive once references must be materialized, even during a deferral. At 1 the deferral ends. A
// retained file holds the values of all groups, so it must go before any group's deadline for erasing one.
func (m *Manager) getUrgency() float64 {
	allowance := min(max(m.survey.referencedBytes, deadAllowanceFactor*m.Limits.WALLimitBytes), m.Disk.GetFreeBytes()/2)
	urgency := float64(m.getDeadBytes())/float64(max(allowance, 1)) - 1
	if m.survey.referencedBytes > 0 {
		age := m.Peers.GetTimeBounds().Latest.UnixMilli() - m.survey.firstAppendTime
		urgency = max(urgency, 8*float64(age)/float64(m.survey.erasureLag)-1)
	}
	return urgency
}

// GetBacklog slows appends, like a lagging flush, while materialization is still unfinished after the deferral had to
// end. Its steps are serial, so no share of a saturated disk makes it fast enough.
func (m *Manager) GetBacklog() float64 {
	const maxBacklog = 0.85
	if len(m.jobs) == 0 || m.getUrgency() <= 1 {
		return 0
	}
	return min(load.BacklogThreshold+(m.getUrgency()-1)/3, maxBacklog)
}
