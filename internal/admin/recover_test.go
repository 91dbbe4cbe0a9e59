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

func TestRecoveryPlan(t *testing.T) {
	group := &controller.Group{ID: 2, Topic: "t", Voters: []ids.Node{1, 2, 3, 4, 5}}
	newReports := func(term, index uint64, gaps ...segment.Range) []node.ReplicaReport {
		report := node.ReplicaReport{LastTerm: term, LastIndex: index, CommitIndex: index, CommitOffset: int64(index), Gaps: gaps}
		for _, voter := range group.Voters {
			report.Members = append(report.Members, node.MemberReport{Node: voter, Incarnation: 7, IsVoter: true})
		}
		return []node.ReplicaReport{report}
	}
	newCopies := func(term, index uint64, gaps ...segment.Range) *groupCopies {
		return &groupCopies{Incarnation: 7, Current: newReports(term, index, gaps...)}
	}
	leading := newCopies(1, 10)
	leading.Current[0].Role = leaderRole
	soleLeader, leaderWithGap := newCopies(1, 10, segment.Range{Start: 2, End: 4}), newCopies(1, 10, segment.Range{Start: 2, End: 4})
	soleLeader.Current[0].Role, leaderWithGap.Current[0].Role = leaderRole, leaderRole
	soleLeader.Current[0].Members = soleLeader.Current[0].Members[:1]
	for name, test := range map[string]struct {
		copies map[ids.Node]*groupCopies
		source ids.Node // 0 if refused
		text   string
	}{
		"higher term":          {map[ids.Node]*groupCopies{1: newCopies(1, 100), 2: newCopies(2, 90)}, 2, "Unreachable voters (3, 4, 5)"},
		"small gap":            {map[ids.Node]*groupCopies{1: newCopies(1, 50), 2: newCopies(1, 100, segment.Range{Start: 50, End: 60})}, 2, "Offsets 50 to 59"},
		"large gap":            {map[ids.Node]*groupCopies{1: newCopies(1, 90), 2: newCopies(1, 100, segment.Range{End: 95})}, 1, "committed up to offset 100"},
		"quarantined":          {map[ids.Node]*groupCopies{1: newCopies(1, 10), 2: {Incarnation: 8, Quarantined: newReports(1, 20)}, 3: {}}, 2, "quarantined"},
		"no copy":              {map[ids.Node]*groupCopies{1: newCopies(0, 0), 2: {}}, 0, "no reachable node"},
		"leader":               {map[ids.Node]*groupCopies{1: leading}, 0, "node 1 leads it"},
		"leader with gap":      {map[ids.Node]*groupCopies{1: leaderWithGap}, 0, "node 1 leads it"},
		"sole leader with gap": {map[ids.Node]*groupCopies{1: soleLeader}, 1, "Offsets 2 to 3"},
		"majority remains":     {map[ids.Node]*groupCopies{1: newCopies(1, 10), 2: newCopies(1, 10), 3: newCopies(1, 9)}, 0, "can elect a leader"},
	} {
		t.Run(name, func(t *testing.T) {
			recovery, err := planRecovery(group, test.copies)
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

func TestMetadataIsNeverRecoveredFromACopyWithAGap(t *testing.T) {
	group := &controller.Group{ID: ids.MetadataGroup, Voters: []ids.Node{1, 2, 3}}
	copies := map[ids.Node]*groupCopies{
		4: {Current: []node.ReplicaReport{{LastIndex: 100, CommitIndex: 100, CommitOffset: 100, Gaps: []segment.Range{{Start: 10, End: 20}}}}},
	}
	_, err := planRecovery(group, copies)
	require.ErrorContains(t, err, "has a gap")

	copies[5] = &groupCopies{Current: []node.ReplicaReport{{LastIndex: 50, CommitIndex: 50, CommitOffset: 50}}}
	recovery, err := planRecovery(group, copies)
	require.NoError(t, err)
	require.Equal(t, ids.Node(5), recovery.Source.Node)
}
