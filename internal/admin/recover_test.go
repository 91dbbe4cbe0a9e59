package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

// newCopyReport describes a committed log with one offset per index. Term 1 starts it, and any other term
// starts at offset 80.
func newCopyReport(term, index uint64, gaps ...segment.Range) node.CopyReport {
	history := &replica.History{LastIndex: index, EndOffset: int64(index), Terms: []replica.Term{{TermStart: raft.TermStart{Term: 1, Index: 1}}}}
	if term > 1 {
		history.Terms = append(history.Terms, replica.Term{TermStart: raft.TermStart{Term: term, Index: 81, Offset: 80}})
	}
	return node.CopyReport{
		ReplicaReport: node.ReplicaReport{LastTerm: term, LastIndex: index, CommitIndex: index, CommitOffset: int64(index), Gaps: gaps}, History: history,
	}
}

func TestRecoveryPlan(t *testing.T) {
	group := &controller.Group{ID: 2, Topic: "t", Voters: []ids.Node{1, 2, 3, 4, 5}}
	newReports := func(term, index uint64, gaps ...segment.Range) []node.CopyReport {
		report := newCopyReport(term, index, gaps...)
		report.Membership = &raft.Membership{}
		for _, voter := range group.Voters {
			report.Membership.Members = append(report.Membership.Members, raft.Member{Node: voter, Incarnation: 7, IsVoter: true})
			report.Members = append(report.Members, node.MemberReport{Node: voter, Incarnation: 7, IsVoter: true})
		}
		return []node.CopyReport{report}
	}
	newCopies := func(term, index uint64, gaps ...segment.Range) *node.GroupCopies {
		return &node.GroupCopies{Incarnation: 7, Current: newReports(term, index, gaps...)}
	}
	blocked := newCopies(1, 10)
	blocked.Current[0].IsBlocked = true
	segmentsOnly := &node.GroupCopies{Quarantined: []node.CopyReport{{ReplicaReport: node.ReplicaReport{CommitOffset: 30}, History: &replica.History{EndOffset: 30}}}}
	leading := newCopies(1, 10)
	leading.Current[0].Role = leaderRole
	soleLeader, leaderWithGap := newCopies(1, 10, segment.Range{Start: 2, End: 4}), newCopies(1, 10, segment.Range{Start: 2, End: 4})
	soleLeader.Current[0].Role, leaderWithGap.Current[0].Role = leaderRole, leaderRole
	soleLeader.Current[0].Members = soleLeader.Current[0].Members[:1]
	for name, test := range map[string]struct {
		copies map[ids.Node]*node.GroupCopies
		source ids.Node // 0 if refused
		text   string
	}{
		"higher term":          {map[ids.Node]*node.GroupCopies{1: newCopies(1, 100), 2: newCopies(2, 90)}, 2, "Unreachable voters (3, 4, 5)"},
		"small gap":            {map[ids.Node]*node.GroupCopies{1: newCopies(1, 50), 2: newCopies(1, 100, segment.Range{Start: 50, End: 60})}, 2, "Offsets 50 to 59"},
		"large gap":            {map[ids.Node]*node.GroupCopies{1: newCopies(1, 90), 2: newCopies(1, 100, segment.Range{End: 95})}, 2, "Offsets 90 to 94"},
		"quarantined":          {map[ids.Node]*node.GroupCopies{1: newCopies(1, 10), 2: {Incarnation: 8, Quarantined: newReports(1, 20)}, 3: {}}, 2, "quarantined"},
		"segments alone":       {map[ids.Node]*node.GroupCopies{1: newCopies(1, 10), 2: segmentsOnly}, 2, "from offset 30 on"},
		"other history":        {map[ids.Node]*node.GroupCopies{1: newCopies(1, 100), 2: newCopies(2, 90)}, 2, "Node 1 has committed offsets 80 to 99"},
		"unconfirmed copy":     {map[ids.Node]*node.GroupCopies{1: newCopies(1, 10), 2: newCopies(1, 10), 3: blocked}, 1, "Unreachable voters (4, 5)"},
		"running":              {map[ids.Node]*node.GroupCopies{1: newCopies(1, 10), 2: {IsRecovering: true}}, 0, "node 2 is recovering"},
		"read error":           {map[ids.Node]*node.GroupCopies{1: newCopies(1, 10), 2: {ReadError: "EIO"}}, 1, "Node 2 may hold more"},
		"only a read error":    {map[ids.Node]*node.GroupCopies{2: {ReadError: "EIO"}}, 0, "EIO"},
		"no copy":              {map[ids.Node]*node.GroupCopies{1: newCopies(0, 0), 2: {}}, 0, "no reachable node"},
		"leader":               {map[ids.Node]*node.GroupCopies{1: leading}, 0, "node 1 leads it"},
		"leader with gap":      {map[ids.Node]*node.GroupCopies{1: leaderWithGap}, 0, "node 1 leads it"},
		"sole leader with gap": {map[ids.Node]*node.GroupCopies{1: soleLeader}, 1, "Offsets 2 to 3"},
		"majority remains":     {map[ids.Node]*node.GroupCopies{1: newCopies(1, 10), 2: newCopies(1, 10), 3: newCopies(1, 9)}, 0, "can elect a leader"},
	} {
		t.Run(name, func(t *testing.T) {
			recovery, _, err := planRecovery(group, test.copies, noChoices)
			if test.source == 0 {
				require.ErrorContains(t, err, test.text)
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.source, recovery.Source.Node)
			require.Contains(t, strings.Join(recovery.MayBeLost, " "), test.text)
		})
	}
}

func TestGapsAreFilledOnlyFromTheSameHistory(t *testing.T) {
	group := &controller.Group{ID: 2, Voters: []ids.Node{1, 2, 3}}
	uncommitted := newCopyReport(2, 85, segment.Range{End: 82})
	uncommitted.CommitIndex, uncommitted.CommitOffset = 82, 82
	recovery, request, err := planRecovery(group, map[ids.Node]*node.GroupCopies{
		1: {Current: []node.CopyReport{newCopyReport(2, 100, segment.Range{Start: 10, End: 95})}},
		2: {Quarantined: []node.CopyReport{newCopyReport(1, 90, segment.Range{Start: 20, End: 30})}},
		3: {Incarnation: 8, Current: []node.CopyReport{uncommitted}},
	}, noChoices)
	require.NoError(t, err)
	require.Equal(t, []node.Fill{
		{Node: 3, Offsets: segment.Range{Start: 82, End: 85}},
		{Node: 2, Offsets: segment.Range{Start: 10, End: 20}},
		{Node: 2, Offsets: segment.Range{Start: 30, End: 80}},
	}, request.Fills)
	require.EqualValues(t, 10+2+10, recovery.LostOffsetCount)
	require.Equal(t, []node.Fill{
		{Node: 3, Offsets: segment.Range{Start: 82, End: 85}},
		{Node: 2, Offsets: segment.Range{End: 20}},
		{Node: 2, Offsets: segment.Range{Start: 30, End: 80}},
	}, request.Offers)
}

func TestUnreachableReplicasAreReplacedOnlyIfRecordsAreGivenUp(t *testing.T) {
	leader := newCopyReport(1, 10, segment.Range{Start: 2, End: 4})
	leader.Role = leaderRole
	leader.Members = []node.MemberReport{{Node: 1, IsVoter: true}, {Node: 2, IsVoter: true}, {Node: 3, IsVoter: true}, {Node: 4}}
	for gapStart, expected := range map[int64][]ids.Node{3: {3, 4}, 4: nil} {
		_, request, err := planRecovery(&controller.Group{ID: 2}, map[ids.Node]*node.GroupCopies{
			1: {Current: []node.CopyReport{leader}},
			2: {Current: []node.CopyReport{newCopyReport(1, 10, segment.Range{Start: gapStart, End: 6})}},
		}, noChoices, 3)
		require.NoError(t, err)
		require.Equal(t, expected, request.AbandonedNodes)
	}
}

func TestWALFilesFillWhatNoSurvivorHolds(t *testing.T) {
	report := newCopyReport(1, 100, segment.Range{End: 100})
	report.WALRanges = []segment.Range{{Start: 60, End: 100}}
	recovery, request, err := planRecovery(&controller.Group{ID: 2, Voters: []ids.Node{1, 2, 3}}, map[ids.Node]*node.GroupCopies{
		1: {Current: []node.CopyReport{report}}, 2: {Quarantined: []node.CopyReport{newCopyReport(1, 70, segment.Range{End: 10})}},
	}, noChoices)
	require.NoError(t, err)
	require.Equal(t, []node.Fill{{Node: 1, Offsets: segment.Range{Start: 70, End: 100}}, {Node: 2, Offsets: segment.Range{Start: 10, End: 70}}}, request.Fills)
	require.EqualValues(t, 10, recovery.LostOffsetCount)
}

func TestMetadataIsNeverRecoveredWithAGap(t *testing.T) {
	group := &controller.Group{ID: ids.MetadataGroup, Voters: []ids.Node{1, 2, 3}}
	copies := map[ids.Node]*node.GroupCopies{4: {Current: []node.CopyReport{newCopyReport(1, 100, segment.Range{Start: 10, End: 20})}}}
	_, _, err := planRecovery(group, copies, noChoices)
	require.ErrorContains(t, err, "has a gap")

	for index, expectedSource := range map[uint64]ids.Node{15: 5, 50: 4} {
		copies[5] = &node.GroupCopies{Current: []node.CopyReport{newCopyReport(1, index)}}
		recovery, _, err := planRecovery(group, copies, noChoices)
		require.NoError(t, err)
		require.Equal(t, expectedSource, recovery.Source.Node)
	}
}
