package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/storage/vfs/memfs"
)

var (
	volumeMount = Mount{Point: "/var/lib/pacelog", Root: "/"}
	rootMount   = Mount{Point: "/", Root: "/"}
)

// newScenarioWithVolume returns the volume of s.second, which is stopped. Its witnesses have restarted since.
func newScenarioWithVolume(t *testing.T) (*scenario, *memfs.FS) {
	s := newScenario(t)
	s.second.mount = volumeMount
	s.replaceVolume(s.second, s.second.fs)
	s.appendKeys("a")
	s.runFor(time.Second)
	s.cutPower(s.leader, s.second, s.third)
	s.start(s.leader)
	s.start(s.third)
	return s, s.second.fs
}

func TestNodeOnABareMountPointStaysOut(t *testing.T) {
	t.Parallel()
	s, volume := newScenarioWithVolume(t)
	incarnation := s.leader.node.rollback.GetKnownIncarnation(s.leader.node.peers.EnsurePeer(s.second.id))
	s.second.fs, s.second.mount = memfs.New(11), rootMount
	for range 3 {
		require.NoError(t, s.second.open())
		s.scheduler.RunFor(5 * time.Second)
		require.ErrorContains(t, s.second.node.err, "--abandon-volume")
		require.Zero(t, s.second.node.directory.GetCluster())
		s.cutPower(s.second)
	}

	// A deletion retires only disks that another has superseded.
	s.createTopicWithConfig("other", 1, nil)
	s.awaitCall(func(done func(error)) {
		s.leader.node.Execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "other"}}, time.Minute, done)
	})
	s.second.fs, s.second.mount = volume, volumeMount
	s.start(s.second)
	s.requireConvergence("a")
	require.Equal(t, incarnation, s.second.node.directory.GetIncarnation())
}

func TestOldDataUnderTheMountPointStaysOut(t *testing.T) {
	t.Parallel()
	for name, createLeftover := range map[string]func(s *scenario) *memfs.FS{
		"original of the volume's data": func(s *scenario) *memfs.FS { return s.second.fs.Clone() },
		"earlier start without the volume": func(s *scenario) *memfs.FS {
			volume := s.replaceVolume(s.second, memfs.New(11))
			s.requireConvergence()
			return s.replaceVolume(s.second, volume)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			leftover := createLeftover(s)
			s.second.mount = volumeMount
			s.replaceVolume(s.second, s.second.fs)
			s.appendKeys("a")
			s.requireConvergence("a")

			s.second.mount = rootMount
			volume := s.replaceVolume(s.second, leftover)
			s.scheduler.RunFor(5 * time.Second)
			require.ErrorContains(t, s.second.node.err, "--abandon-volume")

			// The current data may move there.
			s.replaceVolume(s.second, volume)
			s.requireConvergence("a")
		})
	}
}

func TestEmptyNodeRejoinsOnANewVolumeOrIfItAbandonsItsVolume(t *testing.T) {
	t.Parallel()
	for _, abandonsVolume := range []bool{false, true} {
		s, _ := newScenarioWithVolume(t)
		if s.second.abandonsVolume = abandonsVolume; abandonsVolume {
			s.second.mount = rootMount
		}
		s.second.fs = memfs.New(11)
		s.start(s.second)
		s.requireConvergence("a")

		s.second.abandonsVolume = false
		s.replaceVolume(s.second, memfs.New(12))
		s.requireConvergence("a")
	}
}
