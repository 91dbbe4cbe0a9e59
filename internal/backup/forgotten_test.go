package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

func TestCreateReportsOmittedForgottenGroups(t *testing.T) {
	f := startFakeNode(t)
	f.forgotten.Groups = []api.ForgottenGroup{{ID: 7}}
	require.ErrorContains(t, f.createBackup(), "forgot (1, the first with ID 7)")
	written, err := verifyBackup(t.Context(), f.path)
	require.NoError(t, err)
	require.Len(t, written.Groups, 1)

	f.forgotten.Groups, f.catalog.Topics = nil, append(f.catalog.Topics, newTopic("adopted", 7))
	require.NoError(t, f.createBackup())
}

func TestCreateReportsAGroupAdoptedDuringTheCopy(t *testing.T) {
	f := startFakeNode(t)
	f.forgotten.Groups = []api.ForgottenGroup{{ID: 7}}
	f.runAtOffset(10, func() error {
		f.forgotten.Groups, f.catalog.Topics = nil, append(f.catalog.Topics, newTopic("adopted", 7))
		return nil
	})
	require.ErrorContains(t, f.createBackup(), "the first with ID 7")
}

func TestCreateReportsUnreachableNodesOnlyAfterAMetadataRecovery(t *testing.T) {
	f := startFakeNode(t)
	f.otherNodes = []api.Node{{Node: controller.Node{ID: 2}}, {Node: controller.Node{ID: 3, State: controller.NodeDecommissioned}}}
	require.NoError(t, f.createBackup())

	f.group.Term = raft.GetFirstTerm(1)
	require.ErrorContains(t, f.createBackup(), "the unreachable nodes [2] may hold")

	f.otherNodes[0].IsAlive = true
	require.NoError(t, f.createBackup())
}

func TestCreateReportsUnregisteredPeersOnlyAfterAMetadataRecovery(t *testing.T) {
	f := startFakeNode(t)
	f.otherNodes, f.unreachablePeers = []api.Node{{Node: controller.Node{ID: 3, State: controller.NodeDecommissioned}}}, []ids.Node{3, 4}
	require.NoError(t, f.createBackup())

	f.group.Term = raft.GetFirstTerm(1)
	require.ErrorContains(t, f.createBackup(), "the unreachable nodes [4] may hold")
}
