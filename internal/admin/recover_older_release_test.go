package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

func TestRecoveryKeepsCommittedRecordsOfADeposedLeaderOfAnOlderRelease(t *testing.T) {
	g := newModelGroup(t)
	damaged, deposed, wiped := g.voters[0], g.voters[1], g.voters[2]
	g.commitRecord(deposed)
	g.replicateEntries(deposed, 0)
	damaged.saveEntries(g.commitIndex, nil, g.commitIndex)
	g.electLeader(deposed, damaged, 2)
	g.replicateEntries(damaged, 1)
	electionIndex := len(damaged.writes) - 1
	g.commitRecord(damaged)
	damaged.loseLastWrite()
	g.appendEntry(1) // never committed
	g.electLeader(damaged, wiped, 3)
	g.commitRecord(wiped)
	offset, _ := damaged.salvageWAL(t, true).NewStateRequest().History.FindFork(new(deposed.follower.GetWholeHistory()))
	require.EqualValues(t, 2, offset, "an older donor shares producers only below this offset")
	damaged.writes[electionIndex].isLost = true
	for _, isDonorUpgraded := range []bool{true, false} {
		source, donor := buildCopyReport(damaged.salvageWAL(t, true)), buildCopyReport(deposed.follower)
		source.History.SalvageEvidence = raft.SalvageEvidence{} // a WAL of 0.3.0 has no previous terms
		if h := donor.History; !isDonorUpgraded {
			donor.History = &replica.History{Terms: h.Terms, LastIndex: h.LastIndex, EndOffset: h.EndOffset}
		}
		survivors := rankReports(t, source, donor)
		require.EqualValues(t, 2, survivors[0].findSharedEnd(survivors[1]), "isDonorUpgraded %t", isDonorUpgraded)
	}
}

func TestOlderDonorSharesProducersAfterALostElection(t *testing.T) {
	g := newModelGroup(t)
	damaged, donor := g.voters[0], g.voters[1]
	g.commitRecord(donor)
	damaged.saveEntries(g.commitIndex, nil, g.commitIndex)
	g.electLeader(donor, damaged, 2)
	g.commitRecord(damaged)
	damaged.loseLastWrite()
	g.commitRecord(damaged)
	source, report := damaged.salvageWAL(t, true), buildCopyReport(donor.follower)
	report.History.CurrentTerm = 0
	survivors := rankReports(t, buildCopyReport(source), report)
	require.Contains(t, strings.Join(describeRisks(&controller.Group{ID: 2}, survivors[1], survivors, nil), " "), "Node 2 runs an older version")
	require.EqualValues(t, 3, findOlderSharedEnd(source, &report))
}

// findOlderSharedEnd returns the offset below which donor shares producers with source under release 0.3.0, in generation 0.
func findOlderSharedEnd(source *replica.Replica, donor *node.CopyReport) int64 {
	history, end := source.NewStateRequest().ConvertForOlderDonor(donor.History, donor.CommitOffset).History, donor.History.EndOffset
	if donor.History.LastIndex > history.LastIndex {
		end = donor.CommitOffset
	}
	if offset, isForked := history.FindFork(donor.History); isForked {
		end = min(end, offset)
	}
	for _, term := range history.Terms {
		if raft.GetGeneration(term.Term) > 0 {
			end = min(end, term.Offset)
		}
	}
	return end
}

func TestOlderDonorSharesNoReplacedAppendAfterALostElection(t *testing.T) {
	g := newModelGroup(t)
	deposed, damaged, wiped := g.voters[0], g.voters[1], g.voters[2]
	g.commitRecord(damaged)
	g.appendEntry(1) // never committed
	g.electLeader(damaged, wiped, 2)
	damaged.loseLastWrite()
	g.commitRecord(wiped)
	require.EqualValues(t, 1, findOlderSharedEnd(damaged.salvageWAL(t, true), new(buildCopyReport(deposed.follower))))
}
