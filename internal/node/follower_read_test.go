package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

// liveLaneDelayer delays the frames that a member receives on the lane of the entries.
type liveLaneDelayer struct {
	transport.Handler
	member *testMember
	delay  time.Duration
}

func (d *liveLaneDelayer) HandleFrame(from ids.Node, lane transport.Lane, frame []byte) {
	if lane == transport.Live {
		d.member.loop.After(d.delay, func() { d.Handler.HandleFrame(from, lane, frame) })
	} else {
		d.Handler.HandleFrame(from, lane, frame)
	}
}

func (m *testMember) delayLiveLane(delay time.Duration) *liveLaneDelayer {
	delayer := &liveLaneDelayer{m.handler, m, delay}
	m.handler = delayer
	return delayer
}

func (s *scenario) readAsRackConsumer(m *testMember, offset int64, maxWait time.Duration) GroupRead {
	request := &ReadRequest{
		Consistency: LeaderOrFollower, MinBytes: 1, MaxWait: maxWait, Groups: []GroupRead{{Group: testGroup, Offset: offset, Term: NoTerm}},
	}
	s.awaitCall(func(done func(error)) {
		request.Done = func() { done(nil) }
		m.node.Read(request)
	})
	return request.Groups[0]
}

func TestFollowerBehindAGrowingQueueIsNotInStep(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	delayer := s.third.delayLiveLane(0)
	for ; delayer.delay < 2*time.Second; delayer.delay += 20 * time.Millisecond {
		s.appendKeys("key")
		s.runFor(30 * time.Millisecond)
	}
	require.False(t, s.third.node.status.BuildReport(nil).IsReady)
	require.ErrorIs(t, s.readAsRackConsumer(s.third, 0, 0).Err, ErrNotLeader)
	require.NoError(t, s.readAsRackConsumer(s.second, 0, 0).Err)

	// The follower has caught up, but would not learn of the next record in time. The leader must not prefer it.
	for range 50 {
		s.readAsRackConsumer(s.leader, 0, 0)
		s.runFor(100 * time.Millisecond)
	}
	require.Equal(t, []ids.Node{s.third.id}, s.readAsRackConsumer(s.leader, 0, 0).LaggingNodes)

	delayer.delay = 0
	s.runFor(3 * time.Second)
	require.True(t, s.third.node.status.BuildReport(nil).IsReady)
	require.NoError(t, s.readAsRackConsumer(s.third, 0, 0).Err)
}

func TestIdleFollowerWithAStalledLinkRefusesReads(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.third.delayLiveLane(time.Hour)
	s.appendKeys("key")
	s.runFor(1500 * time.Millisecond)
	require.Error(t, s.readAsRackConsumer(s.third, 0, 0).Err)
}

func TestLongPollEndsWhenItsFollowerFallsOutOfStep(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.third.loop.After(time.Second, func() { s.third.delayLiveLane(time.Hour) })
	startTime := s.scheduler.Now()
	require.ErrorIs(t, s.readAsRackConsumer(s.third, 1, 30*time.Second).Err, ErrNotLeader)
	require.Less(t, s.scheduler.Now()-startTime, 3*time.Second)
}

func TestFollowerRefusesOffsetsOutsideItsLog(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	require.NoError(t, s.readAsRackConsumer(s.second, 1, time.Second).Err)
	require.ErrorIs(t, s.readAsRackConsumer(s.second, 2, time.Second).Err, ErrNotLeader)

	s.awaitCall(func(done func(error)) {
		change := &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{controller.CleanupPolicySetting: "delete"}}
		s.leader.node.Execute(controller.Command{AlterTopic: change}, time.Minute, done)
	})
	s.runFor(time.Second)
	s.awaitCall(func(done func(error)) { s.leader.node.DeleteRecords(testGroup, 1, 0, done) })
	s.runFor(time.Second)
	require.ErrorIs(t, s.readAsRackConsumer(s.second, 0, 0).Err, ErrOffsetOutOfRange)
}

func TestFollowerOfANewLeaderOmitsNoAcknowledgedRecord(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.frameDelay = 20 * time.Millisecond
	s.appendKeys("key")
	s.cutPower(s.members...)
	s.runFor(10 * time.Second)
	s.start(s.members...)
	s.waitUntil("both followers are in step", func() bool {
		inStepCount := 0
		for _, m := range s.members {
			if g := m.getGroup(); g != nil && g.GetLeader() != m.id && g.IsInStep() {
				require.EqualValues(t, 2, g.GetPosition(false).LogEnd)
				inStepCount++
			}
		}
		return inStepCount == 2
	})
}

func TestFollowerThatMissedATransferRefusesReads(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.isBlocked = func(a, b *testMember) bool { return a == s.second && b == s.third }
	s.awaitCall(func(done func(error)) { s.leader.node.TransferLeader(testGroup, s.second.id, true, done) })
	s.appendKeys("key")
	s.runFor(1600 * time.Millisecond)
	require.ErrorIs(t, s.readAsRackConsumer(s.third, 0, 0).Err, ErrNotLeader)
}

func TestResumedFollowerIsNotInStepByOldMessages(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.third.loop.Pause()
	s.appendKeys("first")
	s.isBlocked = func(a, _ *testMember) bool { return a == s.third }
	s.appendKeys("second")
	s.runFor(2 * time.Second)
	s.third.loop.Resume()
	s.scheduler.After(300*time.Millisecond, func() { s.isBlocked = nil })
	for millis := range 3000 {
		s.scheduler.RunFor(time.Millisecond)
		if g := s.third.getGroup(); g.IsInStep() {
			require.EqualValues(t, 3, g.GetPosition(false).LogEnd, "after %d ms", millis)
		}
	}
	require.True(t, s.third.getGroup().IsInStep())
}
