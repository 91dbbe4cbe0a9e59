package node

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/recovery"
	"pacelog/internal/raft"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
)

func (m *testMember) getDisplacedPath() string {
	return "/displaced/" + datadir.FormatStoreName(testGroup, m.getGroup().StoreID)
}

func (s *scenario) waitForEmptyQuarantine(m *testMember) {
	s.waitUntil("the quarantine is empty", func() bool {
		directories, err := m.node.directory.ListQuarantined(m.node.directory.GetIdentity())
		return err == nil && len(directories) == 0
	})
}

func readDisplacedKeys(t *testing.T, m *testMember, directory string) (keys []string) {
	displaced, err := recovery.OpenDisplaced(m.fs, directory, 0)
	require.NoError(t, err)
	require.NoError(t, displaced.VisitBatches(func(stored batch.Batch) error {
		return stored.VisitKeys(func(record batch.KeyedRecord) { keys = append(keys, string(record.Key)) })
	}))
	return keys
}

func TestQuarantinedCopyOfAnAbandonedNodeIsKeptIfItHasOtherRecords(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for name, test := range map[string]struct {
		storedKeys, recentKeys []string
		unreadableDirectory    string // for the first minute after the return
	}{
		"segments and WAL":       {[]string{"stored"}, []string{"recent"}, ""},
		"unreadable WAL":         {[]string{"stored"}, []string{"recent"}, datadir.WALDirectoryName},
		"unreadable segments":    {[]string{"stored"}, []string{"recent"}, datadir.StoresName},
		"WAL":                    {nil, []string{"recent"}, ""},
		"segments without a WAL": {[]string{"stored"}, []string{}, ""},
		"redundant":              {},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.cutPower(s.third)
			if s.appendKeys(test.storedKeys...); test.storedKeys != nil {
				s.moveToSegments(s.second)
			}
			s.appendKeys(test.recentKeys...)
			directory := s.second.getDisplacedPath()
			unreadablePath := s.second.node.directory.GetCurrentDirectory() + "/" + test.unreadableDirectory
			s.cutPower(s.leader)
			s.leader.fs = memfs.New(2)
			s.quarantine(s.second)
			s.runFor(time.Second)
			s.cutPower(s.second)
			if name == "segments without a WAL" {
				removeFiles(t, s.second.fs, unreadablePath+datadir.WALDirectoryName)
			}
			s.start(s.third)
			s.runFor(time.Second)
			s.recoverGroups(s.third, ids.MetadataGroup, testGroup)
			faultEnd := s.scheduler.Now() + time.Minute
			s.second.fs.SetFaultHook(func(operation memfs.Operation, path string) error {
				if test.unreadableDirectory != "" && operation == memfs.Read && strings.HasPrefix(path, unreadablePath) && s.scheduler.Now() < faultEnd {
					return syscall.EIO
				}
				return nil
			})
			s.start(s.leader, s.second)
			s.requireConvergence()
			s.waitForEmptyQuarantine(s.second)
			s.cutPower(s.second)
			s.start(s.second)
			s.runFor(2 * recovery.QuarantineInterval)
			if test.recentKeys == nil {
				require.NotContains(t, s.second.node.ListDisplacedReplicas(), directory)
				return
			}
			require.Contains(t, s.second.node.ListDisplacedReplicas(), directory)
			require.Equal(t, slices.Concat(test.storedKeys, test.recentKeys), readDisplacedKeys(t, s.second, directory))
		})
	}
}

func TestAbandonedHolderOfALeadersGapKeepsItsReplica(t *testing.T) {
	t.Parallel()
	for name, isQuarantined := range map[string]bool{"current": false, "quarantined": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.cutPower(s.third)
			s.appendKeys("abandoned")
			s.moveToSegments(s.leader)
			store, directory := s.leader.node.stores.GetStoreDirectory(s.leader.getGroup()), s.second.getDisplacedPath()
			s.cutPower(s.leader)
			if isQuarantined {
				s.quarantine(s.second)
				s.runFor(time.Second)
			}
			s.cutPower(s.second)
			removeFiles(t, s.leader.fs, store)
			s.start(s.leader, s.third)
			s.runFor(10 * time.Second)
			request := RecoveryRequest{
				Group: testGroup, KeepsMembership: true, LostRanges: s.findLeader().getGroup().GetGaps(), AbandonedNodes: []ids.Node{s.second.id},
			}
			require.NotEmpty(t, request.LostRanges)
			s.awaitCall(func(done func(error)) { s.findLeader().node.RecoverGroup(request, done) })
			s.start(s.second)
			s.runFor(30 * time.Second)
			require.Contains(t, s.second.node.ListDisplacedReplicas(), directory)
			require.Contains(t, readDisplacedKeys(t, s.second, directory), "abandoned")
		})
	}
}

func TestOrdinaryElectionStartsNoGeneration(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	for _, m := range s.members {
		m.loop.Post(func() { m.getGroup().AbstainThrough(1<<16 - 1) })
	}
	s.runFor(5 * time.Second)
	s.appendKeys("a")
	require.Zero(t, s.findLeader().getGroup().GetState().LastRecovery)
	s.requireConvergence("a")

	s.cutPower(s.leader, s.third)
	s.runFor(5 * time.Second)
	s.recoverGroups(s.second, testGroup)
	s.runFor(5 * time.Second)
	require.EqualValues(t, 3, s.second.getGroup().GetState().LastRecovery.Generation, "the metadata group has generation 2")
}

func TestGenerationIsKnownAfterAllOtherNodesRestart(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []version.Cluster{version.Cluster2, version.Cluster3, version.Cluster4} {
		t.Run(fmt.Sprint("version ", clusterVersion), func(t *testing.T) { checkSecondEmptyRecovery(t, newScenarioAtVersion(t, clusterVersion)) })
	}
}

func checkSecondEmptyRecovery(t *testing.T, s *scenario) {
	s.setReplicaCount(1)
	lost := s.findLeader()
	recovered, other := s.members[lost.id%3], s.members[(lost.id+1)%3]
	s.cutPower(lost)
	lost.fs = memfs.New(2)
	s.runFor(5 * time.Second)
	getKnownTerm := func() (term uint64) {
		s.awaitCall(func(done func(error)) {
			other.node.GetGroupCopies(testGroup, func(copies *GroupCopies) { term = copies.KnownTerm; done(nil) })
		})
		return term
	}
	request := RecoveryRequest{Group: testGroup, StartsEmpty: true, KnownTerm: getKnownTerm()}
	s.recoverGroup(recovered, request)
	s.runFor(10 * time.Second)
	s.cutPower(recovered, other)
	s.start(lost, other)
	s.runFor(5 * time.Second)
	require.EqualValues(t, 1, raft.GetGeneration(getKnownTerm()))

	request.KnownTerm = getKnownTerm()
	s.recoverGroup(other, request)
	s.runFor(10 * time.Second)
	s.appendKeys("later")
	s.start(recovered)
	s.runFor(30 * time.Second)
	require.Equal(t, []string{"later"}, readValues(t, s.findLeader().node, Local, s.awaitCall))
}

func TestQuarantineAfterARecoveryDoesNotReplayItsWALForEachGroup(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.applyCatalogCommand(controller.Command{CreateTopic: &controller.CreateTopic{Name: "wide", GroupCount: 30, ReplicaCount: 3}})
	s.cutPower(s.leader, s.second)
	s.runFor(5 * time.Second)
	s.recoverGroups(s.third, s.third.node.GetCatalog().Topics["wide"].Groups...)
	s.start(s.leader, s.second)
	s.runFor(30 * time.Second)
	directory, openCounts := s.second.node.directory.GetCurrentDirectory(), map[string]int{}
	s.quarantine(s.second)
	s.second.fs.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Open && strings.HasPrefix(path, directory) && strings.HasSuffix(path, ".wal") {
			openCounts[path]++
		}
		return nil
	})
	s.waitForEmptyQuarantine(s.second)
	require.NotEmpty(t, openCounts)
	for path, openCount := range openCounts {
		require.LessOrEqual(t, openCount, 3, path)
	}
}
