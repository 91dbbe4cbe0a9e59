package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

// rankReports ranks one current replica per node, numbered from 1.
func rankReports(t *testing.T, reports ...node.CopyReport) []survivor {
	copies := map[ids.Node]*node.GroupCopies{}
	for index := range reports {
		copies[ids.Node(index+1)] = &node.GroupCopies{Current: reports[index : index+1]}
	}
	survivors, err := rankSurvivors(copies)
	require.NoError(t, err)
	return survivors
}

// newReportWithoutBase is newCopyReport for a salvage whose first entry has index 86.
func newReportWithoutBase(term, index uint64) node.CopyReport {
	report := newCopyReport(term, index, segment.Range{End: 85})
	report.History.Terms = []replica.Term{{TermStart: raft.TermStart{Term: term, Index: 86, Offset: 85}}}
	report.History.CurrentTerm, report.History.HasSkipped, report.History.LastIndexes = term+1, true, map[uint64]uint64{term: index}
	return report
}

func TestSecondRecoveryPrefersAnIntactCopyToAShorterOneWithoutABase(t *testing.T) {
	term := raft.GetFirstTerm(1)
	require.EqualValues(t, 1, rankReports(t, newCopyReport(term, 100), newReportWithoutBase(term, 90))[0].Node)
}

func TestSecondRecoveryFillsAGapFromACopyWithoutABase(t *testing.T) {
	term, gap := raft.GetFirstTerm(1)+5, segment.Range{Start: 87, End: 88}
	// The lower term is that of an independent recovery.
	for donorTerm, expectedLost := range map[uint64][]segment.Range{term: nil, term - 5: {gap}} {
		donor := newReportWithoutBase(donorTerm, 90)
		donor.History.CurrentTerm = donorTerm
		survivors := rankReports(t, newCopyReport(term, 100, gap), donor)
		_, _, lost := planFills(survivors[0], survivors, []segment.Range{gap}, survivor.findSharedEnd, "")
		require.ElementsMatch(t, expectedLost, lost, "donorTerm %d", donorTerm)
	}
}
