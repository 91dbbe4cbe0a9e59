package node

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

// runRecovery sends request to m, with the known term that a plan takes from m. It fences as the command does.
func (s *scenario) runRecovery(m *testMember, request RecoveryRequest) error {
	s.t.Helper()
	s.awaitCall(func(done func(error)) {
		m.node.GetGroupCopies(request.Group, func(copies *GroupCopies) {
			request.KnownTerm = max(request.KnownTerm, copies.KnownTerm)
			done(nil)
		})
	})
	return s.awaitError(s.t, func(done func(error)) { m.node.RecoverGroup(request, done) })
}

// recoverAndFence recovers groups from the current replicas of m. The stopped nodes are absent.
func (s *scenario) recoverAndFence(m *testMember, groups ...ids.Group) {
	s.t.Helper()
	for _, id := range groups {
		require.NoError(s.t, s.runRecovery(m, RecoveryRequest{Group: id}))
	}
}

// recoverGroups calls recoverGroup for the current replicas of m.
func (s *scenario) recoverGroups(m *testMember, groups ...ids.Group) {
	s.t.Helper()
	for _, id := range groups {
		s.recoverGroup(m, RecoveryRequest{Group: id})
	}
}

// recoverGroup is for tests of what a recovery does to the replicas of nodes that are not fenced. In a larger cluster
// those are the nodes of a data group, while the metadata group keeps its majority. Here, it recovers the metadata
// group first if that has none, and the stopped nodes count as participants that failed once they had the lineage.
func (s *scenario) recoverGroup(m *testMember, request RecoveryRequest) {
	s.t.Helper()
	if s.upgradeForRecovery(); request.Group != ids.MetadataGroup {
		s.ensureMetadataMajority(m)
	}
	require.NoError(s.t, s.runRecovery(m, request))
	if request.Group != ids.MetadataGroup {
		return
	}
	for _, stopped := range s.members {
		if stopped.node == nil {
			s.storeLineage(stopped, m.getLineage())
		}
	}
}

// storeLineage changes the identity of a stopped node, if it has one.
func (s *scenario) storeLineage(m *testMember, lineage datadir.Lineage) {
	content, err := vfs.ReadSmallFile(m.fs, "/"+datadir.IdentityFileName)
	if err != nil {
		return
	}
	var identity datadir.Identity
	require.NoError(s.t, json.Unmarshal(content, &identity))
	identity.Format, identity.Lineage = version.NewestCluster, lineage
	for _, directory := range []string{"", fmt.Sprintf("/data-%016x", uint64(identity.Incarnation))} {
		require.NoError(s.t, vfs.WriteSmallFile(m.fs, directory+"/"+datadir.IdentityFileName, rpc.EncodeJSON(identity)))
	}
}

func (s *scenario) ensureMetadataMajority(m *testMember) {
	s.t.Helper()
	isRunning := func(voter raft.Member) bool {
		return slices.ContainsFunc(s.members, func(other *testMember) bool {
			return other.id == voter.Node && other.node != nil && other.node.directory.GetIncarnation() == voter.Incarnation
		})
	}
	hasMajority := slices.ContainsFunc(s.members, func(other *testMember) bool {
		if other.node == nil {
			return false
		}
		g := other.node.groups.FindGroup(ids.MetadataGroup)
		return g != nil && g.GetMembership().HasQuorum(isRunning)
	})
	if !hasMajority {
		s.runFor(2 * time.Second) // until the lost nodes count as down
		s.recoverGroup(m, RecoveryRequest{Group: ids.MetadataGroup, FromQuarantine: m.node.groups.FindGroup(ids.MetadataGroup) == nil})
	}
}

// upgradeForRecovery gives every node the newest build, without a finalization.
func (s *scenario) upgradeForRecovery() {
	for _, m := range s.members {
		if m.maxClusterVersion != 0 && m.maxClusterVersion < version.NewestCluster && m.node != nil {
			s.restartWithVersion(version.NewestCluster, m)
		}
		m.maxClusterVersion = 0
	}
}
