package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/storage/segment"
)

func TestRecoveryGivesUpNoRangeWhoseReadOnlyHangs(t *testing.T) {
	group, gap := &controller.Group{ID: 2, Topic: "t", Voters: []ids.Node{1, 2}}, segment.Range{Start: 10, End: 30}
	leader, follower := newCopyReport(1, 100, gap), newCopyReport(1, 100, gap)
	leader.Role = leaderRole
	planWithFollower := func(report node.CopyReport, hung segment.Range) error {
		report.HungRanges = []segment.Range{hung}
		_, _, err := planRecovery(group, map[ids.Node]*node.GroupCopies{
			1: {Current: []node.CopyReport{leader}}, 2: {Current: []node.CopyReport{report}},
		}, noChoices)
		return err
	}
	require.ErrorContains(t, planWithFollower(follower, gap), "node 2 holds offsets 10 to 29")
	require.NoError(t, planWithFollower(newCopyReport(1, 100, segment.Range{Start: 10, End: 40}), segment.Range{Start: 30, End: 40}),
		"the leader holds the hung range")
}
