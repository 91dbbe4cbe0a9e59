package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/storage/segment"
)

// newSalvagedReport is newCopyReport(1, 100) for a WAL that has lost the entries of skipped.
func newSalvagedReport(skipped segment.Range, gaps ...segment.Range) node.CopyReport {
	report := newCopyReport(1, 100, gaps...)
	report.History.HasSkipped, report.History.SkippedRanges, report.History.LastIndexes = true, []segment.Range{skipped}, map[uint64]uint64{1: 100}
	return report
}

func listRefusals(t *testing.T, choices *api.RecoverRequest, reports ...node.CopyReport) string {
	plan, _, err := planRecovery(threeVoterGroup, map[ids.Node]*node.GroupCopies{1: {Quarantined: reports}}, choices, 2, 3)
	require.NoError(t, err)
	return strings.Join(plan.Refusals, "\n")
}

func TestEachRiskNeedsItsOwnChoice(t *testing.T) {
	t.Parallel()
	report := newSalvagedReport(segment.Range{Start: 10, End: 40}, segment.Range{Start: 10, End: 30})
	report.History.UnprovenBatches = []segment.Range{{Start: 10, End: 20}}
	for expected, choices := range map[string]api.RecoverRequest{
		"^Offsets 20 to 29 are lost.*--accept-loss$":                            {Unproven: api.ExportUnproven, ForgetsProducers: true},
		"^Offsets 10 to 19 are unproven.*--unproven keep.*--unproven export.*$": {AcceptsLoss: true, ForgetsProducers: true},
		"^No intact.* of offsets 30 to 39.*--forget-producers$":                 {AcceptsLoss: true, Unproven: api.KeepUnproven},
		"^$": {AcceptsLoss: true, Unproven: api.ExportUnproven, ForgetsProducers: true},
	} {
		require.Regexp(t, expected, listRefusals(t, &choices, report))
	}
}

func TestAnyCopyThatNamesTheProducersAvoidsTheRefusal(t *testing.T) {
	t.Parallel()
	source := newSalvagedReport(segment.Range{Start: 10, End: 40})
	require.Empty(t, listRefusals(t, noChoices, source, newCopyReport(1, 40)))
	require.Contains(t, listRefusals(t, noChoices, source, newCopyReport(1, 30)), "offsets 30 to 39")
	require.Contains(t, listRefusals(t, noChoices, source, newSalvagedReport(segment.Range{End: 20})), "offsets 10 to 19")
	source.NamedSnapshotEnd = 35
	require.Contains(t, listRefusals(t, noChoices, source), "offsets 35 to 39")
	source.NamedSnapshotEnd = 40
	require.Empty(t, listRefusals(t, noChoices, source))
}

func TestCommittedRecordsOfAnotherHistoryAreALoss(t *testing.T) {
	t.Parallel()
	require.Regexp(t, "committed offsets 80 to 99.*--accept-loss", listRefusals(t, noChoices, newCopyReport(1, 100), newCopyReport(2, 90)))
}
