package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/replica"
)

func TestFullLeaderWithoutItsProducerFilesServesABackup(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	s := newScenarioWithMemory(t, 16<<20)
	s.appendFromProducers(10000, 0)
	for _, m := range s.members {
		s.moveToSegments(m)
	}
	m := s.findLeader()
	directory, files := m.node.stores.GetStoreDirectory(m.getGroup()), m.getGroup().GetProducerStore().ListRunFiles()
	require.NotEmpty(t, files)
	// Only m can win the next election: it has a longer log than the one other node that returns.
	s.cutPower(s.second)
	s.appendKeys("a")
	s.runFor(time.Second)
	s.fillToReserve(m)
	s.cutPower(s.third)
	s.cutPower(m)
	for _, file := range files {
		require.NoError(t, m.fs.Remove(directory+"/"+file.Name))
	}
	freeBytes, totalBytes, err := m.fs.GetSpace("/")
	require.NoError(t, err)
	m.fs.SetCapacity((totalBytes - freeBytes) * 102 / 100) // the reserve is 5%
	s.start(s.second)
	s.fillToReserve(s.second)
	s.start(m)
	s.runFor(2 * time.Minute)

	s.awaitCall(func(done func(error)) {
		s.findLeader().node.GetSnapshots().TakeSnapshot(testGroup, replica.History{}, func(_ *Snapshot, snapshotErr error) {
			err = snapshotErr
			done(nil)
		})
	})
	expectedtest.RequireFailure(t, err, "still loading its files")
}
