package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

func TestDeletionNeedsAnAnswerFromAMajorityOfVoters(t *testing.T) {
	t.Parallel()
	catalog := &Catalog{
		Nodes: map[ids.Node]*Node{
			1: {Incarnation: 1}, 2: {Incarnation: 1}, 3: {Incarnation: 1, State: NodeDecommissioning}, 4: {Incarnation: 2}, 5: {Incarnation: 1},
		},
		Topics: map[string]*Topic{"events": {Groups: []ids.Group{7}}},
		Groups: map[ids.Group]*Group{7: {ID: 7, Topic: "events", Voters: []ids.Node{1, 2, 3}}},
	}
	newVoter := func(node ids.Node, isVoter, wasVoter bool) raft.Member {
		return raft.Member{Node: node, Incarnation: 1, IsVoter: isVoter, WasVoter: wasVoter}
	}
	rebuilt := &raft.Membership{Members: []raft.Member{newVoter(1, true, false), newVoter(2, true, false), newVoter(4, true, false)}}
	joint := &raft.Membership{Members: []raft.Member{newVoter(1, true, true), newVoter(2, true, true), newVoter(3, false, true), newVoter(5, true, false)}}
	for name, test := range map[string]struct {
		membership      *raft.Membership
		hasAnswered     map[ids.Node]bool
		expectedMissing string
	}{
		"majority":                     {nil, map[ids.Node]bool{1: true, 2: true}, ""},
		"decommissioning voter":        {nil, map[ids.Node]bool{1: true}, "[2 3]"},
		"new data directory":           {rebuilt, map[ids.Node]bool{1: true, 4: true}, "[2 4]"},
		"one side of a joint majority": {joint, map[ids.Node]bool{1: true, 5: true}, "[2 3]"},
		"both sides":                   {joint, map[ids.Node]bool{1: true, 2: true}, ""},
	} {
		view := View{GetGroup: func(ids.Group) GroupView { return GroupView{Membership: test.membership} }}
		refusal := catalog.CheckDeletionReachesGroups(view, "events", test.hasAnswered)
		if test.expectedMissing == "" {
			require.Nil(t, refusal, name)
		} else {
			require.NotNil(t, refusal, name)
			require.Contains(t, refusal.Message, "on nodes "+test.expectedMissing, name)
		}
	}
}
