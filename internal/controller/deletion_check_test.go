package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestDeletionDoesNotWaitForDecommissionedVoters(t *testing.T) {
	for state, isAllowed := range map[NodeState]bool{NodeActive: false, NodeDecommissioning: true, NodeDecommissioned: true} {
		catalog := &Catalog{
			Nodes:  map[ids.Node]*Node{1: {State: NodeActive}, 2: {State: NodeActive}, 3: {State: state}},
			Topics: map[string]*Topic{"events": {Groups: []ids.Group{7}}},
			Groups: map[ids.Group]*Group{7: {ID: 7, Topic: "events", Voters: []ids.Node{1, 2, 3}}},
		}
		view := View{GetGroup: func(ids.Group) GroupView { return GroupView{} }}
		refusal := catalog.CheckDeletionReachesGroups(view, "events", map[ids.Node]Reachability{1: Reachable})
		require.Equal(t, isAllowed, refusal == nil, "node 3 is %v", state)
	}
}
