package node

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
)

// newScenarioWithFullFollowerOfSeveralFiles leaves the third member full. Records in its gap replace replacedCount of its 400 values.
func newScenarioWithFullFollowerOfSeveralFiles(t *testing.T, replacedCount int) *scenario {
	s := newScenarioWithMemory(t, 8<<20)
	s.appendReplacedValues(400, 400)
	s.replaceValuesInGapOfFullFollower(replacedCount)
	return s
}

func (s *scenario) replaceValuesInGapOfFullFollower(replacedCount int) {
	s.runFor(time.Minute)
	s.fillToReserve(s.third)
	s.appendIncompressible(s.leader, 20)
	s.replaceValuesAndCompact(replacedCount)
}

func (s *scenario) replaceValuesAndCompact(replacedCount int) {
	for index := range replacedCount {
		s.appendKeys(fmt.Sprint(index))
	}
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
}

func (s *scenario) waitForReplacement() {
	s.waitUntil("a file is suspended", func() bool { return s.third.getGroup().GetCoverage().HasSuspendedRanges })
}

func TestFullFollowerReplacesItsFilesAcrossAPowerLoss(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 20 * time.Millisecond, 100 * time.Millisecond} {
		s := newScenarioWithFullFollowerOfSeveralFiles(t, 400)
		s.waitForReplacement()
		s.runFor(delay)
		s.cutPower(s.third)
		s.start(s.third)
		s.runFor(2 * time.Minute)
		require.False(t, s.third.node.disk.IsFull(), "after %v", delay)
		require.Equal(t, readValues(t, s.leader.node, Linearizable, s.awaitCall), readValues(t, s.third.node, Local, s.awaitCall))
	}
}

func TestFullFollowerReplacesItsFilesIfItsOwnPassDoesNotFit(t *testing.T) {
	t.Parallel()
	s := newScenarioWithMemory(t, 8<<20)
	s.appendReplacedValues(400, 390)
	refusedCount := 0
	s.third.fs.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Write && strings.Contains(path, "/000") && strings.HasSuffix(path, ".tmp") && s.third.node.disk.IsFull() {
			refusedCount++
			return syscall.ENOSPC
		}
		return nil
	})
	s.replaceValuesInGapOfFullFollower(390)
	s.runFor(3 * time.Minute)
	require.Positive(t, refusedCount)
	require.False(t, s.third.node.disk.IsFull())
	require.Equal(t, readValues(t, s.leader.node, Linearizable, s.awaitCall), readValues(t, s.third.node, Local, s.awaitCall))
}

func TestFullFollowerKeepsAFileThatNoPeerReplaces(t *testing.T) {
	t.Parallel()
	s := newScenarioWithFullFollowerOfSeveralFiles(t, 400)
	s.waitForReplacement()
	s.cutPower(s.leader, s.second)
	s.runFor(time.Minute)
	require.Greater(t, s.third.getGroup().GetGaps()[0].Start, int64(400))
}

func TestFullFollowerReplacesNoFileWithLiveData(t *testing.T) {
	t.Parallel()
	s := newScenarioWithFullFollowerOfSeveralFiles(t, 1)
	for range 1500 {
		s.runFor(100 * time.Millisecond)
		require.Greater(t, s.third.getGroup().GetGaps()[0].Start, int64(400))
	}
}

func TestFullFollowerOfManyGroupsReplacesOneFileAtATime(t *testing.T) {
	t.Parallel()
	s := newScenarioWithMemory(t, 8<<20)
	groups := s.createTopicWithConfig("many", 4, map[string]string{"cleanup.policy": "compact"})
	writeGroups := func(write func(id ids.Group, key string)) {
		for index := range 120 {
			for _, id := range groups {
				write(id, fmt.Sprint(index))
			}
			s.runFor(20 * time.Millisecond)
		}
	}
	writeGroups(func(id ids.Group, key string) { s.appendRandomValue(id, key, fmt.Sprint(id, "replaced", key)) })
	s.runFor(time.Minute)
	s.fillToReserve(s.third)
	s.runFor(5 * time.Second)
	for index := range 80 * len(groups) {
		s.appendRandomValue(groups[index%len(groups)], fmt.Sprint("live ", index), fmt.Sprint("live", index))
	}
	writeGroups(func(id ids.Group, key string) {
		data := batch.Build([]batch.Record{{Key: []byte(key), Value: []byte("small")}})
		s.awaitCall(func(done func(error)) { s.appendUntil(s.scheduler.Now()+time.Minute, id, data, done) })
	})
	for _, id := range groups {
		leader := s.members[s.third.node.groups.FindGroup(id).GetLeader()-1]
		s.awaitCall(func(done func(error)) { leader.node.CompactGroup(id, 0, done) })
	}
	maxSuspendedCount := 0
	for deadline := s.scheduler.Now() + 2*time.Minute; s.third.node.disk.IsFull(); s.runFor(time.Millisecond) {
		require.Less(t, s.scheduler.Now(), deadline)
		suspendedCount := 0
		for _, id := range groups {
			if s.third.node.groups.FindGroup(id).GetCoverage().HasSuspendedRanges {
				suspendedCount++
			}
		}
		maxSuspendedCount = max(maxSuspendedCount, suspendedCount)
	}
	require.Equal(t, 1, maxSuspendedCount)
	s.runFor(3 * time.Minute)
	for _, id := range groups {
		require.True(t, s.third.node.groups.FindGroup(id).IsInStep(), "group %d", id)
	}
}
