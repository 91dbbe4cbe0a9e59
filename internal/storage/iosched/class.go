package iosched

import (
	"math"
	"time"

	"pacelog/internal/storage/vfs"
)

// Class is a kind of background work with its own share of the disk.
type Class uint8

// The classes.
const (
	Flush Class = iota // segment writes and syncs of live data, and opening stores
	BackfillRead
	BackfillWrite
	ColdRead
	Compaction
	Deletion
	Scrub
	DeferredRead  // of retained WAL files, for DeferredWrite
	DeferredWrite // replaces references by ordinary blocks
	ClassCount
)

// direction tells the classes that share a throttle with the WAL. The kernel has separate read and write budgets.
type direction uint8

const (
	read direction = iota
	write
)

var classProperties = [ClassCount]struct {
	name      string
	weight    float64 // share of the disk relative to the other waiting classes, at pressure 0
	direction direction
}{
	Flush:         {"flush", 32, write},
	BackfillRead:  {"backfill_read", 16, read},
	BackfillWrite: {"backfill_write", 16, write},
	ColdRead:      {"cold_read", 4, read},
	Compaction:    {"compaction", 0.5, write},
	Deletion:      {"deletion", 2, write},
	Scrub:         {"scrub", 0.25, read},
	DeferredRead:  {"deferred_read", 1, read},
	DeferredWrite: {"deferred_write", 0.5, write},
}

// isDeferrable reports that nothing waits for the class until it has pressure.
func (c Class) isDeferrable() bool {
	return c == Compaction || c == Scrub || c == DeferredRead || c == DeferredWrite
}

// isAwaited reports that a replica or a client waits for the class.
func (c Class) isAwaited() bool { return c == BackfillRead || c == BackfillWrite || c == ColdRead }

// getWeight rises geometrically with pressure. A deferrable class stays near flushWeight, so it cannot starve the flush. A
// lagging flush in turn leaves each class a guaranteed share.
func (c Class) getWeight(pressure, flushWeight float64) float64 {
	weight := classProperties[c].weight
	if c == DeferredRead || c == DeferredWrite {
		flushWeight /= 2 // they are two halves of one task
	}
	switch {
	case c == Flush: // a slight backlog must suffice, or it would start a deferral
		return weight * math.Pow(maxWeight/weight, math.Sqrt(pressure))
	case !c.isDeferrable():
		return max(weight*math.Pow(maxWeight/weight, pressure), minAwaitedShare*flushWeight)
	case pressure >= urgentPressure:
		return flushWeight * math.Pow(maxUrgentShare, (pressure-urgentPressure)/(1-urgentPressure))
	}
	progress := max(pressure-minDeferrablePressure, 0) / (urgentPressure - minDeferrablePressure)
	return max(weight*math.Pow(flushWeight/weight, progress), minDeferrableShare*flushWeight)
}

// String returns the class's name in metrics.
func (c Class) String() string { return classProperties[c].name }

// Job is one small piece of disk work. Submitters bound how many they have outstanding.
type Job struct {
	Class          Class
	EstimatedBytes int
	Run            func() vfs.Usage // off the loop
	Done           func()           // on the loop

	submitTime time.Duration
}

const (
	// maxWeight is that of a class that is not deferrable at pressure 1.
	maxWeight = 1024
	// A deferrable class reaches the weight of the flush between these pressures, so that it is not deferred until appends are refused.
	minDeferrablePressure = 0.15
	urgentPressure        = 0.5
	// maxUrgentShare is the multiple of the flush's weight that it has at pressure 1.
	maxUrgentShare = 8
	// The least weights, as shares of the flush's.
	minAwaitedShare    = 1.0 / 16
	minDeferrableShare = 1.0 / 128
	// minEstimateFactor bounds the correction of estimates that were too high, because some in the class may be exact.
	minEstimateFactor = 0.5
	// estimateDecay is the weight that the earlier jobs of a class keep in the correction of its estimates.
	estimateDecay = 0.95
)

// classQueue is the waiting and running work of one class.
type classQueue struct {
	jobs         []Job
	runningCount int
	pressure     float64
	weight       float64
	isUnpaced    bool
	// virtualTime is the device time served, divided by the weight. The waiting class with the lowest goes next.
	virtualTime float64
	// The decaying sums of the device time that submitters estimated, and that their jobs used.
	nominalTime, usedTime time.Duration

	// The latest job's start and estimated size.
	startTime    time.Duration
	startedBytes int64
}

func (q *classQueue) popJob() Job {
	job := q.jobs[0]
	q.jobs[0] = Job{}
	q.jobs = q.jobs[1:]
	return job
}

func (q *classQueue) recordEstimate(nominalTime, usedTime time.Duration) {
	q.nominalTime = scaleDuration(q.nominalTime, estimateDecay) + nominalTime
	q.usedTime = scaleDuration(q.usedTime, estimateDecay) + usedTime
}

// getEstimateFactor corrects for the syncs and reads that submitters cannot foresee.
func (q *classQueue) getEstimateFactor() float64 {
	if q.nominalTime == 0 {
		return 1
	}
	return max(float64(q.usedTime)/float64(q.nominalTime), minEstimateFactor)
}
