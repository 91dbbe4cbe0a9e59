package producerstore

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/storage/iosched"
)

// A run that is missing, fails verification or keeps failing its reads becomes a gap, but the cause may pass or hit every
// replica. It is therefore only suspended: its file stays until the gaps are filled, and is listed again while no source fills them.

const (
	// maxReadFailureCount failures, at least retryDelay apart and without a successful verification, suspend a run.
	maxReadFailureCount    = 4
	suspendedRetryInterval = 10 * time.Second
)

// unreadableError is a failed read of a run for which vfs.IsBadSector holds.
type unreadableError struct {
	run   runID
	cause error
}

func (e *unreadableError) Error() string { return e.cause.Error() }

func (e *unreadableError) Unwrap() error { return e.cause }

type readFailures struct {
	count    int
	lastTime time.Duration
}

type suspendedRun struct {
	runID
	failedBlockIndex int64 // must verify, like the header, before the run is listed again
}

type unreadableState struct {
	failuresByRun      map[runID]readFailures
	suspendedRuns      []suspendedRun
	suspendedRetryTime time.Duration
}

// canSuspend reports that the reads of a run have failed often enough, and that a source may replace it.
func (s *Store) canSuspend(id runID) bool {
	return s.failuresByRun[id].count >= maxReadFailureCount && len(s.host.ListSources()) > 0
}

// noteReadFailure has the run that err names verified, which repeats a lasting error until the run is suspended.
func (s *Store) noteReadFailure(err error) {
	unreadable, isUnreadable := errors.AsType[*unreadableError](err)
	if !isUnreadable {
		return
	}
	if failures := s.failuresByRun[unreadable.run]; s.host.Now() >= failures.lastTime+retryDelay {
		s.failuresByRun[unreadable.run] = readFailures{failures.count + 1, s.host.Now()}
	}
	index := slices.IndexFunc(s.runs, func(held *run) bool { return held.runID == unreadable.run })
	if index < 0 {
		return
	}
	if s.runs[index].verifyTime = 0; s.canSuspend(unreadable.run) {
		s.suspendListedRun(index, 0, unreadable)
	}
}

func (s *Store) suspendListedRun(index int, failedBlockIndex int64, cause error) {
	failed := s.runs[index]
	s.budget.releaseFilter(failed.filter)
	s.runs = slices.Delete(s.runs, index, index+1)
	s.refreshGaps()
	s.suspendRun(suspendedRun{failed.runID, failedBlockIndex}, cause)
	s.host.HandleChange()
}

func (s *Store) suspendRun(failed suspendedRun, cause error) {
	delete(s.failuresByRun, failed.runID)
	s.suspendedRuns, s.suspendedRetryTime = append(s.suspendedRuns, failed), s.host.Now()+suspendedRetryInterval
	s.host.HandleDamage(s.directory.getPath(failed.runID), cause)
}

func (s *Store) tickSuspendedRuns() {
	if len(s.suspendedRuns) == 0 || s.isBusy {
		return
	}
	id := s.suspendedRuns[0]
	if slices.ContainsFunc(s.runs, func(held *run) bool { return held.runID == id.runID }) { // a restore has written it again
		s.suspendedRuns = s.suspendedRuns[1:]
		return
	}
	if s.IsComplete() {
		s.suspendedRuns, s.obsoleteNames = s.suspendedRuns[1:], append(s.obsoleteNames, id.formatName())
		return
	}
	if s.host.Now() < s.suspendedRetryTime || s.transfer != nil && s.transfer.output != nil {
		return
	}
	var loaded header
	s.submitExclusiveJob(iosched.Flush, blockBytes, func(d *directory) (err error) {
		if loaded, err = d.readHeader(id.runID); err == nil && id.failedBlockIndex > 0 {
			_, err = d.readRecords(id.runID, id.failedBlockIndex, 1)
		}
		return err
	}, func(err error) {
		s.suspendedRuns = s.suspendedRuns[1:]
		if err != nil {
			s.suspendedRuns, s.suspendedRetryTime = append(s.suspendedRuns, id), s.host.Now()+suspendedRetryInterval
			return
		}
		s.addRun(&run{header: loaded})
		s.refreshGaps()
		s.host.HandleChange()
	})
}
