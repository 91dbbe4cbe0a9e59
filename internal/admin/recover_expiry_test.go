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

func TestPlanCountsNoExpiredOffsetAsLost(t *testing.T) {
	for logStart, expectedCount := range map[int64]int64{30: 10, 40: 0, 45: 0} {
		report := newCopyReport(1, 50, segment.Range{End: 40})
		report.RecordedLogStart = logStart
		plan, _, err := planRecovery(&controller.Group{ID: 2}, map[ids.Node]*node.GroupCopies{1: {Quarantined: []node.CopyReport{report}}}, noChoices)
		require.NoError(t, err)
		require.Equal(t, expectedCount, plan.LostOffsetCount)
		require.Equal(t, expectedCount, plan.Source.GapOffsets, "the command line reports the difference as supplied by other copies")
		require.Equal(t, expectedCount > 0, strings.Contains(strings.Join(plan.Refusals, " "), "Offsets 30 to 39 are lost"), plan.Refusals)
		require.NotContains(t, strings.Join(plan.MayBeLost, " "), "Retention may")
	}
}
