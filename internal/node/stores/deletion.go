package stores

import (
	"slices"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/spanfs"
)

const (
	// DeletionRetryDelay follows a failed deletion.
	DeletionRetryDelay = time.Minute
	// Deletion frees at most minDeletionRate bytes a second per job, or four times the rate of the WAL: a file system
	// that discards freed blocks stalls the WAL otherwise.
	minDeletionRate = 64 << 20
	// DeletedFileBytes is the size of a full segment.
	DeletedFileBytes = 16 << 20
)

// StartDeletion deletes the segments below the log start, one at a time on the whole node. Replicas take turns.
func (s *Manager) StartDeletion(g *group.Group) {
	state := getState(g)
	if !state.isDeletionQueued && !g.IsClosed && s.hasSegmentsToDelete(g) {
		state.isDeletionQueued, s.deletionQueue = true, append(s.deletionQueue, g)
	}
	s.deleteNextSegment()
}

// hasSegmentsToDelete includes those that a flush or a backfill wrote below the log start after the last deletion.
// A deletion also records the log start, which a finalization first permits and a recovery can lower.
func (s *Manager) hasSegmentsToDelete(g *group.Group) bool {
	state, logStart, written := getState(g), g.GetState().LogStart, g.GetCoverage().Written
	return state.deletedThrough < logStart || state.hasObsoleteSegments || len(written) > 0 && written[0].End <= logStart ||
		g.GetCoverage().RecordedLogStart != logStart && s.Limits.Segments.CanWriteMarker()
}

// deleteNextSegment leaves its turn to DeleteNextFile while a directory waits.
func (s *Manager) deleteNextSegment() {
	for !s.isDeleting && len(s.deletedTrees) == 0 && len(s.deletionQueue) > 0 {
		g := s.deletionQueue[0]
		s.deletionQueue, getState(g).isDeletionQueued = slices.Delete(s.deletionQueue, 0, 1), false
		if !g.IsClosed {
			s.deleteSegment(g)
		}
	}
}

func (s *Manager) deleteSegment(g *group.Group) {
	state, logStart := getState(g), g.GetState().LogStart
	s.isDeleting, state.hasObsoleteSegments = true, false
	isDone, storedBytes := false, g.GetCoverage().StoredBytes
	s.RunStoreJob(g, iosched.Deletion, vfs.Alignment, func(store *segment.Store) (usage vfs.Usage, err error) {
		store.RecordLogStart(logStart)
		isDone, usage, err = store.DeleteStep(logStart)
		return usage, err
	}, func(err error) {
		s.NoteStoreError(g, "delete", err)
		if isDone && err == nil {
			state.deletedThrough = logStart
		} else {
			state.hasObsoleteSegments = true
		}
		s.PauseForDeletion(g, min(storedBytes-g.GetCoverage().StoredBytes, DeletedFileBytes), func() {
			if s.isDeleting = false; err == nil {
				s.StartDeletion(g)
			}
		})
	})
}

// PauseForDeletion calls resume after the time that freeing byteCount takes. The store stays open meanwhile.
func (s *Manager) PauseForDeletion(g *group.Group, byteCount int64, resume func()) {
	if byteCount < StepBytes || g.IsClosed || s.Disk.IsFull() {
		resume()
		return
	}
	s.AcquireStore(g)
	s.Loop.After(s.GetDeletionPause(byteCount), func() {
		resume()
		s.ReleaseStore(g)
	})
}

// GetDeletionPause returns the time that freeing byteCount takes.
func (s *Manager) GetDeletionPause(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) / max(minDeletionRate, 4*s.WAL.GetSteadyRate()) * float64(time.Second))
}

// DeleteObsoleteSegments has the next StartDeletion remove the segments that a rewrite has replaced.
func (s *Manager) DeleteObsoleteSegments(g *group.Group) {
	getState(g).hasObsoleteSegments = true
	s.StartDeletion(g)
}

func (s *Manager) DeleteTree(directory string) {
	s.deletedTrees = append(s.deletedTrees, directory)
}

func (s *Manager) DeleteNextFile() {
	if s.isDeleting || len(s.deletedTrees) == 0 || s.IsStopped() {
		return
	}
	s.isDeleting = true
	directory := s.deletedTrees[0]
	var isGone bool
	var err error
	s.Schedulers[spanfs.Primary].SubmitJob(iosched.Job{Class: iosched.Deletion, EstimatedBytes: StepBytes, Run: func() vfs.Usage {
		isGone, err = vfs.RemoveOneFile(s.Disks.FS, directory)
		return vfs.Usage{SyncCount: 1}
	}, Done: func() {
		s.isDeleting = false
		if err != nil {
			s.Logger.Warn("could not delete; will retry", "path", directory, "error", err)
			s.Loop.After(DeletionRetryDelay, func() { s.DeleteTree(directory) })
		}
		if isGone {
			s.removalTime = s.Now()
		}
		if isGone || err != nil {
			s.deletedTrees = s.deletedTrees[1:]
		}
		s.DeleteNextFile()
	}})
}
