package catchup

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
)

const (
	// A request exceeds the estimate of its gap by minRequestBytes and 1/requestMarginDivisor, which cover that estimate's
	// error. What its answer does not use takes window space without moving data.
	minRequestBytes      = 32 << 10
	requestMarginDivisor = 4
	// maxPipelineDepth bounds the unanswered requests of a stream.
	maxPipelineDepth = 16
	// A stream times out after minStreamTimeout without an answer, doubling with each consecutive
	// timeout of its source up to maxTimeoutDoublings times, so that a very slow source still delivers.
	minStreamTimeout    = time.Second
	maxTimeoutDoublings = 4
	// assumedSourceSpeed is the bytes per second of a source that has not been measured within
	// speedLifetime. Measurements count up to this value too: above it, the receiver is the bottleneck.
	assumedSourceSpeed = 32 << 20
	speedLifetime      = 10 * time.Second
	// maxRetrialCount bounds how often speedLifetime quadruples.
	maxRetrialCount = 3
	// retryDelay is the pause after a failed write or an invalid chunk.
	retryDelay = time.Second
	// planLogInterval keeps the log readable when hundreds of groups catch up. Other plans are debug lines.
	planLogInterval = time.Second
	// sourceChangeLogBurst is how many intervals early a change of source is logged: it is the decision that counts.
	sourceChangeLogBurst = 4
)

// reservation is the window space of one request or chunk.
type reservation struct {
	sequence uint64
	bytes    int64
	time     time.Duration
}

// releaseReservations removes the reservations through sequence and returns their bytes.
func releaseReservations(reservations *[]reservation, sequence uint64) (bytes int64) {
	for len(*reservations) > 0 && (*reservations)[0].sequence <= sequence {
		bytes += (*reservations)[0].bytes
		*reservations = (*reservations)[1:]
	}
	return bytes
}

// inboundStream is the receiver's end of a transfer. Its position is the start of the backfill's gap.
type inboundStream struct {
	source         ids.Node
	replicaID      uint64
	id             uint64
	end            int64
	openTime       time.Duration
	lastSequence   uint64
	requests       []reservation
	requestedBytes int64
	// blockBytes is the size of the source's next block if it was too large for a request, or else of its
	// last one. A smaller request would probably be answered without a block.
	blockBytes int64
	// waitStart is when the last answer arrived, or when the oldest request was sent if that is later.
	waitStart time.Duration
	// hasDelivered allows pipelining. Until then one request is outstanding, which nothing can overtake.
	hasDelivered bool
}

func (s *inboundStream) isServedBy(source Source) bool {
	return source.Node == s.source && source.ReplicaID == s.replicaID
}

// sourceSpeed is a decaying sum of what a source delivered and of the time spent waiting for it.
type sourceSpeed struct {
	bytes, seconds float64
	sampleTime     time.Duration
	timeoutCount   int // since the last block
	// longestWait is the longest time that an answer took. It halves with each speedLifetime.
	longestWait time.Duration
}

func (s *sourceSpeed) getStreamTimeout() time.Duration {
	return min(max(minStreamTimeout<<min(s.timeoutCount, maxTimeoutDoublings), 2*s.longestWait), minStreamTimeout<<maxTimeoutDoublings)
}

// isSpeedExpired reports that a source is worth another try. Each try of a slow one makes the next rarer, or
// equally slow sources would take turns, each change discarding the requests in flight.
func (r *receiver) isSpeedExpired(speed *sourceSpeed) bool {
	return r.loop.Now()-speed.sampleTime > speedLifetime<<(2*min(r.retrialCount, maxRetrialCount))
}

func (r *receiver) recordSourceSpeed(source ids.Node, bytes int64, waited time.Duration) *sourceSpeed {
	speed := r.sourceSpeeds[source]
	if speed == nil {
		speed = &sourceSpeed{}
		r.sourceSpeeds[source] = speed
	} else if r.isSpeedExpired(speed) && speed.bytes < speed.seconds*assumedSourceSpeed/4 {
		r.retrialCount++
	}
	now := r.loop.Now()
	speed.longestWait = time.Duration(float64(speed.longestWait) * math.Exp2(-float64(now-speed.sampleTime)/float64(speedLifetime)))
	decay := math.Exp2(-2 * (now - speed.sampleTime).Seconds())
	speed.bytes, speed.seconds, speed.sampleTime = speed.bytes*decay+float64(bytes), speed.seconds*decay+waited.Seconds(), now
	return speed
}

func (r *receiver) getSourceSpeed(source ids.Node) float64 {
	speed := r.sourceSpeeds[source]
	if speed == nil || r.isSpeedExpired(speed) {
		return assumedSourceSpeed
	}
	// The prior keeps one slow chunk from deciding.
	const priorSeconds = 0.02
	return min((speed.bytes+priorSeconds*assumedSourceSpeed)/(speed.seconds+priorSeconds), assumedSourceSpeed)
}

func (r *receiver) openStream(b *backfill) {
	r.lastStreamID++
	b.stream = &inboundStream{source: b.plan.source, replicaID: b.plan.replicaID, id: r.lastStreamID, end: b.gap.End, openTime: r.loop.Now()}
	r.running = append(r.running, b)
	if b.lastSource == b.plan.source {
		return
	}
	level, logTime := slog.LevelDebug, r.nextLogTime
	if b.lastSource != ids.NoNode {
		r.totals.SourceChangeCount++
		logTime -= sourceChangeLogBurst * planLogInterval
	}
	b.lastSource = b.plan.source
	if now := r.loop.Now(); now >= logTime {
		level, r.nextLogTime = slog.LevelInfo, max(now, r.nextLogTime)+planLogInterval
	}
	r.logger.Log(context.Background(), level, "backfill planned", "group", b.group, "start_offset", b.gap.Start, "end_offset", b.gap.End,
		"decision", b.plan.decision, "remaining_groups", len(r.backfills))
}

func (r *receiver) closeStream(b *backfill) {
	r.sendMessage(b.stream.source, message{kind: kindClose, group: b.group, stream: b.stream.id})
	r.window.usedBytes -= b.stream.requestedBytes
	r.running = slices.DeleteFunc(r.running, func(other *backfill) bool { return other == b })
	b.stream = nil
	r.writeBlocks(b)
}

func (r *receiver) checkTimeout(b *backfill, now time.Duration) {
	stream := b.stream
	timeout := minStreamTimeout
	if speed := r.sourceSpeeds[stream.source]; speed != nil {
		timeout = speed.getStreamTimeout()
	}
	timeout += getSlowestTransferTime(max(0, stream.blockBytes-maxChunkBytes)) // a block shows no progress until it is whole
	if len(stream.requests) > 0 && now-stream.waitStart > timeout {
		r.recordSourceSpeed(stream.source, 0, now-stream.waitStart).timeoutCount++
		r.abandonOldestRequest(stream)
		r.closeStream(b)
	}
}

func (r *receiver) isDiskBacklogged(b *backfill) bool {
	return r.unwrittenByDisk[b.disk] >= 4*max(b.disk.GetWindowBytes(iosched.BackfillWrite), minChunkBytes)
}

// areDisksBacklogged reports that every stream waits for its disk.
func (r *receiver) areDisksBacklogged() bool {
	return len(r.running) > 0 && !slices.ContainsFunc(r.running, func(b *backfill) bool { return !r.isDiskBacklogged(b) })
}

func (r *receiver) countUnwrittenBytes(b *backfill, change int64) {
	r.unwrittenBytes += change
	r.unwrittenByDisk[b.disk] += change
}

// sendRequests fills the window, unless the disk has enough queued.
func (r *receiver) sendRequests() {
	if !r.sendExternalRequests() {
		return
	}
	now := r.loop.Now()
	if rate := float64(r.options.FixedBytesPerSecond); rate > 0 && now < r.fixedRateBucket.GetReadyTime(rate) {
		return
	}
	for {
		index := r.selectStream()
		if index < 0 {
			return
		}
		b := r.running[index]
		stream := b.stream
		if len(stream.requests) > 0 && !r.host.HasDiskSpace(b.group, false) {
			return // pipelined requests would pass the end of a snapshot
		}
		if !r.hasDiskSpace(b) {
			r.closeStream(b)
			continue
		}
		chunkBytes := min(getChunkBytes(r.window, b.disk, iosched.BackfillWrite), b.plan.bytes+b.plan.bytes/requestMarginDivisor+minRequestBytes)
		bytes := max(chunkBytes, stream.blockBytes, min(stream.blockBytes*9/8, r.window.maxBytes))
		if !r.hasRoom(bytes) {
			return
		}
		r.running = append(slices.Delete(r.running, index, index+1), b)
		stream.lastSequence++
		if !r.sendMessage(stream.source, message{
			kind: kindRequest, group: b.group, stream: stream.id, sequence: stream.lastSequence,
			offsets: segment.Range{Start: b.gap.Start, End: stream.end}, byteCount: bytes, replicaID: stream.replicaID,
		}) {
			b.removeOffer(stream.source)
			r.closeStream(b)
			continue
		}
		if len(stream.requests) == 0 {
			stream.waitStart = now
		}
		stream.requests = append(stream.requests, reservation{sequence: stream.lastSequence, bytes: bytes, time: now})
		stream.requestedBytes += bytes
		r.window.usedBytes += bytes
		r.totals.PeakInflightBytes = max(r.totals.PeakInflightBytes, r.getInflightBytes())
	}
}

// selectStream returns the index in running of the stream with the fewest requests, so that a slow
// source cannot fill the window, or -1. A more important tier gets several times as many.
func (r *receiver) selectStream() int {
	const requestsPerTier = 3
	selected, lowestRank := -1, math.MaxInt
	for index, b := range r.running {
		stream := b.stream
		count := len(stream.requests)
		if count > 0 && (!stream.hasDelivered || count >= maxPipelineDepth || stream.requestedBytes >= b.plan.bytes) {
			continue
		}
		if rank := count + requestsPerTier*b.priority.tier; rank < lowestRank && !r.isDiskBacklogged(b) {
			selected, lowestRank = index, rank
		}
	}
	return selected
}

// findStream returns the backfill whose current stream m belongs to, or nil.
func (r *receiver) findStream(peer ids.Node, m *message) *backfill {
	for b := r.backfillsByGroup[m.group]; b != nil; b = b.nextPart {
		if b.stream != nil && b.stream.source == peer && b.stream.id == m.stream {
			return b
		}
	}
	return nil
}

func (r *receiver) handleRefusal(peer ids.Node, refusal *message) {
	r.releaseAbandoned(peer, refusal)
	if b := r.findStream(peer, refusal); b != nil {
		b.removeOffer(peer)
		r.closeStream(b)
		r.startStreams()
	}
}

func (r *receiver) handleChunk(peer ids.Node, chunk *message) {
	b := r.findStream(peer, chunk)
	if b == nil {
		r.releaseAbandoned(peer, chunk)
		r.sendMessage(peer, message{kind: kindClose, group: chunk.group, stream: chunk.stream})
		return
	}
	stream := b.stream
	index := slices.IndexFunc(stream.requests, func(request reservation) bool { return request.sequence == chunk.sequence })
	if index < 0 {
		return // a duplicate
	}
	now := r.loop.Now()
	blocks, err := decodeChunk(chunk.blocks, stream.requests[index].bytes, stream.end)
	if err != nil {
		r.logger.Warn("dropped an invalid backfill chunk", "group", b.group, "peer", peer, "error", err)
		r.recordSourceSpeed(peer, 0, retryDelay)
		b.retryTime = now + retryDelay
	}
	if err != nil || (len(blocks) > 0 && (blocks[0].Start > b.gap.Start || blocks[0].End <= b.gap.Start)) {
		r.closeStream(b) // a new stream repeats what was lost or overtaken
		r.startStreams()
		return
	}
	r.sendMessage(peer, message{kind: kindReceipt, group: b.group, stream: stream.id, sequence: chunk.sequence})
	released := releaseReservations(&stream.requests, chunk.sequence)
	stream.requestedBytes -= released
	r.window.usedBytes -= released
	speed := r.recordSourceSpeed(peer, int64(len(chunk.blocks)), now-stream.waitStart)
	speed.longestWait = max(speed.longestWait, now-stream.waitStart)
	stream.waitStart, stream.blockBytes = now, chunk.byteCount
	if len(blocks) > 0 {
		// An answer without a block does not show that the timeout is long enough for one.
		stream.hasDelivered, speed.timeoutCount = true, 0
		stream.blockBytes = max(stream.blockBytes, int64(len(blocks[len(blocks)-1].Encoded)))
		r.acceptBlocks(b, blocks)
	}
	if b.stream == stream && b.gap.Start == stream.end {
		r.closeStream(b)
		r.startStreams()
	} else {
		r.sendRequests()
	}
}

// decodeChunk verifies that encoded holds contiguous blocks within the request's limits.
func decodeChunk(encoded []byte, maxBytes, endOffset int64) ([]segment.Block, error) {
	if int64(len(encoded)) > maxBytes {
		return nil, fmt.Errorf("chunk has %d bytes, but at most %d were requested", len(encoded), maxBytes)
	}
	blocks, err := segment.DecodeBlocks(encoded)
	if err != nil {
		return nil, err
	}
	for index, block := range blocks {
		if block.End > endOffset || (index > 0 && block.Start != blocks[index-1].End) {
			return nil, fmt.Errorf("block [%d, %d) is out of order or ends after offset %d", block.Start, block.End, endOffset)
		}
	}
	return blocks, nil
}

func (r *receiver) acceptBlocks(b *backfill, blocks []segment.Block) {
	bytes := getEncodedBytes(blocks)
	for index := range blocks {
		if blocks[index].CompactionPoint > 0 {
			r.totals.SnapshotBytes += int64(len(blocks[index].Encoded))
		}
	}
	r.totals.ReceivedBytes += bytes
	r.progressTime = r.loop.Now()
	b.receivedBytes += bytes
	if rate := float64(r.options.FixedBytesPerSecond); rate > 0 {
		const maxBurst = 50 * time.Millisecond // covers the time between ticks
		r.fixedRateBucket.RefillTokens(r.loop.Now(), rate, rate*maxBurst.Seconds())
		r.fixedRateBucket.SpendTokens(float64(bytes))
	}
	b.gap.Start, b.plan.bytes, b.queryInterval = blocks[len(blocks)-1].End, max(b.plan.bytes-bytes, 0), 0
	b.unwritten = append(b.unwritten, blocks...)
	r.countUnwrittenBytes(b, bytes)
	r.writeBlocks(b)
}
