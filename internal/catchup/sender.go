package catchup

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
)

const (
	// maxOutboundStreams bounds the streams of a source. Further ones are refused.
	maxOutboundStreams = 1024
	// streamIdleTimeout ends a stream whose close message was lost.
	streamIdleTimeout = 30 * time.Second
	// receiptTimeout returns the window space of a chunk whose receipt was lost.
	receiptTimeout = time.Second
)

// outboundStream is the source's end of a transfer.
type outboundStream struct {
	peer         ids.Node
	group        ids.Group
	replicaID    uint64
	id           uint64
	disk         *iosched.Scheduler
	unread       segment.Range
	blocks       []segment.Block // read and not sent
	version      storeVersion    // before the first read of blocks
	requests     []reservation   // not answered, at most maxPipelineDepth
	unconfirmed  []reservation   // sent chunks that hold window space
	lastSequence uint64
	activeTime   time.Duration
	readingBytes int64
	isExhausted  bool // nothing beyond blocks can be read
	isBlocked    bool // the lane has refused an answer since the last tick
}

// sender serves the requests of other nodes.
type sender struct {
	*environment
	window    *window
	streams   []*outboundStream // least recently served first
	sentBytes int64
	diskLimit diskLimit
	lateness  latenessReporter

	pendingReads map[readPosition][]pendingRead // oldest first
	unsent       []unsentBlocks                 // oldest first

	queuedReplies, sentReplies []externalReply
}

func (s *outboundStream) isAddressed(peer ids.Node, m *message) bool {
	return s.peer == peer && s.group == m.group && s.id == m.stream
}

func (s *sender) findStream(peer ids.Node, m *message) *outboundStream {
	for _, stream := range s.streams {
		if stream.isAddressed(peer, m) {
			return stream
		}
	}
	return nil
}

// findReplica returns nil unless the local replica of group is the one that the receiver addresses.
func (s *sender) findReplica(group ids.Group, replicaID uint64) Replica {
	if replica := s.host.GetReplica(group); replica != nil && replica.CanServeAs(replicaID) {
		return replica
	}
	return nil
}

func (s *sender) handleQuery(peer ids.Node, query *message) {
	reply := message{kind: kindOffer, group: query.group, offsets: query.offsets, estimate: segment.Estimate{End: query.offsets.Start}}
	reply.replicaID = query.replicaID
	for _, stream := range s.streams {
		if stream.peer != peer || stream.group != query.group {
			reply.streamCount++
		}
	}
	if replica := s.findReplica(query.group, query.replicaID); replica != nil {
		store := replica.AcquireStore()
		reply.estimate = store.EstimateRange(query.offsets)
		storedEnd := reply.estimate.End
		extendEstimate(&reply.estimate, replica, store.GetCoverage(), query.offsets.End)
		if part, isFound := store.FindPart(query.offsets); isFound && reply.estimate.End == query.offsets.Start {
			reply.offsets.Start = part.Start // in case no source holds the start
			reply.estimate = store.EstimateRange(reply.offsets)
			storedEnd = reply.estimate.End
		}
		if reply.estimate.StoredBytes >= 2*minSplitBytes {
			reply.splitOffset = store.FindSplitOffset(segment.Range{Start: reply.offsets.Start, End: storedEnd})
		}
		replica.ReleaseStore()
	}
	s.sendMessage(peer, reply)
}

func (s *sender) handleRequest(peer ids.Node, request *message) {
	stream := s.findStream(peer, request)
	if stream == nil {
		replica := s.findReplica(request.group, request.replicaID)
		if replica == nil || len(s.streams) >= maxOutboundStreams {
			s.sendMessage(peer, message{kind: kindRefusal, group: request.group, stream: request.stream})
			return
		}
		stream = &outboundStream{
			peer: peer, group: request.group, replicaID: request.replicaID, id: request.stream, unread: request.offsets,
			disk: replica.GetScheduler(iosched.BackfillRead),
		}
		s.streams = append(s.streams, stream)
		s.recordMembers(stream)
	}
	stream.activeTime = s.loop.Now()
	if request.sequence <= stream.lastSequence || len(stream.requests) >= maxPipelineDepth {
		return
	}
	stream.lastSequence = request.sequence
	stream.requests = append(stream.requests, reservation{sequence: request.sequence, bytes: request.byteCount, time: stream.activeTime})
	s.serveRequests()
}

func (s *sender) handleReceipt(peer ids.Node, receipt *message) {
	if receipt.stream == externalStream {
		s.releaseExternalReply(peer, receipt.group)
	} else if stream := s.findStream(peer, receipt); stream != nil {
		s.window.usedBytes -= releaseReservations(&stream.unconfirmed, receipt.sequence)
		s.serveRequests()
	}
}

// handleClose refuses what the stream has left unanswered, so that the receiver stops counting it against its cap.
func (s *sender) handleClose(peer ids.Node, m *message) {
	if stream := s.findStream(peer, m); stream == nil || len(stream.requests) > 0 {
		s.sendRefusal(peer, m.group, m.stream)
	}
	s.closeStreams(func(stream *outboundStream) bool { return stream.isAddressed(peer, m) })
}

// sendRefusal uses the lane of the chunks, so that all of the stream's chunks arrive before it.
func (s *sender) sendRefusal(peer ids.Node, group ids.Group, streamID uint64) (isSent bool) {
	refusal := message{kind: kindRefusal, group: group, stream: streamID}
	return s.host.SendCatchUp(peer, transport.Bulk, refusal.encodeHeader())
}

func (s *sender) handleTick(now time.Duration) {
	s.diskLimit.recordTick(now, len(s.pendingReads) > 0, s.getLongestWait(now), s.countReceivers())
	s.releaseExternalReplies(func(reply externalReply) bool { return now > reply.deadline })
	s.unsent = slices.DeleteFunc(s.unsent, func(entry unsentBlocks) bool { return now > entry.expiryTime })
	for _, stream := range s.streams {
		stream.isBlocked = false
		for len(stream.unconfirmed) > 0 && now-stream.unconfirmed[0].time > receiptTimeout {
			s.window.usedBytes -= releaseReservations(&stream.unconfirmed, stream.unconfirmed[0].sequence)
		}
	}
	s.closeStreams(func(stream *outboundStream) bool { return now-stream.activeTime > streamIdleTimeout })
}

func (s *sender) closeStreams(isSelected func(*outboundStream) bool) {
	s.streams = slices.DeleteFunc(s.streams, func(stream *outboundStream) bool {
		isClosed := isSelected(stream)
		if isClosed {
			s.window.usedBytes -= releaseReservations(&stream.unconfirmed, stream.lastSequence)
			s.retainUnsentBlocks(stream)
		}
		return isClosed
	})
	s.serveRequests()
}

// serveRequests answers requests in round-robin order while the window has room, and reads what the next
// ones need. Reads take no window space, or a wait for the disk would idle the link and the reverse.
func (s *sender) serveRequests() {
	isWindowFree := s.sendExternalReplies()
	for {
		s.startReads()
		index := slices.IndexFunc(s.streams, s.canAnswer)
		if index < 0 || !isWindowFree {
			return
		}
		stream := s.streams[index]
		if !s.window.hasRoom(s.getAnswerBytes(stream)) {
			return
		}
		s.streams = append(slices.Delete(s.streams, index, index+1), stream)
		s.answerRequest(stream)
	}
}

// canAnswer reports that the stream has a request, blocks for it, and room in the lane to its peer.
func (s *sender) canAnswer(stream *outboundStream) bool {
	if len(stream.requests) == 0 || stream.isBlocked || !stream.isExhausted && getEncodedBytes(stream.blocks) < s.getAnswerBytes(stream)/2 {
		return false
	}
	return s.window.usedBytes < transport.MaxBulkInflightBytes || s.countUnconfirmedBytes(stream.peer) < transport.MaxBulkInflightBytes
}

func (s *sender) countUnconfirmedBytes(peer ids.Node) (total int64) {
	for _, stream := range s.streams {
		if stream.peer == peer {
			for _, chunk := range stream.unconfirmed {
				total += chunk.bytes
			}
		}
	}
	return total
}

// getAnswerBytes returns the size that the answer to the oldest request aims for.
func (s *sender) getAnswerBytes(stream *outboundStream) int64 {
	return max(min(stream.requests[0].bytes, getChunkBytes(s.window, stream.disk, iosched.BackfillRead)), 2)
}

// startReads reads for at most two requests of a stream, and for about two windows in all.
func (s *sender) startReads() {
	var pendingBytes int64
	for _, stream := range s.streams {
		s.adoptUnsentBlocks(stream)
		if len(stream.requests) == 0 {
			continue
		}
		answerBytes, heldBytes := s.getAnswerBytes(stream), getEncodedBytes(stream.blocks)
		readBytes := min(answerBytes*int64(min(len(stream.requests), 2))-heldBytes, answerBytes)
		if !stream.isExhausted && stream.readingBytes == 0 && readBytes > answerBytes/2 {
			s.readBlocks(stream, readBytes)
		}
		if pendingBytes += heldBytes + stream.readingBytes; pendingBytes > 2*s.window.getBytes() {
			return
		}
	}
}

func (s *sender) readBlocks(stream *outboundStream, readBytes int64) {
	replica := s.findReplica(stream.group, stream.replicaID)
	if stream.isExhausted = replica == nil || stream.unread.Start >= stream.unread.End; stream.isExhausted {
		return
	}
	position := readPosition{group: stream.group, replicaID: stream.replicaID, offset: stream.unread.Start}
	if s.mustDelayRead(position) {
		return
	}
	s.pendingReads[position] = append(s.pendingReads[position], pendingRead{stream: stream, submitTime: s.loop.Now()})
	store, offsets := replica.AcquireStore(), stream.unread
	stream.readingBytes = readBytes
	if len(stream.blocks) == 0 {
		stream.version = getStoreVersion(store)
	}
	stored := store.EstimateRange(offsets)
	var recent []segment.Batch
	if stored.End == offsets.Start || shouldPreferMemory(store.GetCoverage(), offsets.Start) {
		recent = listRecentBatches(replica, offsets, readBytes)
	}
	var blocks []segment.Block
	var err error
	replica.GetScheduler(iosched.BackfillRead).SubmitJob(iosched.Job{
		Class:          iosched.BackfillRead,
		EstimatedBytes: int(min(readBytes, stored.RawBytes)), // many gaps are far smaller than a request
		Run: func() (usage vfs.Usage) {
			if len(recent) > 0 {
				blocks, err = store.EncodeRange(recent, offsets)
			} else {
				blocks, usage, err = store.ReadSpanBlocks(offsets, int(readBytes))
			}
			store.RaiseAppendTimes(blocks)
			return usage
		},
		Done: func() {
			s.removePendingRead(position, stream)
			replica.ReleaseStore()
			stream.readingBytes, stream.isExhausted = 0, err != nil
			if err == nil {
				stream.blocks = append(stream.blocks, blocks...)
				stream.unread.Start = blocks[len(blocks)-1].End
			} else if !errors.Is(err, segment.ErrNotHeld) {
				s.logger.Warn("backfill read failed", "group", stream.group, "offset", offsets.Start, "error", err)
			}
			if !slices.Contains(s.streams, stream) {
				s.retainUnsentBlocks(stream)
			}
			s.serveRequests()
		},
	})
}

// answerRequest sends the blocks that fit the oldest request, which may be none, or a refusal if no
// block could be read. The request stays until the lane takes its answer, because the last one of a stream has no successor.
func (s *sender) answerRequest(stream *outboundStream) {
	request, answerBytes := stream.requests[0], s.getAnswerBytes(stream)
	if len(stream.blocks) == 0 {
		if stream.isBlocked = !s.sendRefusal(stream.peer, stream.group, stream.id); !stream.isBlocked {
			stream.requests = nil
		}
		return
	}
	chunk := message{kind: kindChunk, group: stream.group, stream: stream.id, sequence: request.sequence}
	parts := make([][]byte, 1, 1+len(stream.blocks))
	var chunkBytes int64
	for _, block := range stream.blocks {
		if chunkBytes+int64(len(block.Encoded)) > request.bytes {
			chunk.byteCount = int64(len(block.Encoded))
			break
		}
		if chunkBytes >= answerBytes {
			break
		}
		chunkBytes += int64(len(block.Encoded))
		parts = append(parts, block.Encoded)
	}
	parts[0] = chunk.encodeHeader()
	if stream.isBlocked = !s.host.SendCatchUp(stream.peer, transport.Bulk, parts...); stream.isBlocked {
		return
	}
	stream.requests, stream.blocks = stream.requests[1:], slices.Delete(stream.blocks, 0, len(parts)-1)
	stream.activeTime = s.loop.Now()
	stream.unconfirmed = append(stream.unconfirmed, reservation{sequence: request.sequence, bytes: chunkBytes, time: stream.activeTime})
	s.window.usedBytes += chunkBytes
	s.sentBytes += chunkBytes
}

func getEncodedBytes(blocks []segment.Block) (total int64) {
	for index := range blocks {
		total += int64(len(blocks[index].Encoded))
	}
	return total
}
