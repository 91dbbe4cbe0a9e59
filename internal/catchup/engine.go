// Package catchup fills the gaps of a node's replicas from other nodes, as fast as live traffic allows.
//
// Policy is pure: planner.go chooses the source and form of a gap, priority.go the order of gaps, and
// pacer.go the bytes in the network. The receiver and the sender run the protocol of message.go.
package catchup

import (
	"log/slog"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/load"
	"pacelog/internal/loop"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/transport"
)

// defaultMaxInflightBytes applies until the first SetMaxInflightBytes.
const defaultMaxInflightBytes = 16 << 20

// environment is what both ends share.
type environment struct {
	loop    loop.Loop
	host    Host
	logger  *slog.Logger
	options Options
}

// Engine is both ends of backfill on one node. It belongs to the loop.
type Engine struct {
	*environment
	receiver *receiver
	sender   *sender
	pacer    pacer
	walDisk  *iosched.Scheduler
}

// NewEngine returns an idle engine. disk is that of the WAL.
func NewEngine(eventLoop loop.Loop, host Host, disk *iosched.Scheduler, logger *slog.Logger, options Options) *Engine {
	shared := &environment{loop: eventLoop, host: host, logger: logger, options: options}
	if options.getFixedWindowBytes() > 0 {
		disk.DisablePacing(iosched.BackfillRead)
		disk.DisablePacing(iosched.BackfillWrite)
	}
	e := &Engine{environment: shared, walDisk: disk, pacer: newPacer(options.getFixedWindowBytes())}
	e.receiver = newReceiver(shared, &e.pacer.receiveWindow)
	e.sender = &sender{environment: shared, window: &e.pacer.sendWindow, pendingReads: map[readPosition][]pendingRead{}}
	e.sender.lateness.requestTimes = map[ids.Node]time.Duration{}
	e.SetMaxInflightBytes(defaultMaxInflightBytes)
	return e
}

// SetMaxInflightBytes applies the cluster's cap.
func (e *Engine) SetMaxInflightBytes(byteCount int64) {
	e.pacer.receiveWindow.maxBytes, e.pacer.sendWindow.maxBytes = byteCount, byteCount
}

// AddGroup makes the engine backfill group until it has no gap or no replica. It is cheap to repeat.
func (e *Engine) AddGroup(group ids.Group) { e.receiver.addGroup(group) }

// IsReceiving reports whether any group is being backfilled.
func (e *Engine) IsReceiving() bool { return len(e.receiver.backfills) > 0 }

// GetMovingBytes returns the bytes that remain to be received, or 0 while the transfers make no progress.
func (e *Engine) GetMovingBytes() int64 {
	if e.loop.Now()-e.receiver.progressTime > maxProgressAge {
		return 0
	}
	return e.receiver.getRemainingBytes()
}

// GetReceiveRate returns the bytes per second that have recently arrived.
func (e *Engine) GetReceiveRate() float64 {
	return max(e.receiver.meter.PerSecond, e.pacer.receiveRate.PerSecond)
}

// GetWriteDelay returns how long received blocks have recently waited until they were written, by Little's law.
func (e *Engine) GetWriteDelay() time.Duration {
	return time.Duration(estimateSeconds(e.receiver.meanUnwrittenBytes, e.GetReceiveRate()) * float64(time.Second))
}

// GetPendingWriteBytes returns the bytes that the streams have requested or received, and not written yet.
func (e *Engine) GetPendingWriteBytes() int64 {
	r := e.receiver
	return r.window.usedBytes - r.externalBytes + r.unwrittenBytes
}

// GetWrittenBytes returns the bytes of all blocks that have been written, or discarded after an error.
func (e *Engine) GetWrittenBytes() int64 {
	return e.receiver.totals.ReceivedBytes - e.receiver.unwrittenBytes
}

// IsSending reports whether any peer is being served.
func (e *Engine) IsSending() bool {
	return len(e.sender.streams)+len(e.sender.queuedReplies)+len(e.sender.sentReplies) > 0
}

// HandleMessage processes what a peer's engine sent. payload may be kept.
func (e *Engine) HandleMessage(peer ids.Node, payload []byte) {
	m, err := decodeMessage(payload)
	if err != nil {
		e.logger.Debug("dropped a backfill message", "peer", peer, "error", err)
		return
	}
	switch m.kind {
	case kindQuery:
		e.sender.handleQuery(peer, &m)
	case kindRequest:
		e.sender.handleRequest(peer, &m)
	case kindReceipt:
		e.sender.handleReceipt(peer, &m)
	case kindClose:
		e.sender.handleClose(peer, &m)
	case kindLateness:
		e.walDisk.ObservePeerLateness(peer, decodeLateness(&m))
	case kindOffer:
		e.receiver.handleOffer(peer, &m)
	case kindChunk:
		e.receiver.handleChunk(peer, &m)
	default:
		e.receiver.handleRefusal(peer, &m)
	}
}

// HandlePeerDown abandons the requests to and from a peer that stopped answering or restarted.
func (e *Engine) HandlePeerDown(peer ids.Node) {
	e.sender.closeStreams(func(s *outboundStream) bool { return s.peer == peer })
	e.receiver.handlePeerDown(peer)
}

// ObserveRoundTrip reports a round trip on the live lane, without time spent on either disk. Samples
// arrive about every 25 ms per peer while replication traffic flows.
func (e *Engine) ObserveRoundTrip(peer ids.Node, roundTrip time.Duration) {
	e.pacer.recordRoundTrip(e.loop.Now(), peer, roundTrip)
}

// GetBaseRoundTrip returns load.Load.RoundTrip.
func (e *Engine) GetBaseRoundTrip() time.Duration {
	return e.pacer.delays.getBaseRoundTrip(e.loop.Now())
}

// GetLinkDelay returns load.Load.LinkDelay.
func (e *Engine) GetLinkDelay() time.Duration { return e.pacer.delays.getQueueDelay(e.loop.Now()) }

// TakeReplayBytes returns how many bytes of old records one response to a consumer may hold, since
// those share the link with live traffic as backfill does.
func (e *Engine) TakeReplayBytes() int { return e.pacer.takeReplayBytes(e.loop.Now()) }

// HandleTick is called every 25 ms.
func (e *Engine) HandleTick(current load.Load) {
	now := e.loop.Now()
	e.pacer.adjustLimits(now, current, e.walDisk.GetLatencyFactor(), e.sender.sentBytes, e.receiver.totals.ReceivedBytes, e.receiver.areDisksBacklogged())
	e.receiver.handleTick(now)
	e.sender.handleTick(now)
	e.walDisk.ObserveBackfillWait(e.sender.getDiskWait(now))
	e.sender.reportLateness(now, e.walDisk)
}

// sendMessage sends a message without blocks. It avoids the bulk lane, where it would wait for chunks.
func (e *environment) sendMessage(peer ids.Node, m message) bool {
	return e.host.SendCatchUp(peer, transport.Live, m.encodeHeader())
}

const (
	minChunkBytes = 128 << 10 // a smaller read would still cost a whole span of the store
	maxChunkBytes = 1 << 20
)

// getChunkBytes returns a size of which the network window holds four and the disk window two.
func getChunkBytes(network *window, disk *iosched.Scheduler, class iosched.Class) int64 {
	return min(max(min(network.getBytes()/4, disk.GetWindowBytes(class)/2), minChunkBytes), maxChunkBytes, network.maxBytes)
}
