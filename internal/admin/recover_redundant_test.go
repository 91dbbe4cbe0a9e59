package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
)

// Node 2 missed the recovery that reused the offsets from 80. If compaction or retention has emptied those in the source,
// an export takes the records of node 2 for removed ones.
func TestReplicaThatMissedARecoveryIsNotRedundant(t *testing.T) {
	t.Parallel()
	_, request, err := planRecovery(threeVoterGroup, map[ids.Node]*node.GroupCopies{
		1: newAnswer(newCopyReport(raft.GetRecoveredTerm(1), 90)), 2: newAnswer(newCopyReport(1, 85)), 3: newAnswer(newCopyReport(raft.GetRecoveredTerm(1), 85)),
	}, noChoices)
	require.NoError(t, err)
	require.Len(t, request.RedundantCopies, 1)
	require.EqualValues(t, 3, request.RedundantCopies[0].Node)
}
