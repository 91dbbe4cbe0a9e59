package kafkadriver

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/loadgen"
)

const (
	// windowSize is the number of batches per producer and partition that a server can deduplicate.
	windowSize = 5
	// maxMergedBytes keeps a merged batch well below the servers' default limit of 1 MiB.
	maxMergedBytes = 256 << 10
	// stallThreshold is how long a request may be unanswered before the driver looks for a new leader.
	stallThreshold = 100 * time.Millisecond
	// maxBackoff bounds the delay between the retries of an overloaded partition.
	maxBackoff = 8 * retryBackoff
)

// batch is one or more appends under one sequence number. Its content never changes between attempts.
type batch struct {
	stream       *stream
	appends      []*loadgen.Append // nil once it has an outcome
	firstAppend  [1]*loadgen.Append
	recordCount  int32
	baseSequence int32
	createTime   time.Time

	attemptCount int
	isInFlight   bool
	isUncertain  bool // some attempt may have been written, or may be written yet
	isInvalid    bool // the server will never accept it
	sendTime     time.Time
	node         int32
}

// stream is the idempotent state of one producer in one partition.
type stream struct {
	partition *partition
	client    *client
	// checkTime is the earliest time at which checkTimeouts can have work, since Driver.openTime, or 0 if there is none.
	// It is an element of Driver.checkTimes, and changes only under mutex.
	checkTime *atomic.Int64

	// mutex guards the remaining fields and the batches. A connection's mutex may be taken while it is held.
	mutex        sync.Mutex
	producerID   int64
	epoch        int16
	nextSequence int32
	// isEstablished is set by the epoch's first acknowledgement. Until then one batch is in flight,
	// because a server may accept any sequence from a producer that it does not know.
	isEstablished bool

	waiting       []*loadgen.Append
	window        []*batch // from the oldest batch without an outcome
	inFlightCount int
	// needsResend is set by a failure: nothing is sent until every attempt has ended and retryTime has come.
	needsResend bool
	retryTime   time.Time
	backoff     time.Duration
	isLingering bool        // the waiting appends form no batch yet
	connection  *connection // of the last attempt

	// These back window and waiting while those are short, which then cost no cache miss of their own.
	windowStorage  [windowSize]*batch
	waitingStorage [1]*loadgen.Append
}

// reply is how an attempt ended.
type reply struct {
	cause       string // empty on success
	baseOffset  int64
	isUncertain bool
	isRefusal   bool
	isInvalid   bool
	hint        *leader
}

func (d *Driver) classify(response *kmsg.ProduceResponseTopicPartition) reply {
	switch response.ErrorCode {
	case 0:
		return reply{baseOffset: max(response.BaseOffset, loadgen.UnknownOffset)}
	case kerr.DuplicateSequenceNumber.Code:
		return reply{baseOffset: loadgen.UnknownOffset}
	}
	err := kerr.TypedErrorForCode(response.ErrorCode)
	result := reply{cause: err.Message}
	switch err {
	case kerr.NotEnoughReplicas:
		result.isRefusal = true
	case kerr.OutOfOrderSequenceNumber: // follows the failure of a predecessor
	case kerr.NotLeaderForPartition, kerr.KafkaStorageError:
		result.isUncertain = !d.config.TrustNotLeader
		d.isMetadataStale.Store(true)
		if hint := response.CurrentLeader; hint.LeaderID >= 0 && hint.LeaderEpoch > 0 {
			result.hint = &leader{hint.LeaderID, hint.LeaderEpoch}
		}
	case kerr.MessageTooLarge, kerr.RecordListTooLarge, kerr.InvalidRecord, kerr.TopicAuthorizationFailed:
		result.isInvalid = true
	default:
		result.isUncertain = true
		d.isMetadataStale.Store(true)
	}
	return result
}

// finish applies the end of an attempt.
func (a attempt) finish(result reply, now time.Time) {
	b, s := a.batch, a.batch.stream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if result.hint != nil {
		s.partition.setLeader(result.hint.node, result.hint.epoch)
	}
	switch {
	case b.appends == nil:
		return
	case result.cause == "":
		s.acknowledge(b, result.baseOffset) // whichever attempt it was
	case b.isInFlight && a.number == b.attemptCount:
		s.failAttempt(b, result, now)
	}
	s.sendReadyAppends(now)
}

func (s *stream) endAttempt(b *batch) {
	if b.isInFlight {
		b.isInFlight = false
		s.inFlightCount--
	}
}

func (s *stream) acknowledge(b *batch, offset int64) {
	s.endAttempt(b)
	for _, request := range b.appends {
		recordCount := len(request.Records)
		request.Acknowledge(offset)
		if offset != loadgen.UnknownOffset {
			offset += int64(recordCount)
		}
	}
	b.appends, b.firstAppend[0] = nil, nil
	s.isEstablished, s.backoff = true, 0
	for len(s.window) > 0 && s.window[0].appends == nil {
		s.window = slices.Delete(s.window, 0, 1)
	}
}

func (s *stream) failAttempt(b *batch, result reply, now time.Time) {
	s.endAttempt(b)
	b.isUncertain = b.isUncertain || result.isUncertain
	b.isInvalid = result.isInvalid
	for _, request := range b.appends {
		request.CountRetry(result.cause, result.isRefusal)
	}
	if !s.needsResend {
		s.backoff = min(max(2*s.backoff, retryBackoff), maxBackoff)
		s.needsResend, s.retryTime = true, now.Add(s.backoff)
	}
}

func (s *stream) startLinger(delay time.Duration) {
	s.isLingering = true
	time.AfterFunc(delay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.isLingering = false; s.client.driver.lifetime.Err() == nil {
			s.sendReadyAppends(time.Now())
		}
	})
}

// sendReadyAppends sends whatever the window allows.
func (s *stream) sendReadyAppends(now time.Time) {
	defer s.scheduleCheck(now)
	node := s.partition.getLeader().node
	if s.needsResend {
		hasNewLeader := len(s.window) > 0 && s.window[0].node != node
		if s.inFlightCount > 0 || (now.Before(s.retryTime) && !hasNewLeader) {
			return
		}
		s.needsResend = false
		s.abandonRefused(now)
	}
	for index := 0; !s.needsResend && index < windowSize && (index == 0 || s.isEstablished); index++ {
		if index == len(s.window) {
			if len(s.waiting) == 0 || s.isLingering {
				return
			}
			s.window = append(s.window, s.takeBatch(now))
		}
		if b := s.window[index]; b.appends != nil && !b.isInFlight {
			s.transmit(b, node, now)
		}
	}
}

// scheduleCheck sets checkTime. It leaves an earlier time, which costs one needless check instead of a store per append.
func (s *stream) scheduleCheck(now time.Time) {
	if len(s.window) == 0 && len(s.waiting) == 0 {
		return
	}
	dueTime := now
	if !s.needsResend && len(s.window) > 0 && s.window[0].isInFlight {
		dueTime = s.window[0].sendTime.Add(stallThreshold)
		if len(s.waiting) > 0 && s.waiting[0].Deadline.Before(dueTime) {
			dueTime = s.waiting[0].Deadline
		}
	}
	checkTime := max(int64(dueTime.Sub(s.client.driver.openTime)), 1)
	if previous := s.checkTime.Load(); previous == 0 || checkTime < previous {
		s.checkTime.Store(checkTime)
	}
}

func (s *stream) takeBatch(now time.Time) *batch {
	b := &batch{stream: s, createTime: now}
	b.appends = b.firstAppend[:0]
	size := 0
	for _, request := range s.waiting[:min(len(s.waiting), s.client.driver.config.MaxMergeCount)] {
		size += len(request.Records) * len(request.Records[0].Value)
		if len(b.appends) > 0 {
			if size > maxMergedBytes || !request.IsMergeable() {
				break
			}
			request.CountMerge()
		}
		b.appends = append(b.appends, request)
		b.recordCount += int32(len(request.Records))
	}
	s.waiting = dropFirst(s.waiting, len(b.appends))
	s.assignSequence(b)
	return b
}

func (s *stream) assignSequence(b *batch) {
	b.baseSequence = s.nextSequence
	s.nextSequence = (s.nextSequence + b.recordCount) & math.MaxInt32
}

func (s *stream) transmit(b *batch, node int32, now time.Time) {
	b.attemptCount++
	b.isInFlight, b.sendTime, b.node = true, now, node
	s.inFlightCount++
	e := s.client.driver.encoders.Get().(*encoder)
	defer s.client.driver.encoders.Put(e)
	if s.connection == nil || s.connection.node != node || s.connection.isReplaced.Load() {
		s.connection = s.client.getConnection(node)
	}
	if !s.connection.enqueue(e.encodeRequest(b), attempt{b, b.attemptCount}, now) {
		s.failAttempt(b, reply{cause: "connection lost"}, now)
	}
}

// abandonRefused fails the expired batches and renumbers the others in a new epoch. That is safe only if
// no batch in the window can have been written; otherwise they are retried past their deadline until the
// server decides.
func (s *stream) abandonRefused(now time.Time) {
	isExpired := func(b *batch) bool { return b.isInvalid || now.After(b.appends[0].Deadline) }
	mayBeWritten := func(b *batch) bool { return b.isUncertain || b.appends == nil }
	if len(s.window) == 0 || s.epoch == math.MaxInt16-1 || slices.ContainsFunc(s.window, mayBeWritten) || !isExpired(s.window[0]) {
		return
	}
	s.epoch++
	s.nextSequence, s.isEstablished = 0, false
	s.window = slices.DeleteFunc(s.window, func(b *batch) bool {
		if !isExpired(b) {
			s.assignSequence(b)
			return false
		}
		for _, request := range b.appends {
			request.Fail(loadgen.Refused)
		}
		b.appends = nil
		return true
	})
}

// checkTimeouts expires unsent appends, moves stalled batches to a new leader, and resumes after a backoff.
func (s *stream) checkTimeouts(now time.Time) {
	for len(s.waiting) > 0 && now.After(s.waiting[0].Deadline) {
		s.waiting[0].Fail(loadgen.Refused)
		s.waiting = dropFirst(s.waiting, 1)
	}
	node := s.partition.getLeader().node
	isStalled := slices.ContainsFunc(s.window, func(b *batch) bool { return b.isInFlight && now.Sub(b.sendTime) > stallThreshold })
	if isStalled {
		s.client.driver.isMetadataStale.Store(true)
		for _, b := range s.window {
			if b.isInFlight && b.node != node {
				s.failAttempt(b, reply{cause: "leader changed", isUncertain: true}, now)
			}
		}
	}
	s.sendReadyAppends(now)
}
