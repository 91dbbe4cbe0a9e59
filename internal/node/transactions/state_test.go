package transactions

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
)

// testState is a state with its environment. Each step also passes it through its encoding, as a new coordinator would.
type testState struct {
	state
	t              *testing.T
	lastProducerID int64
}

func (s *testState) allocateProducerID() int64 { s.lastProducerID++; return s.lastProducerID }

func (*testState) allocateSerial(minSerial uint64) uint64 { return minSerial + 1 }

func (*testState) getTime() int64 { return 1000 }

func newTestState(t *testing.T) *testState {
	t.Parallel()
	s := &testState{t: t, state: state{producer: NoProducer, previous: NoProducer}}
	require.NoError(t, s.runInit(NoProducer))
	return s
}

func (s *testState) reload(_ bool, stepErr error) error {
	decoded, err := decodeState("id", s.encode())
	require.NoError(s.t, err)
	s.state = decoded
	return stepErr
}

func (s *testState) runInit(expected Producer) error {
	return s.reload(s.initProducer(s, expected, 0, time.Minute))
}

func (s *testState) begin() Producer {
	s.ended.groups = nil // the markers are written
	require.NoError(s.t, s.reload(s.addGroups(s, "id", s.producer, []ids.Group{9, 4})))
	return s.producer
}

func (s *testState) runEnd(producer Producer, isCommit, bumpsEpoch bool) error {
	return s.reload(s.endTransaction(s, producer, isCommit, bumpsEpoch))
}

func TestSuccessorAbortsAndFences(t *testing.T) {
	s := newTestState(t)
	zombie := s.begin()
	require.NoError(t, s.runInit(NoProducer))
	require.Equal(t, Producer{zombie.ID, 1}, s.producer)
	require.Equal(t, []ids.Group{4, 9}, s.ended.groups)
	require.False(t, s.isCommit)
	require.ErrorIs(t, s.runInit(zombie), replica.ErrFencedEpoch)
	require.ErrorIs(t, s.runEnd(zombie, false, true), replica.ErrFencedEpoch)
	require.ErrorIs(t, s.checkGroup(zombie, 4), replica.ErrFencedEpoch)
	require.ErrorIs(t, s.runEnd(s.producer, false, false), nodeerr.ErrTransactionState)
}

func TestRepeatedInitBumpsTheEpochOnce(t *testing.T) {
	s := newTestState(t)
	first := s.producer
	require.NoError(t, s.runInit(first))
	second := s.begin()
	require.NoError(t, s.runInit(first))
	require.Equal(t, second, s.producer)
	require.True(t, s.isOngoing())
}

func TestDelayedEndOfVersion2LeavesTheNextTransaction(t *testing.T) {
	s := newTestState(t)
	first := s.begin()
	require.NoError(t, s.runEnd(first, true, true))
	second := s.begin()
	require.NoError(t, s.runEnd(first, true, true))
	require.ErrorIs(t, s.runEnd(first, false, true), nodeerr.ErrTransactionState)
	require.ErrorIs(t, s.reload(s.addGroups(s, "id", first, []ids.Group{5})), replica.ErrFencedEpoch)
	require.True(t, s.isOngoing())
	require.Equal(t, second, s.producer)
}

// Flink commits a recovered transaction again, with a producer that has not negotiated version 2.
func TestCommitOfVersion2CanBeRepeatedInVersion1(t *testing.T) {
	s := newTestState(t)
	producer := s.begin()
	require.NoError(t, s.runEnd(producer, true, true))
	require.NoError(t, s.runEnd(producer, true, false))
}

func TestEndOfVersion1IsRepeatedOnlyWithItsOutcome(t *testing.T) {
	s := newTestState(t)
	producer := s.begin()
	require.ErrorIs(t, s.checkGroup(producer, 5), nodeerr.ErrTransactionState)
	require.NoError(t, s.runEnd(producer, true, false))
	require.NoError(t, s.runEnd(producer, true, false))
	require.ErrorIs(t, s.runEnd(producer, false, false), nodeerr.ErrTransactionState)
	require.ErrorIs(t, s.checkGroup(producer, 4), nodeerr.ErrTransactionState)
}

func TestOutcomeWaitsForThePreviousMarkers(t *testing.T) {
	s := newTestState(t)
	producer := s.begin()
	require.NoError(t, s.runEnd(producer, true, false))
	require.NoError(t, s.reload(s.addGroups(s, "id", producer, []ids.Group{5})))
	require.ErrorIs(t, s.runEnd(producer, false, false), ErrMarkersPending)
	require.ErrorIs(t, s.runInit(NoProducer), ErrMarkersPending)
	require.True(t, s.isCommit)
}

func TestProducerCanAbortButNotCommitAfterItsTimeout(t *testing.T) {
	s := newTestState(t)
	producer := s.begin()
	s.abortForTimeout(s)
	require.ErrorIs(t, s.runEnd(producer, true, true), replica.ErrFencedEpoch)
	require.NoError(t, s.runEnd(producer, false, true))
	require.NoError(t, s.runInit(producer))
	require.Equal(t, Producer{producer.ID, 1}, s.producer)
}

func TestAbortOfVersion1AfterATimeoutRestoresTheEpoch(t *testing.T) {
	s := newTestState(t)
	producer := s.begin()
	s.abortForTimeout(s)
	require.ErrorIs(t, s.runEnd(producer, true, false), replica.ErrFencedEpoch)
	require.ErrorIs(t, s.reload(s.addGroups(s, "id", producer, []ids.Group{5})), replica.ErrFencedEpoch)
	require.NoError(t, s.runEnd(producer, false, false))
	require.NoError(t, s.runEnd(producer, false, false))
	require.ErrorIs(t, s.runEnd(producer, true, false), nodeerr.ErrTransactionState)
	require.Equal(t, producer, s.begin())

	s.abortForTimeout(s)
	require.NoError(t, s.runInit(producer))
	require.NoError(t, s.runInit(producer))
	require.ErrorIs(t, s.runEnd(producer, false, false), replica.ErrFencedEpoch, "a delayed abort")
	require.Equal(t, Producer{producer.ID, 1}, s.producer)
}

func TestExhaustedEpochGivesANewProducerID(t *testing.T) {
	s := newTestState(t)
	s.producer.Epoch = math.MaxInt16 - 1
	last := s.begin()
	require.NoError(t, s.runEnd(last, true, true))
	require.Equal(t, Producer{ID: last.ID + 1}, s.producer)
	require.Equal(t, last.ID, s.ended.ProducerID)
	require.NoError(t, s.runEnd(last, true, true))
}

func TestAnotherUserGetsANewProducerID(t *testing.T) {
	s := newTestState(t)
	first := s.begin()
	require.NoError(t, s.reload(s.initProducer(s, NoProducer, 7, time.Minute)))
	require.NotEqual(t, first.ID, s.producer.ID)
	require.Equal(t, first.ID, s.ended.ProducerID)
}

func TestGroupsOfATransactionAreBounded(t *testing.T) {
	s := newTestState(t)
	groups := make([]ids.Group, MaxGroupCount+1)
	for index := range groups {
		groups[index] = ids.Group(index + 2)
	}
	require.ErrorIs(t, s.reload(s.addGroups(s, "id", s.producer, groups)), ErrTooManyGroups)
	require.False(t, s.isOngoing())
	require.NoError(t, s.reload(s.addGroups(s, "id", s.producer, groups[1:])))
}

// A reader waits for the marker of outcomeCommit, and no group can have records of the next transaction before it.
func TestCommitWithPendingMarkersIsAPlainCommitAlthoughTheNextTransactionHasBegun(t *testing.T) {
	t.Parallel()
	first := replica.Transaction{ID: "id", Serial: 1}
	s := state{ended: transaction{Transaction: first, groups: []ids.Group{2}}, isCommit: true}
	s.ongoing.Transaction = replica.Transaction{ID: "id", Serial: 2}
	require.Equal(t, outcomeCommit, s.getOutcome(first))
	s.ended.groups = nil
	require.Equal(t, outcomeCommitBeforeNext, s.getOutcome(first))
}

func TestCoordinatorKnowsItsLatestRunsOfCommits(t *testing.T) {
	s := newTestState(t)
	runTransaction := func(isCommit bool) replica.Transaction {
		require.NoError(t, s.runEnd(s.begin(), isCommit, false))
		return s.ended.Transaction
	}
	earlier, aborted, first, second := runTransaction(true), runTransaction(false), runTransaction(true), runTransaction(true)
	require.Equal(t, outcomeCommitBeforeNext, s.getOutcome(earlier))
	require.Equal(t, outcomeAbort, s.getOutcome(aborted))
	require.Equal(t, outcomeCommit, s.getOutcome(first))
	later := runTransaction(false)
	require.Equal(t, outcomeCommitBeforeNext, s.getOutcome(second))
	require.Equal(t, outcomeAbort, s.getOutcome(later))
	runTransaction(true)
	require.Equal(t, outcomeAbort, s.getOutcome(later))

	// A run must not cover the transactions that a recovery has lost.
	s.fenceProducer(s)
	s.begin()
	s.ongoing.Serial += 10
	require.NoError(t, s.runEnd(s.producer, true, false))
	lost := s.ended.Transaction
	lost.Serial -= 5
	require.Equal(t, outcomeAbort, s.getOutcome(lost))
	require.Equal(t, outcomeAbort, s.getOutcome(later))
	for _, committed := range []replica.Transaction{earlier, first, second} {
		require.Equal(t, outcomeCommitBeforeNext, s.getOutcome(committed))
	}
}

func TestCoordinatorKnowsWhetherAnEpochHasAnAbort(t *testing.T) {
	s := newTestState(t)
	for index, step := range []struct{ isCommit, bumpsEpoch, hasEpochOnlyCommits bool }{
		{true, false, true}, {true, false, true}, {false, false, false}, {true, false, false}, {true, true, false}, {true, true, true}, {false, true, false}, {true, true, true},
	} {
		require.NoError(t, s.runEnd(s.begin(), step.isCommit, step.bumpsEpoch))
		require.Equal(t, step.hasEpochOnlyCommits, s.hasEpochOnlyCommits, "step %d", index)
	}
}

func TestCoordinatorKnowsACommitAfterAnyNumberOfAborts(t *testing.T) {
	s := newTestState(t)
	require.NoError(t, s.runEnd(s.begin(), true, false))
	committed := s.ended.Transaction
	for range maxEarlierRunCount + 1 {
		require.NotEqual(t, outcomeAbort, s.getOutcome(committed))
		require.NoError(t, s.runEnd(s.begin(), false, false))
		require.NoError(t, s.runEnd(s.begin(), true, false))
	}
	require.Len(t, s.earlierRuns, maxEarlierRunCount)
	var err error
	if s.getOutcome(committed) == outcomeAbort {
		err = errors.New("the committed transaction counts as aborted")
	}
	expectedtest.RequireFailure(t, err, "counts as aborted")
}

func TestRecoveredCoordinatorVouchesForNoRecordAfterItsLastCommit(t *testing.T) {
	s := newTestState(t)
	committed := transaction{Transaction: replica.Transaction{ID: "id", ProducerID: s.producer.ID, Serial: 1}, groups: []ids.Group{2}}
	s.ongoing = committed
	s.endOngoing(true)
	require.Equal(t, outcomeCommit, s.getOutcome(committed.Transaction))
	s.fenceProducer(s)
	require.NoError(t, s.reload(false, nil))
	require.Equal(t, outcomeCommitBeforeNext, s.getOutcome(committed.Transaction))
}
