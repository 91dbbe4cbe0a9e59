package node

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
	"pacelog/internal/wire"
)

// A WAL payload is a run of records: a 32-bit length, a kind, a group or node ID, and a body. The values
// are part of the WAL format.
const (
	recordNodeState byte = iota + 1 // boot history; followed by all witnesses and tombstones
	recordWitness
	recordTombstone
	recordBase // a replica's whole state; supersedes its earlier records
	recordRaft
	// recordSyncBase is a base without batches, written before a segment sync. Replay starts from it only
	// if the earlier base was released, which happens once the store holds those batches.
	recordSyncBase
	recordPositions  // the witnessed sequences that have changed since the previous write
	recordCompressed // a whole payload of other records; its ID is their size
)

const (
	walRetryDelay = 250 * time.Millisecond
	// walProbeInterval makes an idle node save its witnesses, and notice a failed disk.
	walProbeInterval = time.Second
	// walTargetSeconds of writes are kept, so a disk that sustains the rate replays them in under half that.
	walTargetSeconds = 4
	// maxKeptBufferBytes is the largest write buffer that is reused, unless the WAL takes that much in a quarter of a
	// second: growing a new one for each write would slow down a node that is already behind.
	maxKeptBufferBytes = 4 << 20
)

// walPin is the oldest WAL write that a replica or the node's own state still needs.
type walPin struct {
	sequence uint64
	position int64
}

// walWriter collects the records of all groups while one write is in progress, and writes them together.
type walWriter struct {
	log *wal.Log

	open         wire.Writer
	openSequence uint64
	openWaiters  walWaiters
	recordStart  int
	isNeeded     bool

	isWriting       bool
	writing         []byte
	writingWaiters  walWaiters
	compressor      walCompressor
	writeStart      time.Duration
	groupWriteStart time.Duration // of the last write with a replica's record
	err             error         // of the last attempt

	syncedSequence uint64
	position       int64 // bytes written before compression, including those replayed and those that bypassed the log
	freeBytes      int64 // left in the files that the log has
	nodePin        walPin
	oldestPin      walPin
	baseBytes      int64 // total size of the replicas' latest bases
	byteRate       rateMeter
	recentRate     rateMeter // follows a new load within a tick, whereas byteRate needs up to two seconds
	// allowedBytes is the size from which the log is a backlog. It follows a falling target only as the log shrinks.
	allowedBytes int64
}

type walWaiters struct {
	groups    []*group
	callbacks []func()
}

func (w *walWriter) beginRecord(kind byte, id uint64) *wire.Writer {
	w.recordStart = len(w.open.Buffer)
	w.open.Buffer = append(w.open.Buffer, 0, 0, 0, 0, kind)
	w.open.PutUint(id)
	return &w.open
}

func (w *walWriter) endRecord(isLazy bool) (size int) {
	size = len(w.open.Buffer) - w.recordStart
	binary.LittleEndian.PutUint32(w.open.Buffer[w.recordStart:], uint32(size-4))
	w.isNeeded = w.isNeeded || !isLazy
	return size
}

func (w *walWriter) getOpenPin() walPin { return walPin{w.openSequence, w.position} }

func (w *walWriter) getQueuedBytes() int { return len(w.open.Buffer) + len(w.writing) }

func (w *walWriter) getLiveBytes() int64 { return w.position - w.oldestPin.position }

func (w *walWriter) getRate() float64 { return max(w.byteRate.perSecond, w.recentRate.perSecond) }

// afterSync runs callback once everything saved so far is durable.
func (n *Node) afterSync(callback func()) {
	n.wal.openWaiters.callbacks = append(n.wal.openWaiters.callbacks, callback)
	n.wal.isNeeded = true
}

func (n *Node) startWALWrite() {
	w := &n.wal
	if !w.isNeeded || w.isWriting || n.isStopped {
		return
	}
	if delay := n.scheduler.GetWALDelay(); delay > 0 {
		n.flushAt(n.now() + delay)
		return
	}
	n.saveWitnessedPositions()
	w.writing, w.open.Buffer = w.open.Buffer, w.writing
	w.writingWaiters, w.openWaiters = w.openWaiters, w.writingWaiters
	w.openSequence++
	w.position += vfs.AlignUp(int64(len(w.writing)) + 1)
	w.isNeeded, w.isWriting, w.writeStart = false, true, n.now()
	n.attemptWALWrite(w.oldestPin.sequence, n.shouldCompressWAL(w.writing))
}

func (n *Node) attemptWALWrite(releaseBefore uint64, shouldCompress bool) {
	w := &n.wal
	var usage vfs.Usage
	var duration time.Duration
	var freeBytes int64
	var err error
	log, payload := w.log, w.writing
	n.scheduler.ObserveWALStart()
	n.loop.Go(func() {
		if shouldCompress {
			payload = w.compressor.compressPayload(payload)
		}
		start := n.loop.Now()
		usage, err = log.Append(payload, releaseBefore)
		duration, freeBytes = n.loop.Now()-start, log.GetFreeBytes()
	}, func() {
		n.scheduler.ObserveWALDone(usage, duration)
		if err != nil && w.err == nil {
			n.logger.Error("WAL write failed; retrying", "error", err)
		}
		w.err, w.freeBytes = err, freeBytes
		switch {
		case n.isStopped:
			w.isWriting = false
			n.finishStop()
		case errors.Is(err, wal.ErrPayloadTooLarge):
			// Nothing in it was acknowledged, so the next start loses nothing.
			w.isWriting = false
			n.haltWithError(err)
		case err != nil:
			// Nothing of the failed attempt is trusted: the whole payload is written again.
			n.loop.After(walRetryDelay, func() { n.attemptWALWrite(releaseBefore, shouldCompress) })
		default:
			n.leading.monitor.ObserveDiskDelay(duration)
			w.compressor.observeWrite(n.now(), duration, len(payload), shouldCompress && len(payload) == len(w.writing))
			n.finishWALWrite()
		}
	})
}

func (n *Node) finishWALWrite() {
	w := &n.wal
	w.isWriting = false
	w.syncedSequence++
	if w.writing = w.writing[:0]; cap(w.writing) > max(maxKeptBufferBytes, int(w.byteRate.perSecond/4)) {
		w.writing = nil
	}
	waiters := &w.writingWaiters
	for _, g := range waiters.groups {
		if !g.isClosed {
			g.HandleSynced(w.syncedSequence)
			g.RequestFlush()
		}
	}
	for _, callback := range waiters.callbacks {
		callback()
	}
	clear(waiters.groups)
	waiters.groups, waiters.callbacks = waiters.groups[:0], nil
}

// getWALTargetBytes returns how far behind the end of the WAL a base may lie. Large producer tables
// stretch it, so that bases stay a small part of what is written.
func (n *Node) getWALTargetBytes() int64 {
	target := n.limits.walTargetBytes
	switch {
	case n.backfill.IsReceiving():
		target += target / 2 // fewer segment syncs leave more disk time to the backfill
	case n.tickCount > uint64(walTargetSeconds*time.Second/tickInterval): // until then the rate is unknown
		target = min(max(int64(n.wal.getRate())*walTargetSeconds, target/4), target)
	}
	return target + 4*n.wal.baseBytes
}

// getWALPressure returns how close a lagging flush is to stopping appends, from 0 to 1.
func (n *Node) getWALPressure() float64 {
	excess := n.wal.getLiveBytes() - max(n.getWALTargetBytes(), n.wal.allowedBytes)
	return min(1, max(0, float64(excess)/float64(n.limits.walLimitBytes-n.limits.walTargetBytes)))
}

// canSaveEntries reports whether the WAL has room for more data.
func (n *Node) canSaveEntries() bool {
	return n.wal.getQueuedBytes() < n.limits.walQueueBytes && n.wal.err == nil && !n.disk.isWALFull
}

func (n *Node) tickWAL() {
	w := &n.wal
	if n.isDue(time.Second, 0) {
		w.byteRate.update(n.now(), w.position)
	}
	w.recentRate.updateOverSecond(n.now(), w.position)
	if w.position-w.nodePin.position > n.getWALTargetBytes()/2 && w.nodePin.sequence <= w.syncedSequence {
		n.saveNodeState()
	}
	if !w.isWriting && (n.now()-w.writeStart >= walProbeInterval || n.isWitnessWriteDue()) {
		w.isNeeded = true
	}
	w.oldestPin = w.nodePin
	for _, g := range n.groupList {
		if g.pin.sequence < w.oldestPin.sequence {
			w.oldestPin = g.pin
		}
	}
	w.allowedBytes = max(n.getWALTargetBytes(), min(w.allowedBytes, w.getLiveBytes()))
	pressure := n.getWALPressure()
	n.scheduler.SetPressure(iosched.Flush, max(2*pressure, n.getFlushPressure()))
	// On a full disk the WAL cannot grow, and needs room left for the records that release its files.
	isOutOfFiles := n.disk.isFull() && w.freeBytes-int64(w.getQueuedBytes()) < 2*n.limits.walGeometry.FileBytes
	n.disk.isWALFull = pressure >= 1 || isOutOfFiles
}

func (n *Node) saveNodeState() {
	n.wal.nodePin = n.wal.getOpenPin()
	encodeBoots(n.wal.beginRecord(recordNodeState, 0), n.boots)
	n.wal.endRecord(false)
	for _, p := range n.peerList {
		n.saveWitness(p)
	}
	for _, id := range slices.Sorted(maps.Keys(n.tombstones)) {
		n.saveTombstone(id)
	}
}

func (n *Node) saveTombstone(id ids.Group) {
	n.wal.beginRecord(recordTombstone, uint64(id)).PutUint(uint64(n.tombstones[id]))
	n.wal.endRecord(false)
}

// saveBase writes the replica's whole state, which releases its earlier records.
func (g *group) saveBase() {
	g.movePin(g.node.wal.getOpenPin())
	g.setBaseBytes(g.SaveBase(g))
}

// saveSyncBase writes the base that will release the earlier records once the batches committed so far are
// durable in the store. A base written after the sync would copy all that arrived meanwhile.
func (g *group) saveSyncBase() {
	g.flushing.basePin, g.flushing.baseOffset = g.node.wal.getOpenPin(), g.GetState().NextOffset
	g.setBaseBytes(g.SaveSyncBase(g))
}

// BeginBase implements replica.BaseWriter.
func (g *group) BeginBase(hasBatches bool) *wire.Writer {
	kind := recordSyncBase
	if hasBatches {
		kind = recordBase
	}
	record := g.node.wal.beginRecord(kind, uint64(g.id))
	record.PutUint(g.storeID)
	return record
}

// EndBase implements replica.BaseWriter.
func (g *group) EndBase() (recordBytes int) { return g.node.wal.endRecord(false) }

func (g *group) movePin(pin walPin) {
	g.pin, g.flushing.basePin = pin, walPin{}
	// Random intervals keep the groups' segment syncs apart.
	g.rebaseShare = 0.6 + 0.4*g.node.random.Float64()
}

func (g *group) setBaseBytes(size int) {
	g.node.wal.baseBytes += int64(size - g.baseBytes)
	g.baseBytes = size
}

// rateMeter smooths the rate of a growing counter.
type rateMeter struct {
	perSecond float64
	lastValue int64
	lastTime  time.Duration
}

func (m *rateMeter) update(now time.Duration, value int64) { m.addSample(now, value, 0.5) }

// updateOverSecond averages over about one second, however often it is called.
func (m *rateMeter) updateOverSecond(now time.Duration, value int64) {
	m.addSample(now, value, min((now-m.lastTime).Seconds(), 1))
}

func (m *rateMeter) addSample(now time.Duration, value int64, weight float64) {
	if m.lastTime != 0 && now > m.lastTime {
		m.perSecond += (float64(value-m.lastValue)/(now-m.lastTime).Seconds() - m.perSecond) * weight
	}
	m.lastValue, m.lastTime = value, now
}
