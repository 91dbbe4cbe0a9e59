package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/storage/segment"
)

func TestPlanSaysThatLeadingOffsetsOfAQuarantinedSourceMayHaveExpired(t *testing.T) {
	for gapStart, expected := range map[int64]bool{0: true, 5: false} {
		plan, _, err := planRecovery(&controller.Group{ID: 2}, map[ids.Node]*node.GroupCopies{
			1: {Quarantined: []node.CopyReport{newCopyReport(1, 50, segment.Range{Start: gapStart, End: 40})}},
		}, noChoices)
		require.NoError(t, err)
		require.Equal(t, 40-gapStart, plan.LostOffsetCount)
		text := strings.Join(plan.MayBeLost, " ")
		require.Equal(t, expected, strings.Contains(text, "Retention may already have deleted the offsets below 40"), text)
	}
}

func TestRefusalWithoutAnyCatalogListsNoPlacement(t *testing.T) {
	_, _, err := planRecovery(&controller.Group{ID: ids.MetadataGroup}, map[ids.Node]*node.GroupCopies{1: {}}, noChoices)
	require.ErrorContains(t, err, "start a node that has one, or restore a backup into a new cluster")
}
