package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
)

func TestProducerFilesOfAnotherHistoryAreNotUsed(t *testing.T) {
	recoveredTerm := uint64(1)
	for raft.GetGeneration(recoveredTerm) == 0 {
		recoveredTerm *= 2
	}
	uncommittedFork := newCopyReport(1, 90)
	uncommittedFork.CommitIndex, uncommittedFork.CommitOffset = 80, 80
	for name, test := range map[string]struct {
		sourceTerm uint64
		donor      node.CopyReport
		isDiverged bool
	}{
		"prefix":             {2, newCopyReport(1, 70), false},
		"uncommitted fork":   {2, uncommittedFork, false},
		"committed fork":     {2, newCopyReport(1, 90), true},
		"earlier generation": {recoveredTerm, newCopyReport(1, 70), true},
	} {
		_, request, err := planRecovery(&controller.Group{ID: 2, Voters: []ids.Node{1, 2, 3}}, map[ids.Node]*node.GroupCopies{
			1: {Current: []node.CopyReport{newCopyReport(test.sourceTerm, 100)}},
			2: {Quarantined: []node.CopyReport{test.donor}},
		}, noChoices)
		require.NoError(t, err, name)
		require.Equal(t, []node.Donor{{Node: 2, IsDiverged: test.isDiverged}}, request.Donors, name)
	}
}

func TestPlanForAProducerGapKeepsTheLeaderAndNamesTheRisk(t *testing.T) {
	leader := newCopyReport(1, 100)
	leader.Role, leader.HasProducerGap = leaderRole, true
	leader.Members = []node.MemberReport{{Node: 1, Incarnation: 7, IsVoter: true}}
	recovery, request, err := planRecovery(&controller.Group{ID: 2, Voters: []ids.Node{1}}, map[ids.Node]*node.GroupCopies{
		1: {Incarnation: 7, Current: []node.CopyReport{leader}},
	}, noChoices)
	require.NoError(t, err)
	require.True(t, request.KeepsMembership && request.AbandonsProducers)
	require.Empty(t, request.LostRanges)
	require.Contains(t, strings.Join(recovery.MayBeLost, " "), "may be written again")
	require.Contains(t, strings.Join(recovery.Refusals, " "), "--forget-producers")
	require.True(t, request.RequiresProducers)
}
