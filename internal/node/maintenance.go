package node

import (
	"cmp"
	"time"

	"pacelog/internal/storage/compaction"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	deletionRetryDelay  = time.Minute
	maxCompactionCount  = 2
	// stepBytes is the I/O of one step of compaction or scrubbing.
	stepBytes = 256 << 10
	// Deletion frees at most minDeletionRate bytes a second per job, or four times the rate of the WAL: a file system
	// that discards freed blocks stalls the WAL otherwise. deletedFileBytes is the size of a full segment.
	minDeletionRate  = 64 << 20
	deletedFileBytes = 16 << 20
)

// maintenanceState is the node's background work on stores. Each kind runs a bounded number of jobs.
type maintenanceState struct {
	compactionCount int
	maxDebt         float64 // of compaction, among the replicas
	isDeleting      bool
	scrubber        scrubber
	// deletedTrees are directories that wait to be deleted, a file at a time.
	deletedTrees       []string
	isQuarantineListed bool
	isQuarantineEmpty  bool
}

type groupMaintenance struct {
	isDeciding     bool
	isCompacting   bool
	passRawBytes   int64         // an estimate of what the running pass has read
	compactionTime time.Duration // of the last attempt
	// earlierTarget is a committed target that a gap has kept the store from reaching.
	earlierTarget  compaction.Target
	deletedThrough int64
	scrubTime      time.Duration
}

func (n *Node) tickMaintenance() {
	n.pollDisk()
	var next *group
	var maxDebt float64
	for _, g := range n.groupList {
		g.remindFounders()
		if n.isDue(maintenanceInterval, uint64(g.id)) {
			g.proposeDecisions()
			if g.store != nil {
				g.startDeletion()
			}
			if len(g.GetGaps()) > 0 && n.isDue(time.Second, uint64(g.id)) {
				n.backfill.AddGroup(g.id)
			}
		}
		if g.config != nil && g.config.Compact && g.store != nil {
			maxDebt = max(maxDebt, g.getDebtAfterReading(g.maintaining.passRawBytes))
			needsCompaction := g.needsCompaction()
			if needsCompaction && (next == nil || g.isCompactedBefore(next)) {
				next = g
			}
			if len(g.GetGaps()) > 0 && (needsCompaction || g.maintaining.isCompacting) {
				maxDebt = max(maxDebt, g.getCompactionPressure())
			}
		}
	}
	n.maintenance.maxDebt = maxDebt
	n.scheduler.SetPressure(iosched.Compaction, maxDebt)
	if next != nil && n.maintenance.compactionCount < maxCompactionCount {
		next.startCompaction()
	}
	n.deleteNextFile()
	if n.isDue(scrubPollInterval, 0) {
		n.maintenance.scrubber.advance(n)
	}
	n.tickQuarantine()
}

// getCompactionTarget returns the committed target, or an earlier one while a gap lies below that. A slow
// follower may always have such a gap, but it fills those below any fixed point.
func (g *group) getCompactionTarget() compaction.Target {
	m, state := &g.maintaining, g.GetState()
	m.earlierTarget.LogStart = state.LogStart
	if !g.hasGapBelow(state.CompactionPoint) || !compaction.IsNeeded(g.GetCoverage(), m.earlierTarget) {
		m.earlierTarget.CompactionPoint, m.earlierTarget.PurgePoint = state.CompactionPoint, state.PurgePoint
	}
	return m.earlierTarget
}

func (g *group) hasGapBelow(offset int64) bool {
	return len(g.GetGaps()) > 0 && g.GetGaps()[0].Start < offset
}

// getCompactionPressure is 0 up to twice the retained size, and 1 at three times. From there on, compaction
// and the backfill that it waits for compete with live records.
func (g *group) getCompactionPressure() float64 {
	return max(float64(g.GetCoverage().UncompactedBytes)/float64(g.config.CompactionRetainBytes+minCompactionBytes)-2, 0)
}

// isCompactedBefore lets replicas take turns, unless one is far behind: on a slow disk a round takes minutes.
func (g *group) isCompactedBefore(other *group) bool {
	return cmp.Or(cmp.Compare(other.getCompactionPressure(), g.getCompactionPressure()),
		cmp.Compare(max(other.getCompactionDebt(), urgentDebt), max(g.getCompactionDebt(), urgentDebt)),
		cmp.Compare(g.maintaining.compactionTime, other.maintaining.compactionTime)) < 0
}

// needsCompaction reports whether the store lags the committed target. A replica never compacts past its
// first gap, and first makes the range durable.
func (g *group) needsCompaction() bool {
	m, target := &g.maintaining, g.getCompactionTarget()
	if m.isCompacting || g.node.now() < m.compactionTime || target.CompactionPoint <= target.LogStart || !compaction.IsNeeded(g.GetCoverage(), target) {
		return false
	}
	if g.hasGapBelow(target.CompactionPoint) {
		return false
	}
	if g.GetDurableEnd() < target.CompactionPoint {
		g.syncEverything()
		return false
	}
	return true
}

func (g *group) startCompaction() {
	n, m := g.node, &g.maintaining
	m.isCompacting = true
	n.maintenance.compactionCount++
	job := compaction.NewJob(g.store, g.getCompactionTarget(), n.limits.compactionBytes)
	isDone := false
	var obsoleteBytes int64 // replaced, and not yet deleted
	var runStep func()
	runStep = func() {
		isAbandoned, storedBytes := g.isClosed, g.GetCoverage().StoredBytes
		stepCount := n.getCompactionStepCount()
		var total vfs.Usage
		g.runStoreJob(iosched.Compaction, stepCount*stepBytes, func(*segment.Store) (_ vfs.Usage, err error) {
			for isDone = isAbandoned; !isDone && err == nil && stepCount > 0; stepCount-- {
				var usage vfs.Usage
				isDone, usage, err = job.Step()
				if total.Add(usage); usage.SyncCount > 0 {
					break // a deletion may follow
				}
			}
			if isDone || err != nil {
				job.Close()
			}
			return total, err
		}, func(err error) {
			if !isDone && err == nil {
				m.passRawBytes += int64(float64(total.ReadBytes) * float64(g.GetCoverage().RawBytes) / float64(max(g.GetCoverage().StoredBytes, 1)))
				obsoleteBytes += max(storedBytes-g.GetCoverage().StoredBytes, 0)
				deletedBytes := min(obsoleteBytes, deletedFileBytes) // by the next step
				obsoleteBytes -= deletedBytes
				g.pauseForDeletion(deletedBytes, runStep)
				return
			}
			n.maintenance.compactionCount--
			g.TrimRecent(g.GetCoverage().CompactedThrough) // memory is never compacted
			if m.isCompacting, m.passRawBytes, m.compactionTime = false, 0, n.now(); err != nil {
				n.logger.Warn("compaction failed; retrying", "group", g.id, "error", err)
				m.compactionTime += 5 * time.Second
			}
		})
	}
	runStep()
}

// startDeletion deletes the segments below the log start, one at a time on the whole node.
func (g *group) startDeletion() {
	n, logStart := g.node, g.GetState().LogStart
	if n.maintenance.isDeleting || g.isClosed || g.maintaining.deletedThrough >= logStart {
		return
	}
	n.maintenance.isDeleting = true
	isDone, storedBytes := false, g.GetCoverage().StoredBytes
	g.runStoreJob(iosched.Deletion, stepBytes, func(store *segment.Store) (usage vfs.Usage, err error) {
		isDone, usage, err = store.DeleteStep(logStart)
		return usage, err
	}, func(err error) {
		if g.noteStoreError("delete", err); isDone && err == nil {
			g.maintaining.deletedThrough = logStart
		}
		g.pauseForDeletion(min(storedBytes-g.GetCoverage().StoredBytes, deletedFileBytes), func() {
			if n.maintenance.isDeleting = false; !isDone && err == nil {
				g.startDeletion()
			}
		})
	})
}

// pauseForDeletion calls resume after the time that freeing byteCount takes. The store stays open meanwhile.
func (g *group) pauseForDeletion(byteCount int64, resume func()) {
	n := g.node
	if byteCount < stepBytes || g.isClosed || n.disk.isFull() {
		resume()
		return
	}
	g.AcquireStore()
	n.loop.After(time.Duration(float64(byteCount)/max(minDeletionRate, 4*n.wal.byteRate.perSecond)*float64(time.Second)), func() {
		resume()
		g.ReleaseStore()
	})
}

func (n *Node) deleteTree(directory string) {
	n.maintenance.deletedTrees = append(n.maintenance.deletedTrees, directory)
}

func (n *Node) deleteNextFile() {
	m := &n.maintenance
	if m.isDeleting || len(m.deletedTrees) == 0 || n.isStopped {
		return
	}
	m.isDeleting = true
	directory := m.deletedTrees[0]
	var isGone bool
	var err error
	n.scheduler.SubmitJob(iosched.Job{Class: iosched.Deletion, EstimatedBytes: stepBytes, Run: func() vfs.Usage {
		isGone, err = vfs.RemoveOneFile(n.fs, directory)
		return vfs.Usage{SyncCount: 1}
	}, Done: func() {
		if m.isDeleting = false; err != nil {
			n.logger.Warn("could not delete; will retry", "path", directory, "error", err)
			n.loop.After(deletionRetryDelay, func() { n.deleteTree(directory) })
		}
		if isGone || err != nil {
			m.deletedTrees = m.deletedTrees[1:]
		}
		n.deleteNextFile()
	}})
}
