package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/datadir"
)

// damageWALOnFullDisk stops m, and leaves it no free byte.
func (s *scenario) damageWALOnFullDisk(m *testMember) (capacityBytes int64) {
	s.runFor(50 * time.Millisecond)
	s.cutPower(m)
	damageWAL(s.t, m.fs, "damaged")
	m.fs.SetCapacity(1 << 30)
	freeBytes, totalBytes, err := m.fs.GetSpace("/")
	require.NoError(s.t, err)
	m.fs.SetCapacity(totalBytes - freeBytes)
	return totalBytes - freeBytes
}

func TestNodeWithADamagedWALStartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	for _, memoryBytes := range []int64{2 << 20, 64 << 20} {
		s := newScenarioWithMemory(t, memoryBytes)
		s.appendKeys("damaged", "later", "last")
		s.damageWALOnFullDisk(s.third)
		s.start(s.third)
		s.requireConvergence("damaged", "later", "last")
		s.runFor(time.Minute)
		directories, err := s.third.node.directory.ListIncarnationDirectories()
		require.NoError(t, err)
		require.Len(t, directories, 1, "the quarantine is deleted")
		require.False(t, s.third.node.disk.IsFull())
	}
}

func TestStartWithoutTheSpareFileCanBeRepeatedOnceThereIsSpace(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendKeys("damaged", "later", "last")
	require.NoError(t, s.third.fs.Remove("/spare-space"))
	require.NoError(t, s.third.fs.SyncDirectory("/"))
	capacityBytes := s.damageWALOnFullDisk(s.third)
	require.ErrorIs(t, s.third.open(), datadir.ErrNoSpaceForWAL)

	s.third.fs.SetCapacity(capacityBytes + 5*s.leader.node.process.Limits.WALGeometry.FileBytes)
	s.start(s.third)
	s.requireConvergence("damaged", "later", "last")
}
