package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/leaders"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
)

func newScenarioAtVersion(t *testing.T, clusterVersion version.Cluster) *scenario {
	c := newTestCluster()
	for _, m := range c.members {
		m.maxClusterVersion = clusterVersion
	}
	return newScenarioOn(t, c)
}

// runAtEachVersion runs test in a cluster of each version that this build supports.
func runAtEachVersion(t *testing.T, test func(*testing.T, *scenario)) {
	for clusterVersion := version.Cluster2; clusterVersion <= version.NewestCluster; clusterVersion++ {
		t.Run(fmt.Sprint("version ", clusterVersion), func(t *testing.T) { test(t, newScenarioAtVersion(t, clusterVersion)) })
	}
}

// unconfirmedMetadata is the metadata service of a node that reaches no metadata leader.
type unconfirmedMetadata struct {
	leaders.Metadata
	version replica.Version
}

func (m unconfirmedMetadata) GetCatalogVersion() replica.Version { return m.version }

func (unconfirmedMetadata) ConfirmCatalogInBackground(done func(isConfirmed, isBehind bool)) {
	done(false, false)
}

func (s *scenario) setReplicaCount(replicaCount int) {
	command := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", ReplicaCount: replicaCount}}
	s.awaitCall(func(done func(error)) { s.leader.node.Execute(command, time.Minute, done) })
	s.waitUntil("the membership has changed", func() bool {
		leader := s.findLeader()
		if leader == nil {
			return false
		}
		membership := leader.getGroup().GetCommittedMembership()
		return len(membership.Members) == replicaCount && !membership.IsJoint() && membership.Members[replicaCount-1].IsVoter
	})
	s.runFor(5 * time.Second)
}

func TestLeaderWithAnOldCatalogKeepsACompletedMembershipChange(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		s.setReplicaCount(1)
		leader := s.findLeader()
		oldPlacement, oldVersion := leader.getGroup().Placement, leader.node.metadata.GetCatalogVersion()
		s.setReplicaCount(3)
		leader = s.findLeader()
		expected, stale := leader.getGroup().GetMembership(), s.members[leader.id%3]

		stale.getGroup().Placement = oldPlacement
		stale.node.leaders.Metadata = unconfirmedMetadata{stale.node.leaders.Metadata, oldVersion}
		s.awaitCall(func(done func(error)) { leader.node.TransferLeader(testGroup, stale.id, true, done) })
		s.runFor(5 * time.Second)
		require.Equal(t, expected, s.findLeader().getGroup().GetMembership())
		require.Same(t, oldPlacement, s.findLeader().getGroup().Placement)

		// A new disk moves no replica to another node, so its repair needs no confirmation.
		s.cutPower(leader)
		leader.fs = memfs.New(1)
		s.start(leader)
		s.requireConvergence()
		require.Same(t, stale, s.findLeader())
	})
}

func TestSettingsInTheLogSurviveARecoveryOfAnOlderCatalog(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	alterTopic := func(groupCount int, config map[string]string) {
		command := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", GroupCount: groupCount, SetConfig: config}}
		s.awaitCall(func(done func(error)) { s.leader.node.Execute(command, time.Minute, done) })
		s.runFor(2 * time.Second)
	}
	requireRetention := func(expectedMillis int64) {
		t.Helper()
		for _, m := range s.members {
			require.Equal(t, expectedMillis, m.getGroup().Config.RetentionMillis, "node %d", m.id)
			require.EqualValues(t, -1, m.getGroup().Config.RetentionBytes, "the catalog shows no limit")
		}
	}
	alterTopic(0, map[string]string{"retention.ms": "1000"})
	s.cutPower(s.third)
	alterTopic(0, map[string]string{"retention.ms": "-1", "retention.bytes": "1000"})
	s.cutPower(s.leader, s.second)
	s.start(s.third)
	s.runFor(5 * time.Second)
	s.recoverGroups(s.third, ids.MetadataGroup)
	s.start(s.leader, s.second)
	s.requireConvergence()
	require.EqualValues(t, 1000, s.leader.node.GetCatalog().Topics["topic"].Config.RetentionMillis)
	requireRetention(-1)

	alterTopic(2, nil)
	alterTopic(0, map[string]string{"max.message.bytes": "1000"})
	s.setClusterSetting("producer.expiry", "100h")
	requireRetention(-1)

	alterTopic(0, map[string]string{"retention.ms": "1000"})
	requireRetention(1000)
}

func TestPlacementOfARecoveredCatalogReplacesOneAtAHigherOffset(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.setReplicaCount(1)
	leader := s.findLeader()
	g := leader.getGroup()
	g.ProposePlacement(replica.Placement{Version: replica.Version{Number: 1 << 40}, Voters: g.Placement.Voters})
	others := []*testMember{s.members[leader.id%3], s.members[(leader.id+1)%3]}
	s.cutPower(others...)
	s.runFor(5 * time.Second)
	s.recoverGroups(leader, ids.MetadataGroup)
	s.start(others...)
	s.runFor(10 * time.Second)
	s.setReplicaCount(3)
	s.cutPower(s.members...)
	s.start(s.members...)
	s.requireConvergence()
	for _, m := range s.members {
		require.Len(t, m.getGroup().GetState().Placement.Voters, 3)
	}
}
