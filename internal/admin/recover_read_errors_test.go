package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/recovery"
)

func TestRecoveryGivesUpUnreadableDataOnlyByChoice(t *testing.T) {
	group := &controller.Group{ID: 2, Topic: "t", Voters: []ids.Node{1, 2}}
	planWith := func(answer *node.GroupCopies, choices api.RecoverRequest, abandoned ...ids.Node) *api.Recovery {
		copies := map[ids.Node]*node.GroupCopies{1: {Quarantined: []node.CopyReport{newCopyReport(1, 10)}}, 2: answer}
		plan, _, err := planRecovery(group, copies, &choices, abandoned...)
		require.NoError(t, err)
		return plan
	}
	readable := planWith(&node.GroupCopies{}, api.RecoverRequest{})
	require.Empty(t, readable.Refusals)

	outage := &node.GroupCopies{ReadError: "EIO"}
	require.Len(t, planWith(outage, api.RecoverRequest{}).Refusals, 1)
	require.Len(t, planWith(outage, api.RecoverRequest{AcceptsLoss: true}).Refusals, 1)
	require.Empty(t, planWith(outage, api.RecoverRequest{}, 2).Refusals)

	badSector := &node.GroupCopies{ReadError: "EIO", ReadErrorScope: recovery.ScopeSectors}
	require.Len(t, planWith(badSector, api.RecoverRequest{}).Refusals, 1)
	accepted := planWith(badSector, api.RecoverRequest{AcceptsLoss: true})
	require.Empty(t, accepted.Refusals)
	require.NotEqual(t, readable.Confirmation, accepted.Confirmation, "an error that begins after the dry run needs a new one")

	require.Empty(t, planWith(&node.GroupCopies{ReadError: "EIO", ReadErrorScope: recovery.ScopeGaps}, api.RecoverRequest{}).Refusals)
}

func TestRecoveryRequiresTheNamedSnapshotsOfItsPlan(t *testing.T) {
	source := newCopyReport(1, 10)
	source.StoreID, source.NamedSnapshotEnd = 7, 10
	_, request, err := planRecovery(&controller.Group{ID: 2, Voters: []ids.Node{1}}, map[ids.Node]*node.GroupCopies{1: {Quarantined: []node.CopyReport{source}}}, noChoices)
	require.NoError(t, err)
	require.Equal(t, map[uint64]int64{7: 10}, request.NamedSnapshotEnds)
}
