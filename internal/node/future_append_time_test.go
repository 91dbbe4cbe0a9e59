package node

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// checkErasureAcrossLeaderChanges replaces a value while the only live follower's clock is ahead by clockOffset, and
// corrects that clock. It calls changeLeader twice before max.compaction.lag.ms ends.
func checkErasureAcrossLeaderChanges(t *testing.T, clockOffset time.Duration, changeLeader func(s *scenario, next *testMember)) error {
	const maxLag = time.Minute
	s := newScenario(t)
	require.NoError(t, s.alterTopicSetting("max.compaction.lag.ms", fmt.Sprint(maxLag.Milliseconds())))
	s.cutPower(s.third)
	s.second.loop.SetWallOffset(clockOffset)
	s.runFor(3 * time.Second)
	s.appendKeys("a", "a")
	deadline := s.scheduler.Now() + maxLag
	s.second.loop.SetWallOffset(0)
	s.start(s.third)
	for _, next := range []*testMember{s.second, s.third} {
		s.runFor(maxLag / 3)
		changeLeader(s, next)
		s.waitUntil("the group has a leader", func() bool { return s.findLeader() != nil })
	}
	require.Less(t, s.scheduler.Now(), deadline)
	s.runFor(deadline - s.scheduler.Now())
	isErased := slices.Equal([]string{"", "a"}, readValues(t, s.findLeader().node, Linearizable, s.awaitCall))
	s.runFor(maxLag)
	s.requireConvergence("a")
	if !isErased {
		return errors.New("the replaced value is served after max.compaction.lag.ms")
	}
	return nil
}

func TestLeaderChangeKeepsTheErasureDeadlineOfAFutureAppendTime(t *testing.T) {
	t.Parallel()
	for name, changeLeader := range map[string]func(*scenario, *testMember){
		"transfer": func(s *scenario, next *testMember) {
			s.awaitCall(func(done func(error)) { s.findLeader().node.TransferLeader(testGroup, next.id, true, done) })
		},
		"restart": func(s *scenario, _ *testMember) {
			leader := s.findLeader()
			s.cutPower(leader)
			s.start(leader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, checkErasureAcrossLeaderChanges(t, 0, changeLeader), "with correct clocks")
			require.NoError(t, checkErasureAcrossLeaderChanges(t, wrongClockOffset, changeLeader))
		})
	}
}

func TestRestartOfAllNodesKeepsTheErasureDeadlineOfAFutureAppendTime(t *testing.T) {
	t.Parallel()
	restartNodes := func(s *scenario, _ *testMember) {
		s.cutPower(s.members...)
		for _, m := range s.members {
			s.start(m)
		}
	}
	require.NoError(t, checkErasureAcrossLeaderChanges(t, 0, restartNodes), "with correct clocks")
	require.NoError(t, checkErasureAcrossLeaderChanges(t, wrongClockOffset, restartNodes))
}

func TestDowntimeCountsTowardTheErasureDeadlineOfAFutureAppendTime(t *testing.T) {
	t.Parallel()
	checkErasure := func(clockOffset time.Duration) error {
		const maxLag = time.Minute
		s := newScenario(t)
		require.NoError(t, s.alterTopicSetting("max.compaction.lag.ms", fmt.Sprint(maxLag.Milliseconds())))
		s.cutPower(s.third)
		s.second.loop.SetWallOffset(clockOffset)
		s.runFor(3 * time.Second)
		s.appendKeys("a", "a")
		s.second.loop.SetWallOffset(0)
		s.cutPower(s.leader, s.second)
		s.runFor(maxLag * 3 / 4)
		s.start(s.members...)
		s.runFor(maxLag / 4)
		if !slices.Equal([]string{"", "a"}, readValues(t, s.findLeader().node, Linearizable, s.awaitCall)) {
			return errors.New("the replaced value is served after max.compaction.lag.ms")
		}
		return nil
	}
	require.NoError(t, checkErasure(0), "with correct clocks")
	expectedtest.RequireFailure(t, checkErasure(wrongClockOffset), "served after max.compaction.lag.ms")
}

func TestLeaderChangesNeitherShortenNorExtendTheRetentionOfAFutureAppendTime(t *testing.T) {
	t.Parallel()
	const retention, maxDelay = time.Minute, 8 * time.Second
	s := newScenario(t)
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
	require.NoError(t, s.alterTopicSetting("retention.ms", fmt.Sprint(retention.Milliseconds())))
	s.cutPower(s.third)
	s.second.loop.SetWallOffset(wrongClockOffset)
	expiryByOffset := map[int64]time.Duration{}
	for range 2 {
		s.runFor(20 * time.Second)
		expiryByOffset[s.leader.getGroup().GetState().NextOffset] = s.scheduler.Now() + retention
		s.appendKeys("a")
	}
	s.second.loop.SetWallOffset(0)
	s.start(s.third)
	for _, next := range []*testMember{s.second, s.third, s.leader, s.second, s.third} {
		for range 15 {
			s.runFor(time.Second)
			logStart := s.leader.getGroup().GetState().LogStart
			for offset, expiry := range expiryByOffset {
				if s.scheduler.Now() < expiry {
					require.LessOrEqual(t, logStart, offset, "deleted before retention.ms")
				} else if s.scheduler.Now() > expiry+maxDelay {
					require.Greater(t, logStart, offset, "kept after retention.ms")
				}
			}
		}
		s.awaitCall(func(done func(error)) { s.findLeader().node.TransferLeader(testGroup, next.id, true, done) })
	}
}

func TestRestartsOfAllNodesDoNotShortenTheRetentionOfAFutureAppendTime(t *testing.T) {
	t.Parallel()
	const retention, maxDelay = 2 * time.Minute, 30 * time.Second
	s := newScenario(t)
	require.NoError(t, s.alterTopicSetting("cleanup.policy", "delete"))
	require.NoError(t, s.alterTopicSetting("retention.ms", fmt.Sprint(retention.Milliseconds())))
	s.cutPower(s.third)
	s.second.loop.SetWallOffset(wrongClockOffset)
	s.runFor(3 * time.Second)
	offset, expiry := s.leader.getGroup().GetState().NextOffset, s.scheduler.Now()+retention
	s.appendKeys("a")
	s.second.loop.SetWallOffset(0)
	s.start(s.third)
	for s.scheduler.Now() < expiry-retention/4 {
		s.runFor(retention / 5)
		s.restartAllMembers()
	}
	s.runFor(expiry - s.scheduler.Now())
	require.LessOrEqual(t, s.leader.getGroup().GetState().LogStart, offset)
	s.runFor(maxDelay)
	require.Greater(t, s.leader.getGroup().GetState().LogStart, offset)
}

// The last recoveries know nothing of the first two, so the group gets the generation of the saved ages again.
func TestRecoveryThatRepeatsAGenerationGivesNoAgeToNewRecords(t *testing.T) {
	t.Parallel()
	const retention = time.Minute
	s := newSoleNode(t)
	getGroup := func() *group.Group { return s.groups.FindGroup(dataGroup) }
	s.awaitCall(func(done func(error)) {
		s.Execute(newSettingCommand("events", "retention.ms", fmt.Sprint(retention.Milliseconds())), time.Minute, done)
	})
	s.appendValues("stored")
	s.syncSegments()
	for range 2 {
		s.awaitCall(func(done func(error)) {
			s.RecoverGroup(RecoveryRequest{Group: dataGroup, KnownTerm: getGroup().GetTerm()}, done)
		})
		s.scheduler.RunFor(time.Second)
	}
	generation := raft.GetGeneration(getGroup().GetTerm())
	s.processLoop.SetWallOffset(retention / 2)
	s.scheduler.RunFor(time.Second)
	s.appendValues("lost")
	s.processLoop.SetWallOffset(0)
	s.scheduler.RunFor(retention / 3)

	directory := s.directory.GetIncarnationDirectory(s.directory.GetIncarnation()) + "/wal"
	s.cutPower()
	removeFiles(t, s.files, directory)
	require.NoError(t, s.files.SyncDirectory(directory))
	s.startProcess()
	s.recoverFromQuarantine(ids.MetadataGroup, dataGroup)
	require.Equal(t, generation, raft.GetGeneration(getGroup().GetTerm()))
	offset := getGroup().GetState().NextOffset
	require.EqualValues(t, 1, offset)
	s.appendValues("new")
	s.scheduler.RunFor(retention - time.Second)
	require.LessOrEqual(t, getGroup().GetState().LogStart, offset)
}
