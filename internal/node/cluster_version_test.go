package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
)

// newScenarioOfLastRelease returns a cluster whose nodes all act as the last release.
func newScenarioOfLastRelease(t *testing.T) *scenario {
	c := newTestCluster()
	for _, m := range c.members {
		m.maxClusterVersion = version.Cluster4
	}
	return newScenarioOn(t, c)
}

func (s *scenario) restartWithVersion(maxVersion version.Cluster, members ...*testMember) {
	for _, m := range members {
		s.cutPower(m)
		m.maxClusterVersion = maxVersion
		s.start(m)
		s.runFor(3 * time.Second)
	}
}

func (s *scenario) finalizeUpgrade(m *testMember) error {
	command := controller.Command{FinalizeUpgrade: new(version.NewestCluster)}
	return s.awaitError(s.t, func(done func(error)) { m.node.Execute(command, time.Minute, done) })
}

func TestFinalizationNeedsEveryMemberAndEndsRollbacks(t *testing.T) {
	t.Parallel()
	s := newScenarioOfLastRelease(t)
	s.restartWithVersion(version.NewestCluster, s.leader, s.second)
	require.ErrorContains(t, s.finalizeUpgrade(s.leader), "supports cluster version 4, not 6")

	s.restartWithVersion(version.NewestCluster, s.third)
	s.appendKeys("a")
	s.restartWithVersion(version.Cluster4, s.third)
	s.requireConvergence("a")
	s.restartWithVersion(version.NewestCluster, s.third)
	s.cutPower(s.third)
	s.runFor(3 * time.Second)
	require.ErrorContains(t, s.finalizeUpgrade(s.leader), "is down")
	require.Equal(t, version.Cluster4, s.leader.node.GetClusterVersion())

	s.start(s.third)
	s.requireConvergence("a")
	require.NoError(t, s.finalizeUpgrade(s.leader))
	s.appendKeys("b")
	s.requireConvergence("a", "b")
	for _, m := range s.members {
		require.Equal(t, version.NewestCluster, m.node.GetClusterVersion())
		s.cutPower(m)
		m.maxClusterVersion = version.Cluster4
		require.ErrorIs(t, m.open(), vfs.ErrNewerFormat)
	}
}

func TestNodeWithAnOldCatalogTakesTheVersionFromAPeer(t *testing.T) {
	t.Parallel()
	s := newScenarioOfLastRelease(t)
	s.restartWithVersion(version.NewestCluster, s.members...)
	leader, isolated, _ := s.getMetadataRoles()
	s.isBlocked = func(a, b *testMember) bool { return a == leader && b == isolated }
	require.NoError(t, s.finalizeUpgrade(leader))
	s.runFor(300 * time.Millisecond)
	require.Equal(t, version.Cluster4, isolated.node.GetCatalog().ClusterVersion)
	require.Equal(t, version.NewestCluster, isolated.node.GetClusterVersion())
}

func TestConfiguredClusterIDPreventsASecondCluster(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	cluster := s.leader.node.GetCluster()
	s.cutPower(s.members...)
	s.leader.expectedCluster = cluster + 2
	require.ErrorContains(t, s.leader.open(), "not to cluster-id")

	for _, m := range s.members {
		m.fs, m.expectedCluster = memfs.New(1), cluster
	}
	s.start(s.members...)
	err := s.awaitError(t, func(done func(error)) { s.leader.node.InitCluster(time.Minute, done) })
	require.ErrorContains(t, err, "founds no cluster")
	for _, m := range s.members {
		require.Equal(t, ids.Cluster(0), m.node.GetCluster())
	}
}

// The handshake accepts a node of release 0.4.0 without a cluster, which may then join one at any version.
func TestEmptyNodeNeitherJoinsNorRaisesAnOlderCluster(t *testing.T) {
	t.Parallel()
	s := newScenarioAtVersion(t, version.Cluster3)
	s.cutPower(s.third)
	s.third.fs, s.third.maxClusterVersion = memfs.New(2), version.NewestCluster
	s.start(s.third)
	s.runFor(3 * time.Second)
	require.Zero(t, s.third.node.GetCluster())
	require.Equal(t, version.Cluster2, s.third.node.GetClusterVersion(), "its frames carry this version")

	s.restartWithVersion(version.Cluster3, s.third)
	s.appendKeys("a")
	s.requireConvergence("a")
}
