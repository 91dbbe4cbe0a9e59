package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
)

func newFencedAnswer(storeID, term, index uint64) *node.GroupCopies {
	report := newCopyReport(term, index)
	report.StoreID = storeID
	return &node.GroupCopies{Fenced: []node.CopyReport{report}}
}

func TestFencedSourceIsRefusedIfAnotherFencedCopyIsLonger(t *testing.T) {
	t.Parallel()
	copies := map[ids.Node]*node.GroupCopies{1: newFencedAnswer(1, 1, 10), 2: newFencedAnswer(2, 1, 20), 3: newFencedAnswer(3, 1, 20)}
	listRefusals := func(source ids.Node, acceptsLoss bool) []string {
		plan, _, err := planWithFenced(threeVoterGroup, copies, &api.RecoverRequest{FencedSource: &source, AcceptsLoss: acceptsLoss}, nil)
		require.NoError(t, err)
		return plan.Refusals
	}
	require.Contains(t, fmt.Sprint(listRefusals(1, false)), "Node 2 has a fenced copy that ends at offset 20")
	require.Empty(t, listRefusals(1, true))
	require.Empty(t, listRefusals(2, false))
	require.Empty(t, listRefusals(3, false))
}

func TestUnorderedFencedCopyIsARiskAndNoSource(t *testing.T) {
	t.Parallel()
	unordered := newFencedAnswer(2, raft.GetFirstTerm(1), 100)
	unordered.Fenced[0].IsUnordered = true
	copies := map[ids.Node]*node.GroupCopies{1: newAnswer(newCopyReport(raft.GetFirstTerm(1), 100)), 2: unordered, 3: {}}
	plan, _, err := planWithFenced(threeVoterGroup, copies, noChoices, nil)
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(plan.Refusals), "It is from another lineage's history")
	_, _, err = planWithFenced(threeVoterGroup, copies, &api.RecoverRequest{FencedSource: new(ids.Node(2))}, nil)
	require.ErrorContains(t, err, "node 2 has reported no fenced copy")
}

// The source's store has left the fenced directory by then.
func TestRepeatingACompleteRecoveryFromAFencedCopyNamesTheLeader(t *testing.T) {
	t.Parallel()
	report := newCopyReport(raft.GetFirstTerm(2), 100)
	report.Role = leaderRole
	copies := map[ids.Node]*node.GroupCopies{1: newAnswer(report)}
	_, _, err := planWithFenced(threeVoterGroup, copies, &api.RecoverRequest{FencedSource: new(ids.Node(1))}, nil)
	require.ErrorContains(t, err, "needs no recovery: node 1 leads it")
}
