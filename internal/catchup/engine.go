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

// Limits until the first SetLimits.
const (
	defaultMaxInflightBytes = 16 << 20
	defaultLatencyTarget    = 50 * time.Millisecond
)

// Multiples of the target delay: the longest burst that a source may send, and the queue that a redundant
// receiver allows on its own link.
const (
	burstTargetFactor     = 5
	redundantTargetFactor = 3
)

// The send window may follow a rising throughput within a few ticks, and outlasts a short pause.
const (
	throughputRisePeriod = 100 * time.Millisecond
	throughputFallPeriod = 500 * time.Millisecond
)

// environment is what both ends share.
type environment struct {
	loop    loop.Loop
	host    Host
	disk    *iosched.Scheduler
	logger  *slog.Logger
	options Options
}

// Engine is both ends of backfill on one node. It belongs to the loop.
type Engine struct {
	*environment
	receiver    *receiver
	sender      *sender
	delays      delayEstimator
	replay      replayLimit
	jitter      jitterFilter
	isRedundant bool
	targetDelay time.Duration // the standing network queue that backfill may cause
}

// NewEngine returns an idle engine.
func NewEngine(eventLoop loop.Loop, host Host, disk *iosched.Scheduler, logger *slog.Logger, options Options) *Engine {
	shared := &environment{loop: eventLoop, host: host, disk: disk, logger: logger, options: options}
	if options.getFixedWindowBytes() > 0 {
		disk.DisablePacing(iosched.BackfillRead)
		disk.DisablePacing(iosched.BackfillWrite)
	}
	initial := window{bytes: initialWindowBytes, fixedBytes: options.getFixedWindowBytes()}
	e := &Engine{
		environment: shared,
		receiver:    newReceiver(shared, initial),
		sender:      &sender{environment: shared, window: initial},
		replay:      replayLimit{bytes: minReplayBytes},
		delays:      delayEstimator{byPeer: map[ids.Node]*pathDelay{}},
	}
	e.SetLimits(defaultMaxInflightBytes, defaultLatencyTarget)
	return e
}

// SetLimits applies the cluster settings.
func (e *Engine) SetLimits(maxInflightBytes int64, latencyTarget time.Duration) {
	e.receiver.window.maxBytes, e.sender.window.maxBytes = maxInflightBytes, maxInflightBytes
	e.targetDelay = max(load.DivideTarget(latencyTarget).Network, time.Microsecond)
}

// SetRedundant tells whether every group of this node has a quorum without it.
func (e *Engine) SetRedundant(isRedundant bool) { e.isRedundant = isRedundant }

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

// IsSending reports whether any peer is being served.
func (e *Engine) IsSending() bool { return len(e.sender.streams) > 0 }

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
		e.sender.closeStreams(func(s *outboundStream) bool { return s.isAddressed(peer, &m) })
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
	e.delays.recordSample(e.loop.Now(), peer, roundTrip, e.receiver.window.isMinimal() && e.sender.window.isMinimal())
}

// GetBaseRoundTrip returns the typical round trip to a peer without queueing, or 0 without live traffic.
func (e *Engine) GetBaseRoundTrip() time.Duration {
	return e.delays.getMedian(e.loop.Now(), func(path *pathDelay) time.Duration { return path.baseline })
}

// TakeReplayBytes returns how many bytes from segments one response to a consumer may hold, since
// those share the link with live traffic as backfill does.
func (e *Engine) TakeReplayBytes() int {
	e.replay.wasUsed = true
	return int(e.replay.bytes)
}

// HandleTick is called every 25 ms.
func (e *Engine) HandleTick() {
	now := e.loop.Now()
	isBulkSmall := e.receiver.window.isSmall() && e.sender.window.isSmall()
	rawDelay := e.delays.getQueueDelay(now)
	queueDelay := e.jitter.filterDelay(rawDelay, e.targetDelay, isBulkSmall)
	if e.isRedundant {
		e.receiver.adjustWindow(queueDelay, redundantTargetFactor*e.targetDelay)
	} else {
		e.receiver.adjustWindow(queueDelay, e.targetDelay)
	}
	e.sender.window.adjustSize(queueDelay, e.targetDelay)
	e.sender.meter.UpdateOverPeriods(now, e.sender.sentBytes, throughputRisePeriod, throughputFallPeriod)
	e.sender.window.limitToThroughput(e.sender.meter.PerSecond,
		e.GetBaseRoundTrip()+2*e.jitter.jitter+burstTargetFactor*e.targetDelay)
	e.replay.adjustSize(rawDelay, e.targetDelay) // the filter would take its bursts for jitter
	e.receiver.handleTick(now)
	e.sender.handleTick(now)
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
func (e *environment) getChunkBytes(network *window, class iosched.Class) int64 {
	return min(max(min(network.getBytes()/4, e.disk.GetWindowBytes(class)/2), minChunkBytes), maxChunkBytes, network.maxBytes)
}
