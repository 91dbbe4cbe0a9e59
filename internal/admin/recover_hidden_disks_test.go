package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/rollback"
)

func TestRecoveryWithoutAHiddenDirectoryNeedsConsent(t *testing.T) {
	t.Parallel()
	copies := map[ids.Node]*node.GroupCopies{1: newAnswer(newCopyReport(1, 100)), 2: {Incarnation: 5}, 3: {Incarnation: 7}}
	listRefusals := func(acceptsLoss bool) []string {
		plan, _, err := planWithFenced(threeVoterGroup, copies, &api.RecoverRequest{AcceptsLoss: acceptsLoss}, nil)
		require.NoError(t, err)
		return plan.Refusals
	}
	require.Empty(t, listRefusals(false))
	copies[1].HiddenMembers = []rollback.HiddenMember{{Node: 2, Incarnation: 9}}
	require.Contains(t, fmt.Sprint(listRefusals(false)), "directory data-0000000000000009 of node 2")
	require.Empty(t, listRefusals(true))
	copies[2].Incarnation = 9 // the witness has not met the node since
	require.Empty(t, listRefusals(false))
}
