package flush

import (
	"slices"

	"pacelog/internal/node/group"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// referenceWriteFactor times FlushBytes is the raw size of one write of references, which take about 6 bytes a batch.
const referenceWriteFactor = 16

// Output counts the bytes that the flush has encoded since the process started. A reference counts as its batch.
type Output struct {
	TotalBytes int64
	// IncompressibleBytes is the part from writes that shrank by less than a quarter.
	IncompressibleBytes int64
}

func (o *Output) addWrite(added *segmentWrite) {
	size := added.countEncodedBytes()
	if added.hasReferences {
		size = int64(added.rawBytes)
	}
	o.TotalBytes += size
	if added.hasReferences || 4*size >= 3*added.countRawBlockBytes() {
		o.IncompressibleBytes += size
	}
}

func (p *segmentWrite) countRawBlockBytes() (size int64) {
	for index := range p.blocks {
		size += int64(p.blocks[index].RawBytes)
	}
	return size
}

// isWorthDeferring reports that the write should become references if a deferral starts while it waits. The writes that
// a congested disk has queued would otherwise congest it for most of another second.
func (p *segmentWrite) isWorthDeferring() bool {
	return p.predatesDeferral && !p.hasReferences && 2*p.countEncodedBytes() > p.countRawBlockBytes()
}

// isSmallBesideTheWAL reports references that contain few batches themselves. The first ones of a deferral contain all
// that precede it, and those of every replica at once would stall the WAL.
func (p *segmentWrite) isSmallBesideTheWAL() bool {
	return p.hasReferences && p.countEncodedBytes() <= max(p.countRawBlockBytes()/referenceWriteFactor, vfs.Alignment)
}

// GetOutput returns the current counts.
func (q *Flusher) GetOutput() Output { return q.output }

// isDeferred reports that the replica's batches stay in the WAL, and that only a sync needs their references.
func (q *Flusher) isDeferred(g *group.Group) bool {
	return q.WAL.IsRetaining() && getState(g).usesReferences
}

// hasReferencesToEncode is hasWriteToEncode for a deferred replica. A batch can commit before this node's WAL holds it,
// so a sync waits for its base, which follows all of its batches.
func (q *Flusher) hasReferencesToEncode(g *group.Group) bool {
	f, unflushedBytes := getState(g), g.GetUnflushedBytes()
	isDue := unflushedBytes >= referenceWriteFactor*q.Limits.FlushBytes || unflushedBytes > 0 && f.takenOffset < f.targetOffset
	return isDue && len(f.writes) < maxWriteCount &&
		max(f.baseSequence, g.GetUnflushedSequence()) <= q.WAL.GetSyncedSequence()
}

// takeBatches returns the batches of the next write, and decides whether that uses references. A replica that has
// begun to use them continues for as long as files are retained, because each change starts a segment file.
func (q *Flusher) takeBatches(g *group.Group, locator *walwriter.Locator) []segment.Batch {
	f, maxSequence := getState(g), q.WAL.GetOpenSequence()
	if q.isDeferred(g) {
		maxSequence = q.WAL.GetSyncedSequence()
	}
	batches := g.TakeUnflushed(q.Limits.FlushBytes, maxSequence)
	if len(batches) > 0 && !q.isDeferred(g) {
		f.usesReferences = g.CanFillDisk() && areMostlyRetained(batches, locator)
	}
	for last, count := batches, 1; f.usesReferences && count < referenceWriteFactor && areMostlyRetained(last, locator); count++ {
		last = g.TakeUnflushed(q.Limits.FlushBytes, q.WAL.GetSyncedSequence())
		batches = append(batches, last...)
	}
	return batches
}

func areMostlyRetained(batches []segment.Batch, locator *walwriter.Locator) bool {
	balance := 0
	for _, taken := range batches {
		if locator.Contains(taken.Location, len(taken.Data)) {
			balance += len(taken.Data)
		} else {
			balance -= len(taken.Data)
		}
	}
	return balance > 0
}

// GetFirstPendingFile returns the lowest number of a retained file that the replica's queued writes may name, or limit.
func (q *Flusher) GetFirstPendingFile(g *group.Group, limit int) int {
	for _, queued := range getState(g).writes {
		if len(queued.retainedFiles) > 0 {
			limit = min(limit, slices.Min(queued.retainedFiles))
		}
	}
	return limit
}

// startJob paces all work but that of a deferred flush. That takes a few pages, and a delay would only slow the appends.
func startJob(scheduler *iosched.Scheduler, isDeferred bool, job iosched.Job) {
	if isDeferred {
		scheduler.StartUnpacedJob(job)
	} else {
		scheduler.SubmitJob(job)
	}
}
