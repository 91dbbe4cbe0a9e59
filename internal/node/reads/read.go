package reads

import (
	"slices"
	"time"

	"pacelog/internal/aborted"
	"pacelog/internal/batch"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/process"
)

// compactedEndDelay extends the wait of a read that has passed only removed records. kafka-go rewinds to offset 1
// if a batch without records arrives before its deadline, which it rounds down to milliseconds in the request.
const compactedEndDelay = 5 * time.Millisecond

// waitCheckInterval precedes each check whether a wait must end early, so no client spins.
const waitCheckInterval = 100 * time.Millisecond

const (
	// maxTaskBytes bounds what the repetitions of one read collect in one task of the loop, and so their depth on the stack.
	maxTaskBytes = 256 << 10
	// partCostBytes counts against maxTaskBytes for each part in each repetition.
	partCostBytes = 1 << 10
)

// pendingRead goes through three stages: confirm each group's leader, wait for data, and collect it. It repeats
// the last two from each part's NextOffset if compaction has removed everything that a part read.
type pendingRead struct {
	service   *Service
	request   *Request
	parts     []readPart
	startTime time.Duration
	checkTime time.Duration // of the last shouldEndWait
	deadline  time.Duration
	openCount int // confirmations, and later cold reads, in progress

	isInternal bool
	watchRound uint64 // the read round that confirms request.Watch, or 0

	isWaiting      bool
	isWoken        bool
	availableBytes int64
	// hasEmptyRange is set when a part has advanced without finding a batch.
	hasEmptyRange   bool
	isMemoryRefused bool
	taskBytes       int // since the last yield; see maxTaskBytes
}

type readPart struct {
	group *group.Group
	// leaderTerm is the term in which the replica was confirmed as leader, or 0 for a follower's read.
	leaderTerm uint64
	// abortedIndex is as old as the part's position, so compaction has not shortened it since the batches were read.
	abortedIndex aborted.Index
	isFiltered   bool // see startFiltering
}

// Read starts a read.
func (s *Service) Read(request *Request) { s.Loop.Post(func() { s.StartRead(request, false) }) }

// StartRead skips the check of the replica if isInternal, so that the catalog loads while its group is down.
func (s *Service) StartRead(request *Request, isInternal bool) {
	read := &pendingRead{
		service: s, request: request, parts: make([]readPart, len(request.Groups)),
		startTime: s.Now(), deadline: s.Now() + request.MaxWait, isInternal: isInternal,
	}
	read.openCount = len(request.Groups) + 1
	if request.Watch != nil {
		read.startWatch()
	}
	for i := range request.Groups {
		part := &request.Groups[i]
		confirm := func(g *group.Group, err error) {
			part.Err, part.Chunks, part.NextOffset, read.parts[i].group = err, nil, part.Offset, g
			if err == nil && request.Consistency != access.Local {
				read.parts[i].leaderTerm = g.GetLeaderTerm()
			}
			if read.parts[i].leaderTerm != 0 && request.Consistency == access.LeaderOrFollower {
				part.LaggingNodes = access.ListLaggingNodes(g)
			}
			read.finishConfirmation()
		}
		if g := s.Groups.FindGroup(part.Group); isInternal && g != nil {
			confirm(g, nil)
		} else {
			s.Access.ConfirmAccess(part.Group, request.Consistency, part.Term, confirm)
		}
	}
	read.finishConfirmation()
}

func (r *pendingRead) finishConfirmation() {
	r.openCount--
	if r.openCount == 0 {
		if r.watchRound != 0 {
			r.checkWatch()
		}
		r.collectOrWait()
	}
}

func (r *pendingRead) collectOrWait() {
	s := r.service
	if r.isReady() {
		r.collect()
		return
	}
	s.waiting = append(s.waiting, r)
	for _, part := range r.parts {
		// No periodic work visits an idle replica.
		if readers := getState(part.group).readers; len(readers) > 0 && (len(readers) == cap(readers) || !readers[len(readers)-1].isWaiting) {
			s.DropFinishedReads(part.group)
		}
		if len(getState(part.group).readers) == 0 {
			getState(part.group).settledBytes = part.group.GetAppliedBytes()
		}
		getState(part.group).readers = append(getState(part.group).readers, r)
	}
	r.isWaiting = true
	if wait := r.deadline - s.Now(); wait < 4*process.TickInterval {
		s.Loop.After(wait, r.wake)
	}
}

func (r *pendingRead) isReady() bool {
	return r.checkParts() || r.service.Now() >= r.deadline || r.request.Watch.hasChanges()
}

// checkParts sets each part's position and error, and reports whether the read has enough to return.
func (r *pendingRead) checkParts() (isReady bool) {
	minBytes := int64(r.request.MinBytes)
	r.availableBytes = 0
	hasUnstableBatches := false
	for i, state := range r.parts {
		part, g := &r.request.Groups[i], state.group
		r.checkPart(i)
		readEnd := r.request.getReadEnd(part)
		hasUnstableBatches = hasUnstableBatches || readEnd < part.Position.LogEnd
		if part.Err != nil {
			isReady = true
		} else if part.NextOffset < min(readEnd, g.GetRecentStart()) {
			r.availableBytes = max(minBytes, 1)
		} else if part.NextOffset < readEnd {
			g.VisitRecent(part.NextOffset, func(data batch.Batch) bool {
				r.availableBytes += int64(len(data))
				return r.availableBytes < minBytes && data.GetNextOffset() < readEnd
			})
		}
	}
	isReady = isReady || r.availableBytes >= minBytes || len(r.parts) == 0
	if hasUnstableBatches {
		r.availableBytes = max(r.availableBytes, minBytes) // A marker may release any amount, so each append wakes the read.
	}
	return isReady
}

// checkPart sets the position of the part at index, and its error unless it has one.
func (r *pendingRead) checkPart(index int) {
	state, part := &r.parts[index], &r.request.Groups[index]
	if g := state.group; g != nil {
		part.Position = g.GetPosition(state.leaderTerm != 0 || r.request.passesGaps)
		state.abortedIndex = g.GetState().Aborted
	}
	if part.Err == nil {
		part.Err = r.checkFollowerPart(index)
	}
	if part.Err == nil {
		part.Err = r.service.checkRead(state.group, part, state.leaderTerm, r.request.passesGaps)
	}
}

// checkFollowerPart returns why a follower cannot go on with the part at index of a LeaderOrFollower read, or nil.
func (r *pendingRead) checkFollowerPart(index int) error {
	state, part := r.parts[index], &r.request.Groups[index]
	switch g := state.group; {
	case r.request.Consistency != access.LeaderOrFollower || state.leaderTerm != 0:
	case g.IsClosed || !access.CanServeAsFollower(g):
		return nodeerr.ErrNotLeader
	case part.NextOffset < part.Position.LogStart:
		return nodeerr.ErrOffsetOutOfRange // the log start is committed, and never decreases
	}
	return nil
}

// isBeyondFollowerLog reports an offset of which only the leader can tell whether it is out of range. The follower
// has waitCheckInterval to reach it. A client that waited longer could skip the first records of a recreated topic.
func (r *pendingRead) isBeyondFollowerLog(index int) bool {
	state, part := r.parts[index], &r.request.Groups[index]
	return r.request.Consistency == access.LeaderOrFollower && state.leaderTerm == 0 && part.Err == nil &&
		part.NextOffset > state.group.GetState().NextOffset
}

// shouldEndWait reports whether a waiting read must return before its deadline.
func (r *pendingRead) shouldEndWait() bool {
	if r.request.Consistency == access.LeaderOrFollower {
		for index := range r.parts {
			if r.checkFollowerPart(index) != nil || r.isBeyondFollowerLog(index) {
				return true
			}
		}
	}
	return r.request.ShouldEndWait != nil && r.request.ShouldEndWait()
}

func (s *Service) checkRead(g *group.Group, part *GroupRead, leaderTerm uint64, passesGaps bool) error {
	position := &part.Position
	switch {
	case g.IsClosed || (leaderTerm != 0 && leaderTerm != g.GetLeaderTerm()):
		return nodeerr.ErrNotLeader
	case leaderTerm != 0 && (part.NextOffset < position.LogStart || part.NextOffset > position.LogEnd):
		return nodeerr.ErrOffsetOutOfRange
	case part.NextOffset < position.LogStart:
		return nodeerr.ErrUnavailable
	case part.NextOffset >= position.LogEnd && position.LogEnd == g.GetState().NextOffset:
		return nil // nothing to read yet
	case part.NextOffset < position.LogEnd &&
		(s.isInMemory(g, part.NextOffset) || getStoredEnd(g, part.NextOffset, passesGaps) > part.NextOffset):
		return nil
	}
	s.Backfill.RequireBackfill(g)
	if leaderTerm != 0 && part.NextOffset < position.LogEnd && s.canReadGap(g, part.NextOffset) {
		return nil
	}
	return nodeerr.ErrUnavailable
}

func (s *Service) isInMemory(g *group.Group, offset int64) (isFound bool) {
	if offset < g.GetState().CompactionPoint && !s.Stores.HasOpenStore(g) {
		return false // only the store can tell whether compaction has removed a replayed record
	}
	g.VisitRecent(offset, func(batch.Batch) bool { isFound = true; return false })
	return isFound
}

// WakeReaders has the waiting reads look again. Those that wait for more bytes than have arrived are skipped.
func (s *Service) WakeReaders(g *group.Group) {
	notifyWatches(g)
	state := getState(g)
	addedBytes := g.GetAppliedBytes() - state.settledBytes
	state.settledBytes += addedBytes
	for _, read := range state.readers {
		if read.isWaiting {
			read.availableBytes += addedBytes
			if addedBytes == 0 || g.IsClosed || read.availableBytes >= int64(read.request.MinBytes) {
				read.wake()
			}
		}
	}
}

func (r *pendingRead) wake() {
	if r.isWaiting && !r.isWoken {
		r.isWoken = true
		r.service.woken = append(r.service.woken, r)
	}
}

func (s *Service) ServeWokenReads() {
	for i := 0; i < len(s.woken); i++ {
		read := s.woken[i]
		read.isWoken = false
		if read.isReady() {
			read.isWaiting = false
			read.collect()
		}
	}
	clear(s.woken)
	s.woken = s.woken[:0]
}

func (s *Service) TickReads() {
	s.expireDiskWaits()
	s.readAheads = slices.DeleteFunc(s.readAheads, func(read *coldRead) bool { return s.Now() > read.expiry })
	s.waiting = slices.DeleteFunc(s.waiting, func(read *pendingRead) bool {
		if read.isWaiting && s.Now()-max(read.startTime, read.checkTime) >= waitCheckInterval {
			if read.checkTime = s.Now(); read.shouldEndWait() {
				read.deadline = s.Now()
			}
		}
		if s.Now() >= read.deadline {
			read.wake()
		}
		return !read.isWaiting
	})
}

// collect gathers the batches of every part, within the request's limits.
func (r *pendingRead) collect() {
	r.openCount = 1
	collectedBytes := countRecordBytes(r.request.Groups)
	budget, isFirst := r.request.MaxBytes-collectedBytes, collectedBytes == 0
	cold := coldSelection{read: r, minTailTime: r.service.Loop.GetWallTime().UnixMilli() - maxTailAge.Milliseconds()}
	for i, state := range r.parts {
		part := &r.request.Groups[i]
		if r.isBeyondFollowerLog(i) {
			part.Err = nodeerr.ErrNotLeader
		}
		if part.Err != nil || part.NextOffset >= r.request.getReadEnd(part) || (budget <= 0 && !isFirst) {
			continue
		}
		if len(part.Chunks) > 0 || (collectedBytes > 0 && part.NextOffset == part.Offset) || state.group.IsClosed {
			continue // settled by an earlier call
		}
		limit, size := min(part.MaxBytes, budget), 0
		if r.service.isInMemory(state.group, part.NextOffset) {
			size = cold.collectMemoryPart(i, limit, isFirst)
		} else {
			var isRefused bool
			if size, isRefused = cold.collectPart(i, limit, r.request.MaxBytes-budget, isFirst); isRefused {
				continue
			}
		}
		budget, isFirst, r.taskBytes = budget-size, false, r.taskBytes+size
	}
	r.finishPart()
}

// countRecordBytes returns the size of all batches that a read has found.
func countRecordBytes(groups []GroupRead) (byteCount int) {
	for i := range groups {
		for _, chunk := range groups[i].Chunks {
			byteCount += len(chunk)
		}
	}
	return byteCount
}

func (r *pendingRead) finishPart() {
	r.openCount--
	if r.openCount > 0 || r.request.IsCommittedOnly && r.startFiltering() {
		return
	}
	r.updateOvertakenParts()
	request, hasEmptyRange := r.request, r.hasEmptyRange
	r.hasEmptyRange = false
	switch {
	case !hasEmptyRange:
		r.registerWatch()
		r.request, r.parts = nil, nil
		request.IsMemoryRefused = r.isMemoryRefused && countRecordBytes(request.Groups) == 0
		request.Done()
	case request.WaitAtCompactedEnd && request.MaxWait > 0 && countRecordBytes(request.Groups) == 0:
		r.deadline = max(r.deadline, r.startTime+request.MaxWait+request.CompactedEndExtension+compactedEndDelay)
		r.runOrYield(len(r.parts)*partCostBytes+request.MinBytes, r.collectOrWait) // checkParts visits up to MinBytes
	default:
		r.runOrYield(len(r.parts)*partCostBytes, r.collect)
	}
}

// runOrYield runs the next step of a repetition at once, or in a later task if this one has reached maxTaskBytes. A step
// that finds its batches in memory ends without a wait, so a repetition is otherwise a recursion as deep as the log is long.
func (r *pendingRead) runOrYield(costBytes int, step func()) {
	if r.taskBytes += costBytes; r.taskBytes < maxTaskBytes {
		step()
		return
	}
	r.taskBytes = 0
	r.service.Loop.Post(step)
}

func (s *Service) HasWokenReads() bool { return len(s.woken) > 0 }

func (s *Service) DropFinishedReads(g *group.Group) {
	dropClosedWatches(g)
	state := getState(g)
	state.readers = slices.DeleteFunc(state.readers, func(read *pendingRead) bool { return !read.isWaiting })
}
