package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs"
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

	require.Same(t, m, s.findLeader())
	require.True(t, m.getGroup().GetProducerStore().HasGaps())
	var snapshot *Snapshot
	s.awaitCall(func(done func(error)) {
		m.node.GetSnapshots().TakeSnapshot(testGroup, replica.History{}, func(result *Snapshot, err error) { snapshot = result; done(err) })
	})
	require.ElementsMatch(t, s.second.getGroup().GetProducerStore().ListRunFiles(), snapshot.ProducerFiles)
	for _, listed := range snapshot.ProducerFiles {
		var content []byte
		for int64(len(content)) < listed.SizeBytes {
			s.awaitCall(func(done func(error)) {
				m.node.GetSnapshots().ReadProducerFile(testGroup, listed.Name, int64(len(content)), func(part []byte, err error) {
					content = append(content, part...)
					done(err)
				})
			})
		}
		file, err := s.second.fs.Open(s.second.node.stores.GetStoreDirectory(s.second.getGroup())+"/"+listed.Name, vfs.Existing)
		require.NoError(t, err)
		expected := vfs.NewBuffer(len(content))
		_, err = file.ReadAt(expected, 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.Equal(t, expected, content)
	}
}
