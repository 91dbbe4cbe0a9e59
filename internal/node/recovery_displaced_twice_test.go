package node

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/recovery"
	"pacelog/internal/storage/vfs/memfs"
)

func TestStoreThatIsDisplacedTwiceKeepsTheRecordsOfBothTimes(t *testing.T) {
	t.Parallel()
	for name, isQuarantined := range map[string]bool{"current": false, "quarantined": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.cutPower(s.third)
			s.appendKeys("first")
			s.moveToSegments(s.second)
			directory, storeID := s.second.getDisplacedPath(), s.second.getGroup().StoreID
			s.cutPower(s.leader)
			s.leader.fs = memfs.New(2)
			s.quarantine(s.second)
			s.runFor(time.Second)
			s.cutPower(s.second)
			s.start(s.third)
			s.runFor(time.Second)
			s.recoverGroups(s.third, ids.MetadataGroup, testGroup)
			s.start(s.leader, s.second)
			s.waitUntil("the copy is displaced", func() bool { return slices.Contains(s.second.node.ListDisplacedReplicas(), directory) })

			s.cutPower(s.leader, s.third)
			s.runFor(5 * time.Second)
			request := RecoveryRequest{Group: testGroup, FromQuarantine: true, StoreID: storeID, KnownTerm: s.second.getGroup().GetTerm()}
			s.recoverGroup(s.second, request)
			s.runFor(3 * time.Second)
			s.appendKeys("second")
			s.moveToSegments(s.second)
			request = RecoveryRequest{Group: testGroup, KnownTerm: s.second.getGroup().GetTerm()}
			if isQuarantined {
				s.quarantine(s.second)
				s.runFor(time.Second)
			}
			s.cutPower(s.second)

			s.start(s.third)
			s.runFor(5 * time.Second)
			s.recoverGroup(s.third, request)
			s.start(s.leader, s.second)
			s.runFor(time.Minute)
			s.waitForEmptyQuarantine(s.second)
			require.Subset(t, readDisplacedKeys(t, s.second, directory), []string{"first", "second"})
			require.Contains(t, s.second.node.ListDisplacedReplicas(), directory+".1")
			require.Equal(t, []string{"first"}, readDisplacedKeys(t, s.second, directory+".1"))
		})
	}
}

func TestDisplacedStoreReplacesAnEmptySegmentsDirectory(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.third)
	s.appendKeys("stored")
	s.moveToSegments(s.second)
	directory := s.second.getDisplacedPath()
	for _, created := range []string{"/displaced", directory, directory + "/" + datadir.DisplacedSegmentsName} {
		require.NoError(t, s.second.fs.MakeDirectory(created))
		require.NoError(t, s.second.fs.SyncDirectory(path.Dir(created)))
	}
	s.cutPower(s.leader, s.second)
	s.leader.fs = memfs.New(2)
	s.start(s.third)
	s.runFor(time.Second)
	s.recoverGroups(s.third, ids.MetadataGroup, testGroup)
	s.start(s.leader, s.second)
	s.requireConvergence()
	s.runFor(3 * recovery.QuarantineInterval)
	require.Contains(t, readDisplacedKeys(t, s.second, directory), "stored")
}
