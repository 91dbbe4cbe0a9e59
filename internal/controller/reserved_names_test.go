package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestDeletionAwaitsEveryNodeUnlessTheMembershipIsKnown(t *testing.T) {
	catalog := NewCatalog()
	catalog.Nodes = map[ids.Node]*Node{1: {}, 2: {}, 3: {}}
	catalog.Topics = map[string]*Topic{"events": {Groups: []ids.Group{2}}}
	catalog.Groups = map[ids.Group]*Group{2: {Voters: []ids.Node{3}}}
	everyNode := [][]ids.Node{{1}, {2}, {3}}
	for name, test := range map[string]struct {
		view     GroupView
		expected [][]ids.Node
	}{
		"at its placement":            {GroupView{Leader: 3, Voters: []ids.Node{3}}, [][]ids.Node{{3}}},
		"at its placement, no leader": {GroupView{Leader: ids.NoNode, Voters: []ids.Node{3}}, [][]ids.Node{{3}}},
		"moving":                      {GroupView{Leader: 1, Voters: []ids.Node{1}}, [][]ids.Node{{1}, {3}}},
		"moving, no leader":           {GroupView{Leader: ids.NoNode, Voters: []ids.Node{1}}, everyNode},
		"never announced":             {GroupView{Leader: ids.NoNode}, everyNode},
	} {
		view := View{GetGroup: func(ids.Group) GroupView { return test.view }}
		require.Equal(t, test.expected, NewDeletion(catalog, view, "events").VoterSets, name)
	}
}
