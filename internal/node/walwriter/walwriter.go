// Package walwriter batches the records of all groups into writes of one WAL, and splits those writes again in a
// replay. It knows no record's body.
package walwriter

import (
	"sync/atomic"
	"time"

	"pacelog/internal/load"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/wal"
	"pacelog/internal/wire"
)

// Writer collects records while one write is in progress, and writes them together.
type Writer struct {
	*process.Context
	Dependencies

	log *wal.Log

	open         wire.Writer
	openSequence uint64
	openWaiters  writeWaiters
	recordStart  int
	isNeeded     bool
	// openPartOffsets has the offset in open of each Part. partBytes is about the size of the unmerged ones,
	// and partEnd the end of the finished ones.
	openPartOffsets    []int32
	partBytes, partEnd atomic.Int64

	isWriting          bool
	writing            []byte
	writingPartOffsets []int32
	writingWaiters     writeWaiters
	compressor         compressor
	omitted            omittedBytes
	retention          retention
	extension          extension
	erasure            erasure
	writeStart         time.Duration
	groupWriteStart    time.Duration // of the last write with a replica's record
	writeError         error         // of the last attempt

	syncedSequence    uint64
	position          int64 // bytes of payloads before compressPayload, including those replayed
	freeBytes         int64 // left in the files that the log has
	nodePin           Pin
	oldestPin         Pin
	baseBytes         int64 // total size of the replicas' latest bases
	stalledBytes      int64
	rebaseBytes       int64 // as of the last tick
	fadingRebaseBytes int64 // its recent peak, as of rebaseTime
	rebaseTime        time.Duration
	byteRate          load.RateMeter
	recentRate        load.RateMeter // follows a new load within a tick, whereas byteRate needs up to two seconds
	busyTime          time.Duration  // of all writes, without their waits for the loop
	busyRate          load.RateMeter
	// deferredLiveBytes is the log's size at deferralTime, the last tick of a deferred flush.
	deferredLiveBytes int64
	deferralTime      time.Duration
	// allowedBytes is the size from which the log is a backlog. It follows a falling target only as the log shrinks.
	allowedBytes int64
	// peakSecondBytes follows getSecondBytes in the same way, or throttled appends would raise the backlog further.
	peakSecondBytes int64
	unsyncedBytes   int64 // of the batches in memory, as of the last tick
	isFull          bool  // as of the last tick
	isDiskFull      bool  // as of the last tick
	// missingFileCount is by how many files the log is below wal.DefaultFileCount.
	missingFileCount int
}

// Init must precede any other call.
func (w *Writer) Init(context *process.Context, dependencies Dependencies) {
	w.Context, w.Dependencies = context, dependencies
}

func (w *Writer) GetNodePin() Pin { return w.nodePin }

func (w *Writer) GetOpenSequence() uint64 { return w.openSequence }

func (w *Writer) GetPosition() int64 { return w.position }

func (w *Writer) GetSyncedSequence() uint64 { return w.syncedSequence }

func (w *Writer) GetWriteError() error { return w.writeError }

func (w *Writer) GetWriteStart() time.Duration { return w.writeStart }

func (w *Writer) IsFull() bool { return w.isFull }

func (w *Writer) IsWriting() bool { return w.isWriting }
