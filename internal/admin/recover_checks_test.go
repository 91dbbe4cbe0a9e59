package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/recovery"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
)

var threeVoterGroup = &controller.Group{ID: 2, Topic: "t", Voters: []ids.Node{1, 2, 3}}

func newAnswer(report node.CopyReport, members ...raft.Member) *node.GroupCopies {
	report.Membership = &raft.Membership{Members: members}
	for _, member := range members {
		report.Members = append(report.Members, node.MemberReport{Node: member.Node, IsVoter: member.CanVote()})
	}
	return &node.GroupCopies{Current: []node.CopyReport{report}}
}

func TestRecoveryRequiresTheIDOfEverySilentMember(t *testing.T) {
	copies := map[ids.Node]*node.GroupCopies{
		1: newAnswer(newCopyReport(1, 10), raft.Member{Node: 2, IsVoter: true}, raft.Member{Node: 4}),
		6: {PlacedNodes: []ids.Node{5}},
	}
	plan, _, err := planRecovery(threeVoterGroup, copies, noChoices, 2)
	require.NoError(t, err)
	require.Contains(t, strings.Join(plan.Refusals, ""), "unreachable nodes (3, 4, 5)")
	plan, _, err = planRecovery(threeVoterGroup, copies, noChoices, 2, 3, 4, 5)
	require.NoError(t, err)
	require.Empty(t, plan.Refusals)
}

func TestRecoveryRefusesAGroupWhoseLeaderASurvivorReaches(t *testing.T) {
	follower := newAnswer(newCopyReport(1, 10))
	follower.KnownLeader = new(ids.Node(2))
	_, _, err := planRecovery(threeVoterGroup, map[ids.Node]*node.GroupCopies{1: follower}, noChoices, 2, 3)
	require.ErrorContains(t, err, "node 1 is connected to its leader, node 2")
}

func TestJointMembershipNeedsAMajorityOfEachSide(t *testing.T) {
	group := &controller.Group{ID: 2, Voters: []ids.Node{1, 2, 3, 4, 5}}
	var members []raft.Member
	for _, id := range group.Voters {
		members = append(members, raft.Member{Node: id, IsVoter: true, WasVoter: id <= 3})
	}
	planWithSurvivors := func(survivors ...ids.Node) error {
		copies := map[ids.Node]*node.GroupCopies{}
		for _, id := range survivors {
			copies[id] = newAnswer(newCopyReport(1, 10), members...)
		}
		_, _, err := planRecovery(group, copies, noChoices)
		return err
	}
	require.NoError(t, planWithSurvivors(3, 4, 5))
	require.ErrorContains(t, planWithSurvivors(2, 3, 4), "can elect a leader")
}

func TestGroupWithoutACopyRestartsEmpty(t *testing.T) {
	answer := &node.GroupCopies{PlacedNodes: threeVoterGroup.Voters, KnownTerm: 9}
	plan, request, err := planRecovery(threeVoterGroup, map[ids.Node]*node.GroupCopies{0: answer, 2: answer, 3: answer}, noChoices)
	require.NoError(t, err)
	require.Equal(t, &node.RecoveryRequest{Group: 2, KnownTerm: 9, StartsEmpty: true, Exporters: []recovery.Exporter{{Node: 0}, {Node: 2}, {Node: 3}}}, request)
	require.Contains(t, strings.Join(plan.Refusals, ""), "--accept-loss")
	require.EqualValues(t, 2, plan.Source.Node)
	require.Contains(t, strings.Join(plan.Refusals, ""), "unreachable nodes (1)")
}

func TestSoleReplicaRestartsEmptyOnANewDiskOnlyIfNoOtherNodeAnswers(t *testing.T) {
	group := *threeVoterGroup
	group.Voters = []ids.Node{3}
	rebuilt := &node.GroupCopies{PlacedNodes: group.Voters, HasNewDisk: true}
	copies := map[ids.Node]*node.GroupCopies{1: rebuilt, 2: {PlacedNodes: group.Voters}, 3: rebuilt}
	for _, expected := range []ids.Node{2, 3} {
		plan, _, err := planRecovery(&group, copies, noChoices)
		require.NoError(t, err)
		require.Equal(t, expected, plan.Source.Node)
		delete(copies, 2)
	}
}

func TestStaleCopyNeedsADecision(t *testing.T) {
	for name, isInWAL := range map[string]bool{"segments": false, "WAL": true} {
		t.Run(name, func(t *testing.T) {
			planWithGap := func(gapEnd int64, policy api.StaleCopyPolicy) (*api.Recovery, *node.RecoveryRequest) {
				source := newCopyReport(1, 100, segment.Range{End: gapEnd})
				source.PurgePoint = 50
				copies := map[ids.Node]*node.GroupCopies{2: newAnswer(newCopyReport(1, 90))}
				if isInWAL {
					source.WALRanges, copies[2] = []segment.Range{{End: 100}}, &node.GroupCopies{}
				}
				copies[1] = newAnswer(source)
				plan, request, err := planRecovery(threeVoterGroup, copies, &api.RecoverRequest{StaleCopies: policy, AcceptsLoss: true}, 3)
				require.NoError(t, err)
				return plan, request
			}
			plan, _ := planWithGap(40, "")
			require.Contains(t, strings.Join(plan.Refusals, ""), "--stale-copies")
			plan, _ = planWithGap(50, "")
			require.Empty(t, plan.Refusals, "the copy supplies its tombstones too")

			plan, request := planWithGap(40, api.UseStaleCopies)
			require.Empty(t, plan.Refusals)
			require.Len(t, request.Fills, 1)

			plan, request = planWithGap(40, api.IgnoreStaleCopies)
			require.Empty(t, plan.Refusals)
			require.Empty(t, request.Fills)
			require.Equal(t, []recovery.Exporter{{Node: 1}, {Node: 2}}, request.Exporters)
			require.EqualValues(t, 40, plan.LostOffsetCount)
		})
	}
}

func TestOnlyAReplicaThatMustExportIsRedundant(t *testing.T) {
	_, request, err := planRecovery(threeVoterGroup, map[ids.Node]*node.GroupCopies{
		1: newAnswer(newCopyReport(2, 90)), 2: newAnswer(newCopyReport(1, 81)), 3: newAnswer(newCopyReport(1, 80)),
	}, noChoices, 3)
	require.NoError(t, err)
	require.Equal(t, []recovery.Exporter{{Node: 1}, {Node: 2, ConflictOffset: new(int64(80))}, {Node: 3, IsAbandoned: true}}, request.Exporters)
	require.Len(t, request.RedundantCopies, 1)
	require.EqualValues(t, 2, request.RedundantCopies[0].Node)
}

func TestGapIsFilledFromTheLeastCompactedCopy(t *testing.T) {
	partialSnapshot := newCopyReport(1, 90, segment.Range{Start: 20, End: 60})
	partialSnapshot.CompactedThrough = 20
	_, request, err := planRecovery(threeVoterGroup, map[ids.Node]*node.GroupCopies{
		1: newAnswer(newCopyReport(1, 100, segment.Range{End: 60})), 2: newAnswer(partialSnapshot), 3: newAnswer(newCopyReport(1, 20)),
	}, noChoices)
	require.NoError(t, err)
	require.Equal(t, []node.Fill{{Node: 3, Offsets: segment.Range{End: 20}}}, request.Fills)
}
