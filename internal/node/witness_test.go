package node

import (
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/rollback"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// overwriteAndDelete is `rsync --inplace --delete`: the WAL's files keep their IDs, and the newer marker is gone.
func overwriteAndDelete(t *testing.T, target, source *memfs.FS) {
	target.OverwriteFiles(source)
	for _, info := range target.ListFiles() {
		if _, err := source.GetFileID(info.Path); err != nil {
			require.NoError(t, target.Remove(info.Path))
			require.NoError(t, target.SyncDirectory(path.Dir(info.Path)))
		}
	}
}

func TestRestoredFilesDoNotVoteWithoutTheirWitness(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(t *testing.T, m *testMember, backup *memfs.FS){
		"new files":              func(_ *testing.T, m *testMember, backup *memfs.FS) { m.fs = backup },
		"in place":               func(_ *testing.T, m *testMember, backup *memfs.FS) { m.fs.OverwriteFiles(backup) },
		"in place with deletion": func(t *testing.T, m *testMember, backup *memfs.FS) { overwriteAndDelete(t, m.fs, backup) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			incarnation := s.second.node.directory.GetIncarnation()
			s.cutPower(s.third)
			backup := s.second.fs.CopyFiles()
			backup.PowerCycle()
			s.appendKeys("acknowledged")
			s.runFor(2 * rollback.MarkerInterval)
			require.NoError(t, s.second.fs.SyncDirectory(s.second.node.directory.GetIncarnationDirectory(incarnation))) // as the journal does
			s.cutPower(s.leader, s.second)

			restore(t, s.second, backup)
			s.start(s.second, s.third)
			s.requireNoLeaderFor(10 * time.Second)
			// A marker that is ahead of the WAL needs no peer to prove the loss.
			require.Equal(t, name == "in place", s.second.node.directory.GetIncarnation() != incarnation)
			s.cutPower(s.second)
			s.start(s.second)
			s.requireNoLeaderFor(10 * time.Second)
			s.start(s.leader)
			s.requireConvergence("acknowledged")
			require.NotEqual(t, incarnation, s.second.node.directory.GetIncarnation())
		})
	}
}

func TestWipedWitnessDoesNotConfirmACopy(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.third)
	backup := s.second.fs.CopyFiles()
	s.appendKeys("acknowledged")
	s.cutPower(s.leader, s.second)
	s.second.fs, s.leader.fs = backup, memfs.New(2)
	s.start(s.members...)
	s.requireNoLeaderFor(10 * time.Second)
	require.Contains(t, s.second.node.status.BuildReport(nil).Problems[0], "the data directory is a copy")
}

func TestMovedDirectoriesOpenWhole(t *testing.T) {
	t.Parallel()
	for _, movedCount := range []int{1, 3} {
		s := newScenario(t)
		s.appendKeys("first")
		var incarnations []ids.Incarnation
		for _, m := range s.members[:movedCount] {
			incarnations = append(incarnations, m.node.directory.GetIncarnation())
			// A first pass of rsync while the node runs leaves an older marker in the destination.
			destination := m.fs.CopyFiles()
			s.runFor(2 * time.Second)
			s.cutPower(m)
			destination.OverwriteFiles(m.fs)
			m.fs = destination
		}
		s.start(s.members[:movedCount]...)
		s.requireConvergence("first")
		for index, incarnation := range incarnations {
			require.Equal(t, incarnation, s.members[index].node.directory.GetIncarnation())
		}

		// A majority is enough from now on.
		s.cutPower(s.members...)
		s.start(s.members[:2]...)
		s.appendKeys("second")
	}
}

func TestWitnessSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	for name, finishAppends := range map[string]func(*scenario){
		"in the next write": func(s *scenario) { s.appendKeys("next") },
		"without one":       func(s *scenario) { s.runFor(2 * walwriter.LazySaveDelay) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			incarnation := s.second.node.directory.GetIncarnation()
			s.cutPower(s.third)
			s.runFor(3 * time.Second)
			snapshot := s.second.fs.Clone()
			s.appendKeys("acknowledged")
			finishAppends(s)
			s.cutPower(s.leader, s.second)
			s.second.fs = snapshot
			s.start(s.members...)
			s.runFor(time.Second)
			require.NotEqual(t, incarnation, s.second.node.directory.GetIncarnation())
		})
	}
}

// Each twin reaches one other node. Together with it, each would be a majority.
func TestTwinsDoNotBothVote(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		copyDisk         func(*memfs.FS) *memfs.FS
		arePeersIsolated bool
	}{
		"file-level copy": {(*memfs.FS).CopyFiles, true},
		"block snapshot":  {(*memfs.FS).Clone, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.cutPower(s.second)
			twin := &testMember{cluster: s.testCluster, id: s.second.id, fs: test.copyDisk(s.second.fs)}
			s.members = append(s.members, twin)
			s.isBlocked = func(a, b *testMember) bool {
				return a == s.second && b == s.third || a == twin && b == s.leader || test.arePeersIsolated && a == s.leader && b == s.third
			}
			s.start(s.second, twin)
			original, copied := s.second.getGroup(), twin.getGroup()
			s.runFor(10 * time.Second)
			require.False(t, s.second.node.rollback.IsVerified(original) && twin.node.rollback.IsVerified(copied))
		})
	}
}

func TestBootIsConfirmedOnlyOnceItsWitnessIsDurable(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.second, s.third)
	s.leader.fs.SetFaultHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Write {
			return vfs.ErrDamaged
		}
		return nil
	})
	s.start(s.second)
	s.runFor(3 * time.Second)
	require.False(t, s.second.node.rollback.IsVerified(s.second.getGroup()))
	s.leader.fs.SetFaultHook(nil)
	s.waitUntil("the boot is confirmed", func() bool { return s.second.node.rollback.IsVerified(s.second.getGroup()) })
}

// The original reaches only a node that has never met the copy.
func TestBootOfACopyIsRelayed(t *testing.T) {
	t.Parallel()
	for _, isDownAtFirst := range []bool{false, true} {
		s := newScenario(t)
		if s.cutPower(s.second); isDownAtFirst {
			s.cutPower(s.third)
		}
		twin := &testMember{cluster: s.testCluster, id: s.second.id, fs: s.second.fs.CopyFiles()}
		s.members = append(s.members, twin)
		s.isBlocked = func(a, b *testMember) bool { return a == twin && b == s.third }
		s.start(twin)
		if s.runFor(time.Second); isDownAtFirst {
			s.start(s.third)
		}
		s.runFor(time.Second)
		s.cutPower(s.leader, s.third)
		s.start(s.third, s.second)
		original := s.second.getGroup()
		s.runFor(3 * time.Second)
		require.False(t, s.second.node.rollback.IsVerified(original))
	}
}

func TestReadyNodeIsNoCopyAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.second)
	s.second.fs = s.second.fs.CopyFiles()
	s.start(s.second)
	s.waitUntil("the node is ready", func() bool { return s.second.node.status.BuildReport(nil).IsReady })
	s.cutPower(s.second)
	s.start(s.second)
	require.False(t, *accessField[bool](&s.second.node.rollback, "marker.isCopy"))
}
