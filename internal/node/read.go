package node

import (
	"slices"
	"time"

	"pacelog/internal/batch"
)

// compactedEndDelay extends the wait of a read that has passed only removed records. kafka-go rewinds to offset 1
// if a batch without records arrives before its deadline, which it rounds down to milliseconds in the request.
const compactedEndDelay = 5 * time.Millisecond

type readQueues struct {
	waiting    []*pendingRead // long polls; finished ones are removed at the next tick
	woken      []*pendingRead
	coldQueue  []func()
	coldBytes  int
	readAheads []*coldRead
}

// pendingRead goes through three stages: confirm each group's leader, wait for data, and collect it. It repeats
// the last two from each part's NextOffset if compaction has removed everything that a part read.
type pendingRead struct {
	node      *Node
	request   *ReadRequest
	parts     []readPart
	deadline  time.Duration
	openCount int // confirmations, and later cold reads, in progress

	isWaiting      bool
	isWoken        bool
	availableBytes int64
	// hasEmptyRange is set when a part has advanced without finding a batch.
	hasEmptyRange   bool
	isMemoryRefused bool
}

type readPart struct {
	group *group
	// leaderTerm is the term in which the replica was confirmed as leader, or 0 for a follower's read.
	leaderTerm uint64
}

// Read starts a read.
func (n *Node) Read(request *ReadRequest) { n.loop.Post(func() { n.read(request, false) }) }

// read skips the check of the replica if isInternal, so that the catalog loads while its group is down.
func (n *Node) read(request *ReadRequest, isInternal bool) {
	read := &pendingRead{node: n, request: request, parts: make([]readPart, len(request.Groups)), deadline: n.now() + request.MaxWait}
	read.openCount = len(request.Groups) + 1
	for i := range request.Groups {
		part := &request.Groups[i]
		confirm := func(g *group, err error) {
			part.Err, part.Chunks, part.NextOffset, read.parts[i].group = err, nil, part.Offset, g
			if err == nil && request.Consistency != Local {
				read.parts[i].leaderTerm = g.getLeaderTerm()
			}
			read.finishConfirmation()
		}
		if g := n.groups[part.Group]; isInternal && g != nil {
			confirm(g, nil)
		} else {
			n.confirmAccess(part.Group, request.Consistency, part.Term, confirm)
		}
	}
	read.finishConfirmation()
}

func (r *pendingRead) finishConfirmation() {
	if r.openCount--; r.openCount == 0 {
		r.collectOrWait()
	}
}

func (r *pendingRead) collectOrWait() {
	n := r.node
	if r.checkParts() || n.now() >= r.deadline {
		r.collect()
		return
	}
	r.isWaiting = true
	n.reads.waiting = append(n.reads.waiting, r)
	for _, part := range r.parts {
		if len(part.group.readers) == 0 {
			part.group.settledBytes = part.group.GetAppliedBytes()
		}
		part.group.readers = append(part.group.readers, r)
	}
	if wait := r.deadline - n.now(); wait < 4*tickInterval {
		n.loop.After(wait, r.wake)
	}
}

// checkParts sets each part's position and error, and reports whether the read has enough to return.
func (r *pendingRead) checkParts() (isReady bool) {
	minBytes := int64(r.request.MinBytes)
	r.availableBytes = 0
	for i, state := range r.parts {
		part, g := &r.request.Groups[i], state.group
		if g != nil {
			part.Position = g.getPosition(state.leaderTerm != 0)
		}
		if part.Err == nil {
			part.Err = g.checkRead(part, state.leaderTerm)
		}
		if part.Err != nil {
			isReady = true
		} else if part.NextOffset < min(part.Position.LogEnd, g.GetRecentStart()) {
			r.availableBytes = max(minBytes, 1)
		} else if part.NextOffset < part.Position.LogEnd {
			g.VisitRecent(part.NextOffset, func(data batch.Batch) bool {
				r.availableBytes += int64(len(data))
				return r.availableBytes < minBytes
			})
		}
	}
	return isReady || r.availableBytes >= minBytes || len(r.parts) == 0
}

func (g *group) checkRead(part *GroupRead, leaderTerm uint64) error {
	position := &part.Position
	switch {
	case g.isClosed || leaderTerm != 0 && leaderTerm != g.getLeaderTerm():
		return ErrNotLeader
	case leaderTerm != 0 && (part.NextOffset < position.LogStart || part.NextOffset > position.LogEnd):
		return ErrOffsetOutOfRange
	case part.NextOffset < position.LogStart:
		return ErrUnavailable
	case part.NextOffset >= position.LogEnd && position.LogEnd == g.GetState().NextOffset:
		return nil // nothing to read yet
	case part.NextOffset < position.LogEnd && (g.isInMemory(part.NextOffset) || g.GetStoredEnd(part.NextOffset) > part.NextOffset):
		return nil
	}
	g.requireBackfill()
	return ErrUnavailable
}

func (g *group) isInMemory(offset int64) (isFound bool) {
	g.VisitRecent(offset, func(batch.Batch) bool { isFound = true; return false })
	return isFound
}

// wakeReaders has the waiting reads look again. Those that wait for more bytes than have arrived are skipped.
func (g *group) wakeReaders() {
	addedBytes := g.GetAppliedBytes() - g.settledBytes
	g.settledBytes += addedBytes
	for _, read := range g.readers {
		if read.isWaiting {
			if read.availableBytes += addedBytes; addedBytes == 0 || g.isClosed || read.availableBytes >= int64(read.request.MinBytes) {
				read.wake()
			}
		}
	}
}

func (r *pendingRead) wake() {
	if r.isWaiting && !r.isWoken {
		r.isWoken = true
		r.node.reads.woken = append(r.node.reads.woken, r)
	}
}

func (n *Node) serveWokenReads() {
	for i := 0; i < len(n.reads.woken); i++ {
		read := n.reads.woken[i]
		if read.isWoken = false; read.checkParts() || n.now() >= read.deadline {
			read.isWaiting = false
			read.collect()
		}
	}
	clear(n.reads.woken)
	n.reads.woken = n.reads.woken[:0]
}

func (n *Node) tickReads() {
	n.reads.readAheads = slices.DeleteFunc(n.reads.readAheads, func(read *coldRead) bool { return n.now() > read.expiry })
	n.reads.waiting = slices.DeleteFunc(n.reads.waiting, func(read *pendingRead) bool {
		if n.now() >= read.deadline {
			read.wake()
		}
		return !read.isWaiting
	})
}

// collect gathers the batches of every part, within the request's limits.
func (r *pendingRead) collect() {
	r.openCount = 1
	collectedBytes := CountRecordBytes(r.request.Groups)
	budget, isFirst, coldBytes := r.request.MaxBytes-collectedBytes, collectedBytes == 0, 0
	for i, state := range r.parts {
		part := &r.request.Groups[i]
		if part.Err != nil || part.NextOffset >= part.Position.LogEnd || budget <= 0 && !isFirst {
			continue
		}
		if len(part.Chunks) > 0 || collectedBytes > 0 && part.NextOffset == part.Offset || state.group.isClosed {
			continue // settled by an earlier call
		}
		limit, size := min(part.MaxBytes, budget), 0
		if g := state.group; g.isInMemory(part.NextOffset) {
			g.VisitRecent(part.NextOffset, func(data batch.Batch) bool {
				if data.GetBaseOffset() >= part.Position.LogEnd || size+len(data) > limit && (!isFirst || size > 0) {
					return false
				}
				part.Chunks, part.NextOffset, size = append(part.Chunks, data), data.GetNextOffset(), size+len(data)
				return true
			})
			r.node.counters.ReadBytes += int64(size)
		} else if maxColdBytes := r.node.backfill.TakeReplayBytes(); coldBytes < maxColdBytes {
			if !r.reserveColdPart(g, part, r.request.MaxBytes-budget, min(limit, maxColdBytes)) {
				continue
			}
			size = r.readColdPart(g, part, limit, min(limit, maxColdBytes), isFirst)
			coldBytes += size
		}
		budget, isFirst = budget-size, false
	}
	r.finishPart()
}

// CountRecordBytes returns the size of all batches that a read has found.
func CountRecordBytes(groups []GroupRead) (byteCount int) {
	for i := range groups {
		for _, chunk := range groups[i].Chunks {
			byteCount += len(chunk)
		}
	}
	return byteCount
}

func (r *pendingRead) finishPart() {
	if r.openCount--; r.openCount > 0 {
		return
	}
	request, hasEmptyRange := r.request, r.hasEmptyRange
	r.hasEmptyRange = false
	switch {
	case !hasEmptyRange:
		r.request, r.parts = nil, nil
		request.IsMemoryRefused = r.isMemoryRefused && CountRecordBytes(request.Groups) == 0
		request.Done()
	case request.WaitAtCompactedEnd && request.MaxWait > 0 && CountRecordBytes(request.Groups) == 0:
		r.deadline += compactedEndDelay
		r.collectOrWait()
	default:
		r.collect()
	}
}
