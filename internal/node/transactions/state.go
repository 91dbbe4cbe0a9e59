package transactions

import (
	"math"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
	"pacelog/internal/wire"
)

// Producer is what a client names in its requests.
type Producer struct {
	ID    int64 `json:"id,string"`
	Epoch int16 `json:"epoch"`
}

// NoProducer is the Producer of a client that has none yet.
var NoProducer = Producer{ID: -1, Epoch: -1}

// bumpCause says why state.previous was replaced. The values are stored.
type bumpCause uint8

const (
	bumpedByInit bumpCause = iota
	bumpedByCommit
	bumpedByAbort
	bumpedByTimeout
)

// transaction is one transaction at its coordinator. Its Serial is 0 if there is none.
type transaction struct {
	replica.Transaction
	groups    []ids.Group // sorted
	startTime int64       // Unix milliseconds
}

// state is the stored state of one transactional ID, and the rules of its requests. A method that returns an error
// other than ErrMarkersPending has changed nothing.
type state struct {
	producer Producer
	// previous is the same client's identity before the last bump of its epoch, for a request that is repeated. It is
	// NoProducer once another client has taken over.
	previous   Producer
	bumpCause  bumpCause
	owner      uint64
	timeout    time.Duration
	updateTime int64 // Unix milliseconds

	ongoing transaction
	// ended is the last transaction with an outcome. Its groups are those that may lack the marker.
	ended    transaction
	isCommit bool // of ended
	// commitRun is the latest transactions that committed in a row, for a group that has lost the marker of one. It is empty
	// before version.Cluster6.
	commitRun serialRange
	// hasEpochOnlyCommits means that every transaction with the producer ID and epoch of ended has committed. It is stored with commitRun.
	hasEpochOnlyCommits bool
	// earlierRuns precede commitRun, newest first. An abort or a recovery has followed each. Its elements are never modified.
	earlierRuns []serialRange

	// No group opens the ongoing transaction while markers are pending, but their completion is usually stored only later.
	// isOngoingHeld promises that it is stored first. It is false before version.Cluster6.
	isOngoingHeld bool
	// mayMarkersBeWritten is set by a load without that promise. It is not stored.
	mayMarkersBeWritten bool
}

// maxEarlierRunCount bounds state.earlierRuns, which is part of every record of its ID.
const maxEarlierRunCount = 31

// serialRange includes both bounds. It is empty if they are 0.
type serialRange struct{ first, last uint64 }

func (r serialRange) contains(serial uint64) bool {
	return r.first != 0 && r.first <= serial && serial <= r.last
}

// environment is what the rules need from the node.
type environment interface {
	allocateProducerID() int64
	// allocateSerial returns a number above minSerial, and above those of all earlier terms.
	allocateSerial(minSerial uint64) uint64
	getTime() int64
}

func (s *state) isOngoing() bool { return s.ongoing.Serial != 0 }

func (s *state) hasPendingMarkers() bool { return len(s.ended.groups) > 0 }

// mayHaveOpenedOngoing reports whether a group may have records of an ongoing transaction.
func (s *state) mayHaveOpenedOngoing() bool {
	return s.isOngoing() && (!s.hasPendingMarkers() || s.mayMarkersBeWritten)
}

// hasEndedInEpoch reports whether the current producer has ended a transaction without a bump of its epoch.
func (s *state) hasEndedInEpoch() bool {
	return s.ended.Serial != 0 && Producer{s.ended.ProducerID, s.ended.Epoch} == s.producer
}

// hasTimedOut reports whether a timeout has fenced producer, and no InitProducerId has returned the new epoch.
func (s *state) hasTimedOut(producer Producer) bool {
	return producer != NoProducer && producer == s.previous && s.bumpCause == bumpedByTimeout
}

func (s *state) bumpEpoch(env environment, cause bumpCause) {
	s.previous, s.bumpCause = s.producer, cause
	if s.producer.Epoch++; s.producer.Epoch == math.MaxInt16 { // Clients expect to be able to add one themselves.
		s.producer = Producer{ID: env.allocateProducerID()}
	}
}

// endOngoing requires that no marker is pending.
func (s *state) endOngoing(isCommit bool) {
	if !s.isOngoing() {
		return
	}
	if isCommit {
		if !s.commitRun.contains(s.ended.Serial) {
			s.endCommitRun()
			s.commitRun.first = s.ongoing.Serial
		}
		s.commitRun.last = s.ongoing.Serial
	}
	isFirstInEpoch := s.ended.Serial == 0 || s.ended.ProducerID != s.ongoing.ProducerID || s.ended.Epoch != s.ongoing.Epoch
	s.hasEpochOnlyCommits = isCommit && (isFirstInEpoch || s.hasEpochOnlyCommits)
	s.ended, s.ongoing, s.isCommit = s.ongoing, transaction{}, isCommit
}

func (s *state) endCommitRun() {
	if s.commitRun.first != 0 {
		s.earlierRuns = slices.Concat([]serialRange{s.commitRun}, s.earlierRuns[:min(len(s.earlierRuns), maxEarlierRunCount-1)])
		s.commitRun = serialRange{}
	}
}

func (s *state) isInEarlierRun(serial uint64) bool {
	return slices.ContainsFunc(s.earlierRuns, func(run serialRange) bool { return run.contains(serial) })
}

// initProducer aborts the ongoing transaction, and fences its producer. expected is NoProducer for a new client.
func (s *state) initProducer(env environment, expected Producer, owner uint64, timeout time.Duration) (isChanged bool, err error) {
	switch {
	case s.producer == NoProducer:
	case s.hasTimedOut(expected):
		s.bumpCause = bumpedByInit // The client now has the new epoch, so a delayed abort must not revert it.
		return true, nil
	case expected != NoProducer && expected == s.previous:
		return false, nil
	case expected != NoProducer && expected != s.producer:
		return false, replica.ErrFencedEpoch
	case s.isOngoing() && s.hasPendingMarkers():
		return false, ErrMarkersPending
	}
	s.endOngoing(false)
	if s.producer == NoProducer || s.owner != owner { // In each group, a producer ID belongs to one user.
		s.producer = Producer{ID: env.allocateProducerID()}
	} else {
		s.bumpEpoch(env, bumpedByInit)
	}
	s.previous, s.bumpCause, s.owner, s.timeout = expected, bumpedByInit, owner, timeout
	return true, nil
}

// addGroups starts a transaction unless one is ongoing.
func (s *state) addGroups(env environment, id string, producer Producer, groups []ids.Group) (isChanged bool, err error) {
	if producer != s.producer {
		return false, replica.ErrFencedEpoch
	}
	if s.isOngoing() && (Producer{s.ongoing.ProducerID, s.ongoing.Epoch}) != producer {
		return false, ErrMarkersPending // see fenceProducer
	}
	merged := slices.Concat(s.ongoing.groups, groups)
	slices.Sort(merged)
	switch merged = slices.Compact(merged); {
	case len(merged) == len(s.ongoing.groups):
		return false, nil
	case len(merged) > MaxGroupCount:
		return false, ErrTooManyGroups
	case !s.isOngoing():
		s.ongoing.Transaction = replica.Transaction{ID: id, ProducerID: producer.ID, Epoch: producer.Epoch, Serial: env.allocateSerial(s.ended.Serial)}
		s.ongoing.startTime = env.getTime()
	}
	s.ongoing.groups = merged
	return true, nil
}

// checkGroup returns nil if the producer's ongoing transaction lists id.
func (s *state) checkGroup(producer Producer, id ids.Group) error {
	if producer != s.producer {
		return replica.ErrFencedEpoch
	}
	if _, isListed := slices.BinarySearch(s.ongoing.groups, id); !isListed || s.ongoing.ProducerID != producer.ID {
		return nodeerr.ErrTransactionState
	}
	return nil
}

// endTransaction decides the outcome. With bumpsEpoch (transaction protocol version 2), each transaction has its own epoch.
func (s *state) endTransaction(env environment, producer Producer, isCommit, bumpsEpoch bool) (isChanged bool, err error) {
	switch {
	case s.hasTimedOut(producer) && !isCommit && !bumpsEpoch && !s.isOngoing():
		// The response of version 1 cannot carry the new epoch. The old one was fenced only so that its client could not
		// commit the rest of the aborted transaction, so it is valid again.
		s.producer, s.previous = s.previous, NoProducer
		return true, nil
	case producer == s.previous && producer != NoProducer:
		return false, s.checkRepeatedEnd(isCommit)
	case producer != s.producer:
		return false, replica.ErrFencedEpoch
	case s.isOngoing() && (s.hasPendingMarkers() || s.ongoing.ProducerID != producer.ID):
		return false, ErrMarkersPending
	case s.isOngoing():
		s.endOngoing(isCommit)
	case bumpsEpoch && !isCommit: // The client cannot know whether a Produce has started the transaction, or still will.
	case !bumpsEpoch && s.hasEndedInEpoch() && s.isCommit == isCommit:
		return false, nil
	default:
		return false, nodeerr.ErrTransactionState
	}
	switch {
	case bumpsEpoch && isCommit:
		s.bumpEpoch(env, bumpedByCommit)
	case bumpsEpoch:
		s.bumpEpoch(env, bumpedByAbort)
	}
	return true, nil
}

// checkRepeatedEnd answers an EndTxn of s.previous. After a timeout, the client may abort and go on.
func (s *state) checkRepeatedEnd(isCommit bool) error {
	switch {
	case s.bumpCause == bumpedByInit, s.bumpCause == bumpedByTimeout && isCommit:
		return replica.ErrFencedEpoch
	case isCommit != (s.bumpCause == bumpedByCommit):
		return nodeerr.ErrTransactionState
	}
	return nil
}

// abortForTimeout requires an ongoing transaction, and that no marker is pending.
func (s *state) abortForTimeout(env environment) {
	if s.ongoing.ProducerID == s.producer.ID {
		s.bumpEpoch(env, bumpedByTimeout)
	}
	s.endOngoing(false)
}

// fenceProducer follows a recovery, which may have lost later epochs and transactions. The caller lets the ongoing transaction time out.
func (s *state) fenceProducer(env environment) {
	s.producer, s.previous = Producer{ID: env.allocateProducerID()}, NoProducer
	s.endCommitRun()
}

// mayHaveLostLaterTransactions reports that fenceProducer has followed the commit of s.ended.
func (s *state) mayHaveLostLaterTransactions() bool {
	return s.producer.ID != s.ended.ProducerID && !s.commitRun.contains(s.ended.Serial)
}

// The tags of a record's value. They follow its fixed fields.
const (
	previousTag = 1 + iota
	ongoingTag
	endedTag
	commitRunTag   // from version.Cluster6
	earlierRunsTag // likewise
	heldTag        // likewise
)

// encode returns the value of the record whose key is the transactional ID.
func (s *state) encode() []byte {
	w := wire.Writer{Buffer: make([]byte, 0, 128)}
	s.producer.encode(&w)
	w.PutUint(s.owner)
	w.PutInt(s.timeout.Milliseconds())
	w.PutInt(s.updateTime)
	if s.previous != NoProducer {
		w.PutField(previousTag, func(field *wire.Writer) {
			s.previous.encode(field)
			field.PutByte(byte(s.bumpCause))
		})
	}
	if s.isOngoing() {
		w.PutField(ongoingTag, s.ongoing.encode)
	}
	if s.ended.Serial != 0 {
		w.PutField(endedTag, func(field *wire.Writer) {
			s.ended.encode(field)
			field.PutBool(s.isCommit)
		})
	}
	if s.commitRun.first != 0 {
		w.PutField(commitRunTag, func(field *wire.Writer) {
			field.PutUint(s.ended.Serial - s.commitRun.first)
			field.PutUint(s.ended.Serial - s.commitRun.last)
			field.PutBool(s.hasEpochOnlyCommits)
		})
	}
	if len(s.earlierRuns) > 0 {
		w.PutField(earlierRunsTag, s.encodeEarlierRuns)
	}
	if s.isOngoingHeld {
		w.PutField(heldTag, func(field *wire.Writer) { field.PutBool(true) })
	}
	return w.Buffer
}

// encodeEarlierRuns writes each bound as its distance from the next higher one.
func (s *state) encodeEarlierRuns(w *wire.Writer) {
	higher := s.ended.Serial
	for _, run := range s.earlierRuns {
		w.PutUint(higher - run.last)
		w.PutUint(run.last - run.first)
		higher = run.first
	}
}

func (s *state) decodeEarlierRuns(r *wire.Reader) {
	for higher := s.ended.Serial; len(r.Buffer) > 0 && r.Err == nil; {
		last := higher - r.GetUint()
		higher = last - r.GetUint()
		s.earlierRuns = append(s.earlierRuns, serialRange{higher, last})
	}
}

func decodeState(id string, value []byte) (state, error) {
	r := wire.Reader{Buffer: value}
	s := state{
		producer: decodeProducer(&r), previous: NoProducer, owner: r.GetUint(), timeout: time.Duration(r.GetInt()) * time.Millisecond, updateTime: r.GetInt(),
	}
	for tag, field := range r.GetFields() {
		switch tag {
		case previousTag:
			s.previous, s.bumpCause = decodeProducer(field), bumpCause(field.GetByte())
		case ongoingTag:
			s.ongoing = decodeTransaction(id, field)
		case endedTag:
			s.ended, s.isCommit = decodeTransaction(id, field), field.GetBool()
		case commitRunTag:
			s.commitRun = serialRange{s.ended.Serial - field.GetUint(), s.ended.Serial - field.GetUint()}
			s.hasEpochOnlyCommits = len(field.Buffer) > 0 && field.GetBool()
		case earlierRunsTag:
			s.decodeEarlierRuns(field)
		case heldTag:
			s.isOngoingHeld = field.GetBool()
		default:
			field.Fail()
		}
	}
	return s, r.Err
}

func (p Producer) encode(w *wire.Writer) {
	w.PutInt(p.ID)
	w.PutInt(int64(p.Epoch))
}

func decodeProducer(r *wire.Reader) Producer { return Producer{r.GetInt(), int16(r.GetInt())} }

// encode writes each group as its distance from the previous one.
func (t *transaction) encode(w *wire.Writer) {
	Producer{t.ProducerID, t.Epoch}.encode(w)
	w.PutUint(t.Serial)
	w.PutInt(t.startTime)
	w.PutCount(len(t.groups))
	var previous ids.Group
	for _, id := range t.groups {
		w.PutUint(uint64(id - previous))
		previous = id
	}
}

func decodeTransaction(id string, r *wire.Reader) transaction {
	producer := decodeProducer(r)
	t := transaction{Transaction: replica.Transaction{ID: id, ProducerID: producer.ID, Epoch: producer.Epoch, Serial: r.GetUint()}, startTime: r.GetInt()}
	var previous ids.Group
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		previous += ids.Group(r.GetUint())
		t.groups = append(t.groups, previous)
	}
	return t
}
