package transactions

import (
	"container/list"
	"math"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/version"
)

const (
	// entryBytes is the memory of an entry, apart from its ID, its groups and its earlier runs of commits.
	entryBytes = 400
	// idExpiry is how long an idle transactional ID is kept.
	idExpiry = 7 * 24 * time.Hour
	// unknownTime is an updateTime in the future, so that no release expires the ID. expireOldest replaces it.
	unknownTime = math.MaxInt64
	// maxExpiryCount bounds the IDs that one sweep deletes.
	maxExpiryCount = 256
	// completionDelay is how long an idle ID waits before it stores that its markers are written. Its next request
	// stores that anyway. Without it, the next coordinator only repeats the markers.
	completionDelay = time.Second
	// lateMarkerDelay is the age from which pending markers hold the ongoing transaction.
	lateMarkerDelay = 250 * time.Millisecond
)

// partition is one group of controller.TransactionsTopic during one term of this node. Its memory is ahead of the log:
// a request changes it at once, and is answered when the change has committed.
type partition struct {
	service      *Service
	group        *group.Group
	term         uint64
	electionTime time.Duration
	isLoaded     bool
	isClosed     bool
	// previousTermEndTime is no earlier than the end of this process's previous term in the group, or 0.
	previousTermEndTime time.Duration

	entries    map[string]*entry
	byUpdate   list.List // of *entry, least recently updated first
	active     []*entry  // those with a transaction, pending markers or waiting requests, and some others
	usedBytes  int
	lastSerial uint64

	loadRequests []*request
	writer       writer
	commits      commitHistory
}

// entry is one transactional ID.
type entry struct {
	state
	id        string
	element   *list.Element // nil once the ID has expired
	byteCount int
	isActive  bool
	// loadedOffset is that of the record from which this term has loaded the state.
	loadedOffset int64

	isDirty     bool
	writeNumber uint64 // of the write with the latest change

	deadline time.Duration // of the ongoing transaction
	// markedSerial is the last transaction whose markers this partition has started.
	markedSerial    uint64
	markerStartTime time.Duration
	// forcedSerial is the last transaction that an operator has aborted in this term.
	forcedSerial uint64
	// completionTime, unless 0, is when the last marker was written, which no write has recorded yet.
	completionTime time.Duration
	blocked        []*request // wait for the markers, or for the end of a hold
	// connectionTime is the latest EndRequest.ConnectionTime of the ID's requests in this term.
	connectionTime time.Duration
}

// ensurePartition returns the partition of the current term, which may be loading, or nil if another node leads.
func (s *Service) ensurePartition(topic *controller.Topic, index int) *partition {
	g := s.Groups.FindGroup(topic.Groups[index])
	if p := s.partitions[index]; p != nil {
		if p.group == g && p.isCurrent() {
			return p
		}
		s.partitions[index], s.termEndTimes[index] = nil, s.Loop.Now()
		p.close()
	}
	if g == nil || g.IsClosed || g.GetLeaderTerm() == 0 || s.IsStopped() {
		return nil
	}
	p := &partition{service: s, group: g, term: g.GetTerm(), electionTime: s.Now() - g.GetLeaderAge(), entries: map[string]*entry{}}
	p.writer.partition, p.lastSerial, p.previousTermEndTime = p, p.term<<32, s.termEndTimes[index]
	s.partitions[index] = p
	p.readLog(g.GetState().LogStart)
	return p
}

func (p *partition) isCurrent() bool {
	return !p.isClosed && !p.group.IsClosed && p.group.GetLeaderTerm() == p.term
}

func (p *partition) close() {
	if p.isClosed {
		return
	}
	p.isClosed = true
	failRequests(&p.loadRequests, nodeerr.ErrNotLeader, func(*request) bool { return true })
	for _, e := range p.active {
		failRequests(&e.blocked, nodeerr.ErrNotLeader, func(*request) bool { return true })
	}
	p.writer.answerWaiters(nodeerr.ErrNotLeader, func(*waiter) bool { return true })
}

func (p *partition) allocateProducerID() int64 { return p.service.Producers.AllocateProducerID() }

func (p *partition) allocateSerial(minSerial uint64) uint64 {
	p.lastSerial = max(p.lastSerial, minSerial) + 1
	return p.lastSerial
}

// getTime dates what expires by getAge.
func (p *partition) getTime() int64 {
	return p.service.Peers.GetPublishedTimeBounds().Latest.UnixMilli()
}

// getUpdateTime returns unknownTime while no peer has confirmed the clock, which may be slow.
func (p *partition) getUpdateTime() int64 {
	if p.service.Peers.GetClusterTime().IsZero() {
		return unknownTime
	}
	return p.getTime()
}

// getAge returns 0 until a peer has confirmed the clock, so that one wrong clock ends nothing early.
func (p *partition) getAge(unixMillis int64) time.Duration {
	return max(0, p.service.Peers.GetClusterTime().Sub(time.UnixMilli(unixMillis)))
}

func (p *partition) addEntry(id string) *entry {
	e := &entry{id: id, state: state{producer: NoProducer, previous: NoProducer}}
	e.element, p.entries[id] = p.byUpdate.PushBack(e), e
	return e
}

func (p *partition) removeEntry(e *entry) {
	p.byUpdate.Remove(e.element)
	delete(p.entries, e.id)
	p.usedBytes -= e.byteCount
	e.element, e.byteCount = nil, 0
}

// noteUpdate follows each change of e.state.
func (p *partition) noteUpdate(e *entry) {
	byteCount := entryBytes + len(e.id) + 8*(len(e.ongoing.groups)+len(e.ended.groups)) + 16*len(e.earlierRuns)
	p.usedBytes, e.byteCount = p.usedBytes+byteCount-e.byteCount, byteCount
	p.byUpdate.MoveToBack(e.element)
}

func (p *partition) activateEntry(e *entry) {
	if !e.isActive {
		e.isActive, p.active = true, append(p.active, e)
	}
}

// saveChange writes e, and starts what its new state needs.
func (p *partition) saveChange(e *entry) {
	if (e.commitRun.first != 0 || len(e.earlierRuns) > 0) && p.service.Directory.GetClusterVersion() < version.Cluster6 {
		e.commitRun, e.earlierRuns = serialRange{}, nil
	}
	e.updateTime = p.getUpdateTime()
	p.noteUpdate(e)
	p.activateEntry(e)
	p.writer.markDirty(e)
	if e.hasPendingMarkers() && e.markedSerial != e.ended.Serial {
		if e.isCommit {
			p.service.Counters.TransactionCommitCount++
		} else {
			p.service.Counters.TransactionAbortCount++
		}
		p.startMarkers(e)
	}
}

// abortEntry ends the ongoing transaction of e without its producer, unless the previous one has pending markers.
func (p *partition) abortEntry(e *entry) {
	if e.isOngoing() && !e.hasPendingMarkers() {
		p.service.Counters.TransactionTimeoutCount++
		p.service.Logger.Info("aborting a transaction that its producer has not ended", "transactional_id", e.id, "timeout", e.timeout)
		e.abortForTimeout(p)
		p.saveChange(e)
	}
}

func (p *partition) sweep() {
	now := p.service.Now()
	isExpired := func(r *request) bool { return now >= r.deadline }
	failRequests(&p.loadRequests, ErrLoading, isExpired)
	if !p.isLoaded {
		return
	}
	if p.isHoldingCommits() && now >= p.commits.holdEnd {
		p.endHold()
	}
	p.writer.answerWaiters(nodeerr.ErrCoordinatorUnavailable, func(w *waiter) bool { return w.deadline != 0 && now >= w.deadline })
	for _, e := range p.active {
		failRequests(&e.blocked, ErrMarkersPending, isExpired)
		if !e.hasPendingMarkers() && !p.isHoldingCommits() {
			p.retryBlockedRequests(e) // see abortIfTopicWasReplaced
		}
		// The cluster's time may have become known after the load. A held commit must not time out.
		if e.isOngoing() && (now >= e.deadline || e.isInherited(p) && p.getAge(e.ongoing.startTime) >= e.timeout) && !p.isHoldingCommits() {
			p.abortEntry(e)
		}
		p.holdOngoingIfMarkersAreLate(e)
		if e.completionTime != 0 && now >= e.completionTime+completionDelay {
			p.writer.markDirty(e)
		}
	}
	p.active = slices.DeleteFunc(p.active, func(e *entry) bool {
		e.isActive = e.isOngoing() || e.hasPendingMarkers() || len(e.blocked) > 0 || e.completionTime != 0
		return !e.isActive
	})
	for range maxExpiryCount {
		if !p.expireOldest(idExpiry) {
			break
		}
	}
}

// isInherited reports whether an earlier coordinator started the ongoing transaction.
func (e *entry) isInherited(p *partition) bool { return e.ongoing.Serial <= p.term<<32 }

// expireOldest deletes the least recently updated ID without a transaction, if it has been idle for minAge.
func (p *partition) expireOldest(minAge time.Duration) (isDeleted bool) {
	if now := p.getUpdateTime(); now != unknownTime {
		for count := 0; count < maxExpiryCount && p.byUpdate.Len() > 0; count++ {
			e := p.byUpdate.Front().Value.(*entry)
			if e.updateTime != unknownTime {
				break
			}
			e.updateTime = now
			p.noteUpdate(e)
			p.writer.markDirty(e)
		}
	}
	for element := p.byUpdate.Front(); element != nil; element = element.Next() {
		e := element.Value.(*entry)
		if p.getAge(e.updateTime) < minAge {
			break
		}
		if !e.isActive {
			p.removeEntry(e)
			p.writer.markDirty(e)
			return true
		}
	}
	return false
}

// getMaxBytes bounds the memory of the partition's transactional IDs. At the bound, IDs that have been idle for
// MaxTimeout expire early, and then new IDs are refused.
func (p *partition) getMaxBytes() int {
	return min(p.service.Limits.ProducerBytes/partitionCount, 64<<20)
}

// makeRoom reports whether the partition is below its bound, if necessary after an early expiry.
func (p *partition) makeRoom() bool {
	for p.usedBytes >= p.getMaxBytes() && p.expireOldest(MaxTimeout) {
	}
	return p.usedBytes < p.getMaxBytes()
}
