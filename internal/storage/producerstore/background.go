package producerstore

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

const (
	retryDelay = 500 * time.Millisecond
	// Each run is read whole after a start and then every verifyPeriod, one step per verifyStepInterval.
	verifyPeriod       = 24 * time.Hour
	verifyStepInterval = 500 * time.Millisecond
)

// background is the work in progress. Loading, deleting and writing evictions take turns; a merge, a transfer and a
// verification each have one job at a time beside them.
type background struct {
	isBusy          bool
	retryTime       time.Duration
	obsoleteNames   []string
	evictionWriter  *runWriter
	lookupRetryTime time.Duration
	// hasDeletionFailed lets evictions go before the next attempt.
	hasDeletionFailed bool

	merge          *merge
	mergeRetryTime time.Duration
	isMergeQueued  bool // in Budget.mergeQueue
	transferState
	unreadableState
	verification   *verification
	nextVerifyTime time.Duration
	isVerifyingAll bool
}

// Tick starts whatever work is due. The host calls it periodically after Start.
func (s *Store) Tick() {
	if s.isClosed {
		return
	}
	s.expireLookups()
	s.tickSuspendedRuns()
	s.startWork()
	s.verifyNextBlocks()
}

// HasWork reports whether Tick has anything to do, other than the periodic verification of a run, or a merge that waits for a slot.
func (s *Store) HasWork() bool {
	return !s.isLoaded || s.isBusy || s.isVerifyingAll || s.merge != nil || s.verification != nil || s.HasGaps() ||
		len(s.obsoleteNames)+len(s.unwritten)+len(s.suspendedRuns)+len(s.lookups) > 0 || !s.isMergeQueued && len(s.selectMergeInputs()) > 0 ||
		slices.ContainsFunc(s.runs, func(held *run) bool { return held.verifyTime == 0 })
}

func (s *Store) startWork() {
	// Each failed write adds names, so writes stop on a disk that fails both.
	const maxObsoleteCount = 1024
	prefersEviction := s.hasDeletionFailed && len(s.unwritten) > 0 && len(s.obsoleteNames) < maxObsoleteCount
	switch {
	case s.isBusy || s.host.Now() < s.retryTime:
	case !s.isLoaded:
		s.loadRuns()
	case len(s.obsoleteNames) > 0 && !prefersEviction:
		s.deleteObsoleteFile()
	case len(s.unwritten) > 0:
		s.writeEviction(s.unwritten[0])
	}
	if s.isLoaded {
		s.startTransfer()
		s.startMerge()
	}
}

func (s *Store) newJob(class iosched.Class, estimatedBytes int, work func(*directory) error, done func(error)) iosched.Job {
	d := s.directory
	var err error
	return iosched.Job{Class: class, EstimatedBytes: estimatedBytes, Run: func() vfs.Usage {
		err = work(&d)
		return d.usage
	}, Done: func() { done(err) }}
}

// submitJob calls done unless the store has been closed.
func (s *Store) submitJob(class iosched.Class, estimatedBytes int, work func(*directory) error, done func(error)) {
	s.host.SubmitJob(s.newJob(class, estimatedBytes, work, func(err error) {
		if !s.isClosed {
			done(err)
		}
	}))
}

func (s *Store) submitExclusiveJob(class iosched.Class, estimatedBytes int, work func(*directory) error, done func(error)) {
	s.isBusy = true
	s.submitJob(class, estimatedBytes, work, func(err error) {
		s.isBusy, s.retryTime = false, s.host.Now()+s.handleError(err)
		done(err)
		s.startWork()
	})
}

// handleError suspends the run that err reports as damaged, and returns the delay before the next attempt.
func (s *Store) handleError(err error) time.Duration {
	var damage *damageError
	if errors.As(err, &damage) {
		// A run that is no longer listed was replaced during the read.
		if index := slices.IndexFunc(s.runs, func(held *run) bool { return held.runID == damage.run }); index >= 0 {
			s.suspendListedRun(index, damage.blockIndex, err)
		}
	} else if err != nil {
		s.host.HandleError(err)
		s.noteReadFailure(err)
		return retryDelay
	}
	return 0
}

func (s *Store) discardRun(obsolete *run) {
	s.budget.releaseFilter(obsolete.filter)
	s.obsoleteNames = append(s.obsoleteNames, obsolete.formatName())
}

// addRun lists a durable run, and discards the runs that it makes redundant.
func (s *Store) addRun(added *run) {
	contains := func(outer, inner *run) bool { return outer.Start <= inner.Start && inner.End <= outer.End }
	var kept []*run
	for _, held := range s.runs {
		if contains(added, held) {
			s.discardRun(held)
		} else {
			kept = append(kept, held)
		}
	}
	if slices.ContainsFunc(kept, func(held *run) bool { return contains(held, added) }) {
		s.discardRun(added)
	} else {
		kept = append(kept, added)
	}
	slices.SortFunc(kept, func(a, b *run) int { return cmp.Compare(a.Start, b.Start) })
	s.runs = kept
}

// endWriter lists the writer's run if it is durable, and otherwise deletes it.
func (s *Store) endWriter(w *runWriter, isDurable bool) {
	if !isDurable {
		s.discardRun(&w.run)
		s.obsoleteNames = append(s.obsoleteNames, w.formatName()+temporarySuffix)
		return
	}
	written := w.run
	written.verifyTime = s.host.Now() + verifyPeriod
	s.addRun(&written)
	s.refreshGaps()
	s.host.HandleChange()
}

func (d *directory) listNames() ([]string, error) {
	names, err := d.fs.List(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, namePrefix) }), err
}

func (s *Store) loadRuns() {
	var headers []header
	var damages []*damageError
	var temporaryNames []string
	var readErrors []*unreadableError
	s.submitExclusiveJob(iosched.Flush, 8*blockBytes, func(d *directory) error {
		names, err := d.listNames()
		if err != nil || len(names) == 0 {
			return err
		}
		for _, name := range names {
			if id, isRun := parseName(name); isRun {
				var damage *damageError
				var unreadable *unreadableError
				switch loaded, err := d.readHeader(id); {
				case errors.As(err, &damage):
					damages = append(damages, damage)
				case errors.As(err, &unreadable):
					readErrors = append(readErrors, unreadable)
				case err != nil:
					return err
				default:
					headers = append(headers, loaded)
				}
			} else if strings.HasSuffix(name, temporarySuffix) {
				temporaryNames = append(temporaryNames, name)
			}
		}
		return d.syncNames() // The last process may have ended between a rename and its sync.
	}, func(err error) {
		for _, unreadable := range readErrors {
			if s.retryTime = s.host.Now() + s.handleError(unreadable); !s.canSuspend(unreadable.run) {
				err = unreadable
			}
		}
		if err != nil {
			return
		}
		s.isLoaded, s.obsoleteNames = true, temporaryNames
		for _, unreadable := range readErrors {
			s.suspendRun(suspendedRun{runID: unreadable.run}, unreadable)
		}
		for _, loaded := range headers {
			s.addRun(&run{header: loaded})
		}
		for _, damage := range damages {
			s.suspendRun(suspendedRun{runID: damage.run}, damage)
		}
		s.refreshGaps()
		s.host.HandleChange()
	})
}

func (s *Store) deleteObsoleteFile() {
	name := s.obsoleteNames[0]
	s.submitExclusiveJob(iosched.Deletion, blockBytes, func(d *directory) error {
		if err := d.fs.Remove(path.Join(d.path, name)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}, func(err error) {
		s.obsoleteNames, s.hasDeletionFailed = s.obsoleteNames[1:], err != nil
		if err != nil {
			s.obsoleteNames = append(s.obsoleteNames, name)
		}
	})
}

func (s *Store) writeEviction(e *eviction) {
	const typicalRecordBytes = 100
	w := s.newWriter(e.Range, int64(len(e.records)))
	s.evictionWriter = w
	s.submitExclusiveJob(iosched.Flush, 2*blockBytes+len(e.records)*typicalRecordBytes, func(d *directory) error {
		sorted := slices.SortedFunc(slices.Values(e.records), compareKeys)
		for i := range sorted {
			w.addRecord(&sorted[i])
		}
		return w.writeBlocks(d, true)
	}, func(err error) {
		s.evictionWriter = nil
		s.endWriter(w, err == nil)
	})
}

// verification reads a run to find damage, and builds its filter if it has none.
type verification struct {
	run       *run
	cursor    *cursor
	filter    filter
	isReading bool
}

// StartFullVerification has every run read again, one step per Tick.
func (s *Store) StartFullVerification() {
	s.isVerifyingAll = true
	for _, held := range s.runs {
		held.verifyTime = 0
	}
}

// IsVerifyingAll reports whether the work of StartFullVerification continues.
func (s *Store) IsVerifyingAll() bool { return s.isVerifyingAll }

func (s *Store) verifyNextBlocks() {
	now := s.host.Now()
	if now < s.nextVerifyTime && !s.isVerifyingAll {
		return
	}
	s.nextVerifyTime = now + verifyStepInterval
	for _, held := range slices.Backward(s.runs) { // the smallest first
		if s.verification == nil && held.verifyTime <= now {
			s.verification = &verification{run: held, cursor: newCursor(held.header)}
			if held.filter == nil {
				s.verification.filter = s.budget.allocateFilter(held.recordCount)
			}
		}
	}
	v := s.verification
	s.isVerifyingAll = s.isVerifyingAll && (v != nil || !s.isLoaded)
	if v == nil || v.isReading {
		return
	}
	v.isReading = true
	s.submitJob(iosched.Scrub, estimateStepBytes(v.run.blockCount), func(d *directory) error {
		err := v.cursor.fillBuffer(d)
		for i := range v.cursor.records {
			v.filter.addHash(v.cursor.records[i].hash)
		}
		v.cursor.records = nil
		return err
	}, func(err error) {
		v.isReading = false
		if err == nil && !v.cursor.isAtEnd() {
			return
		}
		if err == nil && slices.Contains(s.runs, v.run) {
			v.run.verifyTime = s.host.Now() + verifyPeriod
			delete(s.failuresByRun, v.run.runID)
			if v.filter != nil {
				v.run.filter, v.filter = v.filter, nil
			}
		}
		s.endVerification()
		s.handleError(err)
	})
}

func (s *Store) endVerification() {
	if s.verification != nil {
		s.budget.releaseFilter(s.verification.filter)
		s.verification = nil
	}
}

func estimateStepBytes(blockCount int64) int {
	return int(min(blockCount, stepBlockCount)) * blockBytes
}
