package node

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

// reusedKeyCount values of 4 KB fill 12 segments of 64 KiB.
const reusedKeyCount = 200

// appendEveryNthKey gives every step-th of the reusedKeyCount keys a value that starts with prefix.
func (s *scenario) appendEveryNthKey(step int, prefix string) {
	for index := 0; index < reusedKeyCount; index += step {
		s.appendRecord(batch.Record{Key: fmt.Append(nil, index), Value: []byte(generateRandomValue(fmt.Sprint(prefix, index)))})
	}
}

func (s *scenario) appendRecord(record batch.Record) {
	s.waitUntil("the group has a leader", func() bool { return s.findLeader() != nil })
	s.awaitCall(func(done func(error)) {
		s.findLeader().node.Append(&AppendRequest{
			Group: testGroup, Batch: batch.Build([]batch.Record{record}),
			Timeout: time.Minute, Done: func(result AppendResult) { done(result.Err) },
		})
	})
}

// newScenarioWithSegments returns a group that compacts only on request.
func newScenarioWithSegments(t *testing.T, prepare ...func(*scenario)) *scenario {
	s := newScenario(t)
	s.leader.executeCommand(t, controller.Command{AlterTopic: &controller.AlterTopic{
		Name: "topic", SetConfig: map[string]string{"compaction.retain.bytes": "100000000", "delete.retention.ms": "1"},
	}})
	for _, step := range prepare {
		step(s)
	}
	s.appendEveryNthKey(1, "first")
	for _, m := range s.members {
		s.moveToSegments(m)
	}
	return s
}

func (s *scenario) compactAndPurge() {
	s.awaitCall(func(done func(error)) { s.findLeader().node.CompactGroup(testGroup, 0, done) })
	s.runFor(20 * time.Second)
}

// requireRepair waits until m is ready and has no quarantine, and requires that it holds the leader's records.
func (s *scenario) requireRepair(m *testMember) (fetchedShare float64) {
	s.t.Helper()
	s.runFor(2 * time.Second)
	s.waitUntil("the node is repaired", func() bool {
		return m.node.status.BuildReport(nil).IsReady &&
			countFileBytes(m.fs, "/data-") == countFileBytes(m.fs, m.node.directory.GetCurrentDirectory())
	})
	expected := readValues(s.t, s.findLeader().node, Linearizable, s.awaitCall)
	require.True(s.t, slices.Equal(expected, readValues(s.t, m.node, Local, s.awaitCall)), "the replicas differ")
	return float64(m.node.catchUp.GetStatus().ReceivedBytes) / float64(m.getGroup().GetCoverage().StoredBytes)
}

func (m *testMember) listSegmentFiles() (paths []string) {
	for _, file := range m.fs.ListFiles() {
		if strings.Contains(file.Path, fmt.Sprintf("/groups/%d-", testGroup)) && strings.HasSuffix(file.Path, ".seg") {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

func TestRepairFetchesOnlyWhatIsMissing(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for name, damage := range map[string]func(*scenario){
		"damaged WAL": func(s *scenario) {
			s.appendKeys("damaged", "later", "last")
			s.runFor(50 * time.Millisecond)
			s.cutPower(s.third)
			damageWAL(s.t, s.third.fs, "damaged")
			s.start(s.third)
		},
		"restored directory": func(s *scenario) {
			backup := s.third.fs.CopyFiles()
			s.appendKeys("after", "the", "backup")
			s.runFor(time.Second)
			s.third.fs = backup
			s.cutPower(s.third)
			s.start(s.third)
		},
		"damaged segment": func(s *scenario) {
			require.NoError(s.t, s.third.fs.FlipBit(s.third.listSegmentFiles()[3], 8*9000))
			s.quarantine(s.third)
		},
		"compacted before": func(s *scenario) {
			s.appendEveryNthKey(5, "second")
			s.compactAndPurge()
			s.quarantine(s.third)
		},
		"compacted meanwhile": func(s *scenario) {
			s.appendEveryNthKey(5, "second")
			s.moveToSegments(s.third)
			s.quarantine(s.third)
			s.cutPower(s.third)
			s.compactAndPurge()
			s.start(s.third)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithSegments(t)
			damage(s)
			// Half of the records would fit a second time.
			s.third.fs.SetCapacity(countFileBytes(s.third.fs, "/") + countFileBytes(s.third.fs, "/groups/")/2)
			require.Less(t, s.requireRepair(s.third), 0.05)
			require.Greater(t, s.third.node.process.Counters.ReusedBytes, int64(reusedKeyCount*3900))
		})
	}
}

func TestRepairResolvesReferencesToTheQuarantinedWAL(t *testing.T) {
	t.Parallel()
	s := newScenarioWithSegments(t, func(s *scenario) { forceDeferral(s.third.node) })
	require.Greater(t, s.third.getGroup().GetCoverage().References.RawBytes, int64(reusedKeyCount*2000))
	s.quarantine(s.third)
	require.Less(t, s.requireRepair(s.third), 0.05)
}

func TestRepairBringsNoDeletedKeyBack(t *testing.T) {
	t.Parallel()
	s := newScenarioWithSegments(t)
	backup := s.third.fs.CopyFiles()
	s.appendRecord(batch.Record{Key: []byte("77")})
	s.compactAndPurge()
	require.Equal(t, s.leader.getGroup().GetState().NextOffset, s.leader.getGroup().GetCoverage().PurgedThrough)
	s.third.fs = backup
	s.cutPower(s.third)
	require.True(t, isTextStored(t, s.third.fs, "first77"))
	s.start(s.third)
	require.Less(t, s.requireRepair(s.third), 0.05)
	require.False(t, isTextStored(t, s.third.fs, "first77"))
}

// The quarantined replica has other values, under the same keys and offsets, than the recovered group.
func TestRepairAfterARecoveryReusesOnlyTheSharedHistory(t *testing.T) {
	t.Parallel()
	for _, isCompacted := range []bool{false, true} {
		s := newScenarioWithSegments(t)
		appendBranch := func(prefix string) {
			s.appendEveryNthKey(4, prefix)
			s.appendEveryNthKey(8, prefix)
			if isCompacted {
				s.compactAndPurge()
			}
		}
		s.cutPower(s.third)
		appendBranch("lost branch")
		s.moveToSegments(s.second)
		s.cutPower(s.leader)
		s.quarantine(s.second)
		s.cutPower(s.second)
		s.start(s.third)
		s.runFor(3 * time.Second)
		s.recoverGroups(s.third, ids.MetadataGroup, testGroup)
		appendBranch("kept branch")
		s.leader.fs = memfs.New(2)
		s.start(s.leader, s.second)
		require.Less(t, s.requireRepair(s.second), 0.4)
		require.True(t, isTextStored(t, s.second.fs, "lost branch"))
		removeFiles(t, s.second.fs, "/displaced")
		require.False(t, isTextStored(t, s.second.fs, "lost branch"))
	}
}

func TestQuarantineStaysWholeUntilAMajorityHoldsTheGroup(t *testing.T) {
	t.Parallel()
	s := newScenarioWithSegments(t)
	quarantinedFiles := s.third.listSegmentFiles()
	for _, m := range []*testMember{s.leader, s.second} {
		s.cutPower(m)
		for _, path := range m.listSegmentFiles()[8:] {
			require.NoError(t, m.fs.Remove(path))
		}
	}
	s.quarantine(s.third)
	s.start(s.leader, s.second)
	s.runFor(30 * time.Second)
	require.Positive(t, s.third.node.process.Counters.ReusedBytes)
	require.Subset(t, s.third.listSegmentFiles(), quarantinedFiles)

	leader, donor := s.findLeader(), getCopyReport(s.third.node, s.awaitCall)
	request := RecoveryRequest{
		Group: testGroup, KeepsMembership: true, LostRanges: []segment.Range{{End: math.MaxInt64}},
		Fills: []Fill{{Node: s.third.id, StoreID: donor.StoreID, Offsets: leader.getGroup().GetGaps()[0]}},
	}
	s.awaitCall(func(done func(error)) { leader.node.RecoverGroup(request, done) })
	s.requireRepair(s.third)
	valueCount := len(readValues(t, s.third.node, Local, s.awaitCall))
	require.Equal(t, reusedKeyCount, valueCount)
}

func TestRepairSurvivesCrashesAtAnyStep(t *testing.T) {
	t.Parallel()
	s := newScenarioWithSegments(t)
	s.appendEveryNthKey(40, "second") // some files will be moved, and the others filtered
	s.moveToSegments(s.third)
	m := s.third
	s.quarantine(m)
	s.cutPower(m)
	s.compactAndPurge()
	var fetchedBytes int64
	crashCount := 0
	for s.start(m); m.getGroup() == nil || !m.getGroup().IsVoter(); s.runFor(time.Millisecond) {
		if m.node.process.Counters.ReusedBytes == 0 {
			continue
		}
		crashCount++
		m.fs.FailPowerAt(2 * crashCount)
		s.waitUntil("the disk fails", m.fs.IsPowerLost)
		fetchedBytes += m.node.catchUp.GetStatus().ReceivedBytes
		if m.loop.Kill(); crashCount%3 == 0 {
			m.fs.RestartProcess()
		} else {
			s.cutPower(m)
		}
		s.start(m)
	}
	s.requireRepair(m)
	require.Greater(t, crashCount, 5)
	require.Less(t, fetchedBytes+m.node.catchUp.GetStatus().ReceivedBytes, int64(reusedKeyCount*200))
}
