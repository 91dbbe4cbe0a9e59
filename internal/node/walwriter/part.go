package walwriter

import (
	"slices"

	"pacelog/internal/wire"
)

const (
	// partShift places a part's number above the offset in the positions of its records. Part 0 is the payload itself.
	partShift = 32
	// partReportDivisor times the bytes that a part may hide from GetQueuedBytes are Limits.WALQueueBytes. A report of
	// each record would make all threads contend for one counter.
	partReportDivisor = 1024
	// maxKeptPartBytes is the largest buffer that a part reuses.
	maxKeptPartBytes = 1 << 20
)

// Part collects records of the open write on one thread, between Writer.OpenPart and Finish. Its other methods
// are those of Writer.
type Part struct {
	writer                  *Writer
	records                 wire.Writer
	recordStart             int
	omittedBytes            int
	baseBytes, stalledBytes int64
	reportedBytes           int // its share of Writer.partBytes
	offset                  int // in the open write, from Finish on
	isCopied                bool
	isNeeded                bool
	waiters                 []SyncWaiter
}

// OpenPart prepares p, which is new or merged. The writer takes no other record until all open parts are merged.
func (w *Writer) OpenPart(p *Part) {
	w.openPartOffsets = append(w.openPartOffsets, 0)
	p.writer, p.records.Origin = w, len(w.openPartOffsets)<<partShift
	w.partEnd.Store(int64(len(w.open.Buffer)))
}

// Finish reserves the part's range of the open write. If the buffer has room, it also copies the records there, while
// this thread has them in its cache.
func (p *Part) Finish() {
	size, open := len(p.records.Buffer), p.writer.open.Buffer
	p.offset = int(p.writer.partEnd.Add(int64(size))) - size
	if p.isCopied = p.offset+size <= cap(open); p.isCopied {
		copy(open[p.offset:p.offset+size], p.records.Buffer)
	}
}

// MergePart makes the records of p part of the open write. It follows Finish of all open parts.
func (w *Writer) MergePart(p *Part) {
	w.openPartOffsets[p.records.Origin>>partShift-1] = int32(p.offset)
	end, open := int(w.partEnd.Load()), w.open.Buffer[:cap(w.open.Buffer)]
	w.open.Buffer = slices.Grow(open, max(0, end-len(open)))[:end]
	if !p.isCopied {
		copy(w.open.Buffer[p.offset:], p.records.Buffer)
	}
	w.AddOmittedBytes(p.omittedBytes)
	w.AddBaseBytes(p.baseBytes)
	w.AddStalledBytes(p.stalledBytes)
	w.isNeeded = w.isNeeded || p.isNeeded
	w.openWaiters.replicas = append(w.openWaiters.replicas, p.waiters...)
	w.partBytes.Add(-int64(p.reportedBytes))
	if cap(p.records.Buffer) > min(maxKeptPartBytes, w.Limits.WALQueueBytes/32) {
		p.records.Buffer = nil
	}
	*p = Part{records: wire.Writer{Buffer: p.records.Buffer[:0]}, waiters: p.waiters[:0]}
}

func (p *Part) BeginRecord(kind byte, id uint64) *wire.Writer {
	p.recordStart = beginRecord(&p.records, kind, id)
	return &p.records
}

func (p *Part) EndRecord(isLazy bool) (size int) {
	p.isNeeded = p.isNeeded || !isLazy
	if hiddenBytes := len(p.records.Buffer) + p.omittedBytes - p.reportedBytes; hiddenBytes > p.writer.Limits.WALQueueBytes/partReportDivisor {
		p.writer.partBytes.Add(int64(hiddenBytes))
		p.reportedBytes += hiddenBytes
	}
	return endRecord(&p.records, p.recordStart)
}

func (p *Part) AddOmittedBytes(byteCount int) { p.omittedBytes += byteCount }

func (p *Part) AddBaseBytes(byteCount int64) { p.baseBytes += byteCount }

func (p *Part) AddStalledBytes(byteCount int64) { p.stalledBytes += byteCount }

func (p *Part) AddSyncWaiter(waiter SyncWaiter) { p.waiters = append(p.waiters, waiter) }

// getPayloadOffset converts the position of a record's byte to its offset in the payload.
func (l *writeLayout) getPayloadOffset(position int) int {
	if part := position >> partShift; part > 0 {
		return int(l.partOffsets[part-1]) + position - part<<partShift
	}
	return position
}
