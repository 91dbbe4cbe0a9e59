package deferral

import (
	"errors"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// Retention deletes whole files, so each replica keeps up to one file of expired records. When those matter beside the
// free space, the node copies the rest of such files, one at a time. Like a materialization, that excludes a compaction
// pass of the replica.

const (
	trimSurveyInterval = time.Second
	minTrimmedBytes    = 128 << 10
	// maxFullDiskTrimCost bounds the bytes copied per byte freed on a full disk. On any other, the bound is 1.
	maxFullDiskTrimCost = 8
)

// trimAttempt is the condition under which a Trimmer has ended without an error. Another one would free nothing.
type trimAttempt struct {
	logStart int64
	isFull   bool
}

func isTrimWorthwhile(trim segment.Trim, isFull bool, freeBytes int64) bool {
	maxRetainedBytes := trim.ExpiredBytes
	if isFull {
		maxRetainedBytes *= maxFullDiskTrimCost
	}
	return trim.ExpiredBytes >= minTrimmedBytes && trim.RetainedBytes <= min(maxRetainedBytes, freeBytes/2)
}

// findTrimCandidate returns the replica that frees most per byte copied, or nil if the disk has enough free space.
func (m *Manager) findTrimCandidate() (best *group.Group) {
	isFull := m.Disk.IsFull()
	freeBytes, totalBytes := m.Disk.GetCapacity()
	if !isFull && freeBytes >= totalBytes/2 {
		return nil
	}
	var expiredBytes int64
	bestYield := -1.0
	for _, g := range m.Groups.ListGroups() {
		if g.IsClosed || !m.Stores.HasOpenStore(g) {
			continue
		}
		state, logStart := getState(g), g.GetState().LogStart
		if written := g.GetCoverage().Written; len(written) == 0 || written[0].Start >= logStart || state.lastTrim == (trimAttempt{logStart, isFull}) {
			continue
		}
		// The estimate can be far off for records of mixed sizes, so a full disk leaves the decision to the Trimmer.
		trim, isFound := m.Stores.GetStore(g).EstimateTrim(logStart)
		if !isFound || !isFull && !isTrimWorthwhile(trim, false, freeBytes) {
			continue
		}
		expiredBytes += trim.ExpiredBytes
		yield := float64(trim.ExpiredBytes) / float64(trim.RetainedBytes)
		if yield > bestYield && !state.isMaterializing && m.Now() >= state.retryTime && !m.Compactor.IsRewriting(g) {
			best, bestYield = g, yield
		}
	}
	if !isFull && expiredBytes < freeBytes/4 {
		return nil
	}
	return best
}

func (m *Manager) startTrim() {
	if m.isTrimming || m.IsStopped() {
		return
	}
	g := m.findTrimCandidate()
	if g == nil {
		return
	}
	attempt, hasLackedSpace := trimAttempt{g.GetState().LogStart, m.Disk.IsFull()}, false
	freeBytes, _ := m.Disk.GetCapacity()
	trimmer := m.Stores.GetStore(g).NewTrimmer(attempt.logStart, func(trim segment.Trim) bool {
		isWorthwhile := isTrimWorthwhile(trim, attempt.isFull, freeBytes)
		hasLackedSpace = !isWorthwhile && isTrimWorthwhile(trim, attempt.isFull, 2*trim.RetainedBytes)
		return isWorthwhile
	})
	if trimmer == nil {
		return
	}
	m.Stores.AcquireStore(g)
	m.isTrimming, getState(g).isMaterializing = true, true
	m.runTrimSteps(g, trimmer, func(isDone bool) {
		if isDone && !hasLackedSpace {
			getState(g).lastTrim = attempt
		} else {
			getState(g).retryTime = m.Now() + failureDelay
		}
		m.isTrimming = false
		m.releaseGroup(g)
		m.startTrim()
	})
}

// runTrimSteps calls finish once the trimmer is done, or its output is discarded.
func (m *Manager) runTrimSteps(g *group.Group, trimmer *segment.Trimmer, finish func(isDone bool)) {
	isDone := false
	m.Stores.RunStoreJob(g, iosched.Deletion, 2*segment.TrimStepBytes, func(*segment.Store) (usage vfs.Usage, err error) {
		isDone, usage, err = trimmer.Step()
		return usage, err
	}, func(err error) {
		isSourceChanged := errors.Is(err, segment.ErrNotHeld) || errors.Is(err, segment.ErrRewriteConflict)
		if err != nil && !isSourceChanged && !g.IsClosed {
			m.LogSummary.AddEvent("could not free the expired part of a segment; retrying", describeCause(err), g.ID)
		}
		switch {
		case isDone || m.IsStopped():
			finish(isDone)
		case err == nil && !g.IsClosed:
			m.runTrimSteps(g, trimmer, finish)
		default:
			m.Stores.RunStoreJob(g, iosched.Deletion, 0, func(*segment.Store) (vfs.Usage, error) {
				return vfs.Usage{}, trimmer.Discard()
			}, func(error) { finish(false) }) // segment.Open removes an output that stays
		}
	})
}
