package node

import (
	"slices"
	"time"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	// maxEncodeCount bounds the compressions that run at once, and maxPieceCount those of one replica
	// that are not yet written.
	maxEncodeCount = 4
	maxPieceCount  = 6
	maxSyncCount   = 8
	// minMergedPieceRate is the pieces per second from which a write per piece may be too slow.
	minMergedPieceRate = 50
	// flushQueueSeconds of WAL writes that wait for their segments are a full backlog.
	flushQueueSeconds = 2
	// maxUnsyncedAge is when a quiet replica's batches go to a segment, where retention can delete them.
	maxUnsyncedAge = 30 * time.Second
	// cacheRetention is how long batches stay in memory at least, for tailing consumers.
	cacheRetention = 250 * time.Millisecond
)

// flushQueue is the replicas that have batches to compress, in order of arrival.
type flushQueue struct {
	waiting     []*group
	encodeCount int
	syncCount   int
	queuedBytes int      // ready to be written, as of the last tick
	syncWaiting []*group // for one of the maxSyncCount slots

	// deferredSequence is the oldest pin whose base found no room in the WAL, until deferralExpiry.
	deferredSequence uint64
	deferralExpiry   time.Duration
}

// piece is one segment write. Pieces are compressed in parallel and written in order.
type piece struct {
	blocks      []segment.Block
	isEncoded   bool
	startOffset int64
	rawBytes    int
}

// flushState moves one replica's committed batches from memory to its store: compress, write, sync, and
// then release the WAL.
type flushState struct {
	pieces       []*piece
	isQueued     bool
	isSyncQueued bool
	isWriting    bool
	isSyncing    bool
	// Everything below targetOffset is written even if it is less than a piece. takenOffset is how far
	// pieces have been formed.
	targetOffset int64
	takenOffset  int64
	// needsSync asks for a sync once everything below syncOffset is written.
	needsSync  bool
	syncOffset int64
	// basePin, unless zero, is a base that replaces the pin once the batches below baseOffset are durable.
	basePin    walPin
	baseOffset int64
	retryTime  time.Duration
	syncTime   time.Duration

	cachedOffset, markOffset int64
	markTime                 time.Duration
}

func (g *group) tickFlush() {
	n, f := g.node, &g.flushing
	now := n.now()
	if now-f.markTime >= cacheRetention {
		f.cachedOffset, f.markOffset, f.markTime = f.markOffset, g.GetState().NextOffset, now
		g.TrimRecent(f.cachedOffset)
	}
	n.flushing.queuedBytes += max(0, g.GetUnflushedBytes()-g.GetOptionalBytes()-n.limits.flushBytes)
	for _, queued := range f.pieces {
		n.flushing.queuedBytes += queued.rawBytes
	}
	if g.GetRecentBytes() == 0 {
		f.syncTime = now
	}
	isPinOld := float64(n.wal.position-g.pin.position) > g.rebaseShare*float64(n.getWALTargetBytes())
	switch {
	case f.needsSync:
		n.scheduleFlush(g)
	case isPinOld && g.CountUnsyncedBytes(n.limits.copyBytes) <= n.limits.copyBytes:
		if g.pin.sequence <= n.wal.syncedSequence && g.admitBase() {
			g.TrimRecent(g.GetState().NextOffset)
			g.DetachRecent()
			g.saveBase()
		}
	case isPinOld || now-f.syncTime > maxUnsyncedAge:
		g.syncEverything()
	}
}

// admitBase keeps the bases of many replicas from forming one payload. The oldest pin that found no room goes
// first afterwards: replicas with large uncommitted tails could otherwise fill every write, and the WAL would only grow.
func (g *group) admitBase() bool {
	n, q := g.node, &g.node.flushing
	if n.now() < q.deferralExpiry && g.pin.sequence > q.deferredSequence {
		return false
	}
	hasRoom := len(n.wal.open.Buffer) < 2*n.limits.walQueueBytes
	if q.deferredSequence, q.deferralExpiry = g.pin.sequence, 0; !hasRoom {
		q.deferralExpiry = n.now() + 4*tickInterval
	}
	return hasRoom
}

// getFlushPressure returns the batches that wait for a segment write, as a share of flushQueueSeconds of
// the WAL's rate. It rises sooner and more smoothly than the WAL's size, which falls only with the last sync.
func (n *Node) getFlushPressure() float64 {
	limit := min(max(n.wal.getRate()*flushQueueSeconds, float64(n.limits.walTargetBytes/2)), float64(n.limits.walLimitBytes/2))
	return min(1, float64(n.flushing.queuedBytes)/limit)
}

// scaleFlushSlots gives a lagging flush up to four times the slots. Each step of a job waits for a turn of the
// loop, so on a busy node the slots would limit the flush before the disk or the processors do.
func (n *Node) scaleFlushSlots(count int) int {
	return count + int(float64(count)*min(10*n.leading.health.Pressure, 3))
}

// flushEverything writes all committed batches to the store soon.
func (g *group) flushEverything() {
	g.flushing.targetOffset = g.GetState().NextOffset
	g.node.scheduleFlush(g)
}

// syncEverything makes all committed batches durable in the store soon, and then releases the WAL.
func (g *group) syncEverything() {
	f := &g.flushing
	if f.needsSync || f.isSyncQueued || g.isClosed || g.store == nil || g.node.now() < f.retryTime || !g.admitBase() {
		return
	}
	if q := &g.node.flushing; q.syncCount >= g.node.scaleFlushSlots(maxSyncCount) {
		f.isSyncQueued, q.syncWaiting = true, append(q.syncWaiting, g)
		return
	}
	if len(f.pieces) == 0 {
		// The store may have dropped a range that is still in memory.
		g.RewindFlush()
		g.SkipWritten()
		f.takenOffset = 0
	}
	if f.basePin == (walPin{}) {
		g.saveSyncBase()
	}
	f.needsSync, f.syncOffset = true, g.GetState().NextOffset
	g.node.flushing.syncCount++
	g.flushEverything()
}

// startSyncs gives the free slots to the replicas that have waited longest.
func (n *Node) startSyncs() {
	for q := &n.flushing; q.syncCount < n.scaleFlushSlots(maxSyncCount) && len(q.syncWaiting) > 0; {
		g := q.syncWaiting[0]
		q.syncWaiting, g.flushing.isSyncQueued = q.syncWaiting[1:], false
		g.syncEverything()
	}
}

func (g *group) hasPieceToEncode() bool {
	f, unflushedBytes := &g.flushing, g.GetUnflushedBytes()
	return (unflushedBytes >= g.node.limits.flushBytes || unflushedBytes > 0 && f.takenOffset < f.targetOffset) && len(f.pieces) < g.node.scaleFlushSlots(maxPieceCount)
}

// scheduleFlush starts whatever the replica's flush can do next.
func (n *Node) scheduleFlush(g *group) {
	f := &g.flushing
	if g.isClosed || g.store == nil || n.now() < f.retryTime {
		return
	}
	if !f.isQueued && g.hasPieceToEncode() {
		f.isQueued = true
		n.flushing.waiting = append(n.flushing.waiting, g)
		n.startEncodes()
	}
	g.writeNextPiece()
	g.syncIfWritten()
}

func (n *Node) startEncodes() {
	q := &n.flushing
	for q.encodeCount < n.scaleFlushSlots(maxEncodeCount) && len(q.waiting) > 0 {
		g := q.waiting[0]
		q.waiting = q.waiting[1:]
		if !g.isClosed && g.hasPieceToEncode() {
			g.encodePiece()
		}
		if g.flushing.isQueued = !g.isClosed && g.hasPieceToEncode(); g.flushing.isQueued {
			q.waiting = append(q.waiting, g)
		}
	}
}

func (g *group) encodePiece() {
	n, f := g.node, &g.flushing
	batches := g.TakeUnflushed(n.limits.flushBytes)
	if len(batches) == 0 {
		return
	}
	added := &piece{startOffset: batches[0].Data.GetBaseOffset()}
	for _, taken := range batches {
		added.rawBytes += len(taken.Data)
	}
	f.pieces, f.takenOffset = append(f.pieces, added), batches[len(batches)-1].Data.GetNextOffset()
	n.flushing.encodeCount++
	var blocks []segment.Block
	n.loop.Go(func() { blocks = n.limits.segments.EncodeBlocks(batches, !n.config.Experiments.DisableCompression) }, func() {
		added.blocks, added.isEncoded = blocks, true
		n.flushing.encodeCount--
		n.scheduleFlush(g)
		n.startEncodes()
	})
}

func (p *piece) countEncodedBytes() (size int64) {
	for _, block := range p.blocks {
		size += int64(len(block.Encoded))
	}
	return size
}

// mergePieces joins the first pieces as far as one write takes them whole. Each write waits for a turn of the
// loop, so single pieces would limit a hot group's rate.
func (f *flushState) mergePieces(maxBytes int64) {
	first := f.pieces[0]
	for len(f.pieces) > 1 && f.pieces[1].isEncoded && first.countEncodedBytes()+f.pieces[1].countEncodedBytes() <= maxBytes {
		first.blocks, first.rawBytes = append(first.blocks, f.pieces[1].blocks...), first.rawBytes+f.pieces[1].rawBytes
		f.pieces = slices.Delete(f.pieces, 1, 2)
	}
}

func (g *group) writeNextPiece() {
	f := &g.flushing
	if f.isWriting || len(f.pieces) == 0 || !f.pieces[0].isEncoded {
		return
	}
	f.isWriting = true
	windowBytes := g.node.scheduler.GetWindowBytes(iosched.Flush)
	if g.node.wal.getRate() > float64(minMergedPieceRate*g.node.limits.flushBytes) {
		f.mergePieces(windowBytes)
	}
	// On a slow disk, a whole piece would delay the WAL for too long.
	first, count, size := f.pieces[0], 0, 0
	for _, block := range first.blocks {
		if count > 0 && int64(size+len(block.Encoded)) > windowBytes {
			break
		}
		count, size = count+1, size+len(block.Encoded)
	}
	blocks := first.blocks[:count]
	g.runStoreJob(iosched.Flush, size, func(store *segment.Store) (vfs.Usage, error) { return store.Write(blocks) }, func(err error) {
		f.isWriting = false
		if first.blocks = first.blocks[count:]; len(f.pieces) > 0 && (len(first.blocks) == 0 || err != nil) {
			f.pieces[0] = nil
			f.pieces = f.pieces[1:]
		}
		if err != nil {
			g.restartFlush("write", err)
		}
		g.node.scheduleFlush(g)
	})
}

// restartFlush writes everything that the store lacks again, after a delay. Memory and the WAL still hold it.
func (g *group) restartFlush(operation string, err error) {
	f := &g.flushing
	g.noteStoreError(operation, err)
	g.RewindFlush()
	f.takenOffset, f.retryTime = 0, g.node.now()+storeRetryDelay
	if f.pieces = f.pieces[:min(len(f.pieces), 1)]; !f.isWriting {
		f.pieces = nil
	}
	g.endSync()
}

func (g *group) endSync() {
	if f := &g.flushing; f.needsSync && !f.isSyncing {
		f.needsSync = false
		g.node.flushing.syncCount--
	}
}

func (g *group) syncIfWritten() {
	f := &g.flushing
	if !f.needsSync || f.isSyncing || f.takenOffset < f.syncOffset && g.GetUnflushedBytes() > 0 {
		return
	}
	if len(f.pieces) > 0 && f.pieces[0].startOffset < f.syncOffset {
		return
	}
	f.isSyncing = true
	g.runStoreJob(iosched.Flush, g.node.scheduler.GetSyncBytes(), (*segment.Store).Sync, func(err error) {
		f.isSyncing = false
		if g.endSync(); err != nil {
			g.restartFlush("sync", err)
		} else if !g.isClosed {
			f.syncTime = g.node.now()
			g.TrimRecent(f.cachedOffset)
			if g.IsSyncedBelow(f.baseOffset) {
				g.movePin(f.basePin)
			}
		}
		g.node.startSyncs()
	})
}
