package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/vfs/memfs"
)

func TestMetadataLearnerIsReadyOnlyInStep(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	cluster := s.leader.cluster
	learner := &testMember{cluster: cluster, id: 4, fs: memfs.New(1)}
	cluster.members = append(cluster.members, learner)
	s.start(learner)
	s.waitUntil("node 4 is ready", func() bool { return learner.node.status.BuildReport(nil).IsReady })
	g := learner.node.groups.FindGroup(ids.MetadataGroup)
	require.False(t, g.IsVoter())
	*accessField[raft.Status](g, "Replica.consensus.status") = raft.Status{}
	require.Contains(t, learner.node.status.BuildReport(nil).NotReadyReason, "metadata group is not in step")
}
