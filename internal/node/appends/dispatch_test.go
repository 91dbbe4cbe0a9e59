package appends

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/admission"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

// dispatchFixture is a busy leader, whose shard runs only when the test says so.
type dispatchFixture struct {
	*componenttest.Fixture
	retryHost
	Routes
	Compactor
	service     Service
	isFull      bool
	decision    admission.Decision
	checkCount  int
	ticketCount int
	results     []Result
}

func (f *dispatchFixture) RequestRoom(int) (bool, time.Duration) { return !f.isFull, 0 }
func (f *dispatchFixture) HasOvertakingRoom() bool               { return !f.isFull }
func (*dispatchFixture) IsBelowNodeBounds(*group.Group) bool     { return true }
func (f *dispatchFixture) IsBelowReplicaBounds(*group.Group) bool {
	return f.decision == admission.Granted
}
func (f *dispatchFixture) CheckBounds(*group.Group, int) admission.Decision {
	f.checkCount++
	return f.decision
}
func (*dispatchFixture) CountUncommittedBytes(*group.Group) {}

func (*dispatchFixture) ExceedsCatchUpBound(*group.Group) bool { return false }

func (*dispatchFixture) GetGroupView(ids.Group) controller.GroupView { return controller.GroupView{} }

func (f *dispatchFixture) IssueTicket(*group.Group, admission.Demand) admission.Ticket {
	f.ticketCount++
	return 1
}

func (f *dispatchFixture) CountCommit(_, _ time.Duration) {}

func (f *dispatchFixture) ReleaseTicket(_ *group.Group, ticket admission.Ticket, _ time.Duration, _ bool) {
	f.ticketCount -= int(ticket)
}

func newDispatchFixture(t *testing.T) *dispatchFixture {
	f := &dispatchFixture{Fixture: componenttest.NewFixture(t)}
	f.group, f.catalog, f.Context.UsesShards = f.AddLeader(0), controller.NewCatalog(), true
	f.service.Init(f.Context, Dependencies{Directory: f, Groups: f.Groups, Admission: f, Access: f, Reads: f, Metadata: f, Routes: f, Compactor: f})
	return f
}

func (f *dispatchFixture) startAppend(producerID uint64, sequence uint32) {
	data := batch.Build(make([]batch.Record, 1))
	binary.BigEndian.PutUint64(data[43:], producerID)
	binary.BigEndian.PutUint16(data[51:], 0) // the epoch
	binary.BigEndian.PutUint32(data[53:], sequence)
	f.service.StartAppend(&Request{Group: f.group.ID, Batch: data, Stream: &Stream{}, Timeout: time.Minute, Done: func(result Result) {
		f.results = append(f.results, result)
	}})
}

// runCycle serves the queue, runs the shard, and commits what that has proposed.
func (f *dispatchFixture) runCycle() {
	f.service.ServeQueue()
	f.service.AttemptReturnedAppends(f.Groups.RunShards(f.service.ProposeDispatchedAppends))
	f.SyncReplica(f.group)
}

func TestQueuedAppendSeesNoGapBehindADispatchedOne(t *testing.T) {
	t.Parallel()
	f := newDispatchFixture(t)
	f.startAppend(7, 0)
	require.Zero(t, f.group.GetProposedOffset(), "the loop has proposed the append itself")
	f.isFull = true
	f.startAppend(7, 1)
	f.runCycle()
	f.isFull = false
	f.runCycle()
	require.Equal(t, []Result{{BaseOffset: 0}, {BaseOffset: 1}}, f.results)
	require.Zero(t, f.ticketCount)
}

func TestReturnedAppendPrecedesTheLaterOnesOfItsSenderOnly(t *testing.T) {
	t.Parallel()
	f := newDispatchFixture(t)
	f.startAppend(7, 0)
	f.runCycle()
	f.startAppend(7, 0) // returned, and then waits for its comparison
	f.startAppend(7, 1)
	f.startAppend(8, 0)
	f.isFull = true
	f.startAppend(7, 2) // held before the others return
	f.runCycle()
	require.Equal(t, []Result{{BaseOffset: 0}, {BaseOffset: 1}}, f.results)

	f.isFull = false
	require.Len(t, f.comparisons, 1)
	f.comparisons[0](replica.ErrDuplicate)
	f.RunFor(time.Millisecond)
	f.runCycle()
	require.Equal(t, []Result{{IsDuplicate: true}, {BaseOffset: 2}, {BaseOffset: 3}}, f.results[2:])
	require.Zero(t, f.ticketCount)
	require.NoError(t, f.service.CheckInvariants(f.Groups.ListGroups()))
}

func TestDispatchedAppendOfAClosedGroupIsRefused(t *testing.T) {
	t.Parallel()
	f := newDispatchFixture(t)
	f.startAppend(7, 0)
	f.group.StepDown(raft.Cause{})
	f.group.MarkClosed()
	f.runCycle()
	require.Equal(t, []Result{{Err: nodeerr.ErrNotLeader}}, f.results)
	require.Zero(t, f.ticketCount)
}

func TestShardEnforcesTheBoundsThatTheLoopHasDeferred(t *testing.T) {
	t.Parallel()
	f := newDispatchFixture(t)
	f.startAppend(7, 0)
	f.startAppend(7, 1)
	f.runCycle()
	require.Equal(t, 1, f.checkCount)

	f.decision = admission.Overloaded
	f.startAppend(7, 2)
	f.runCycle()
	require.EqualValues(t, 2, f.group.GetProposedOffset())
	f.startAppend(8, 0)
	require.Zero(t, f.ticketCount, "the loop has dispatched an append to a group at its bound")

	f.decision = admission.Granted
	f.service.ReleaseHeldAppends(f.group)
	f.runCycle()
	require.Len(t, f.results, 4)
	require.EqualValues(t, 4, f.group.GetProposedOffset())
}
