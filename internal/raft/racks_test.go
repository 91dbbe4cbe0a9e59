package raft

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func getEmptyRack(ids.Node) string { return "" }

// Node 1 leads. The learners in slow never finish their backfill.
func TestNoStepOfAMoveGivesARackTheMajority(t *testing.T) {
	for name, test := range map[string]struct {
		racks                           string // indexed by node ID - 1
		initial, target, slow, expected []ids.Node
	}{
		"two replacements":    {"cabab", []ids.Node{1, 2, 3}, []ids.Node{1, 4, 5}, []ids.Node{4}, []ids.Node{1, 2, 5}},
		"growth, replacement": {"cabaab", []ids.Node{1, 2, 3}, []ids.Node{1, 3, 4, 5, 6}, []ids.Node{6}, []ids.Node{1, 3, 4}},
		"growth":              {"cabab", []ids.Node{1, 2, 3}, []ids.Node{1, 2, 3, 4, 5}, []ids.Node{5}, []ids.Node{1, 2, 3}},
		"shrink, replacement": {"caabba", []ids.Node{1, 2, 3, 4, 5}, []ids.Node{1, 5, 6}, []ids.Node{6}, []ids.Node{1, 3, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, len(test.racks))
			c.runFor(time.Second)
			leader := c.nodes[1]
			members := slices.Clone(leader.membership.Members)
			for i := range members {
				members[i].IsVoter = slices.Contains(test.initial, members[i].Node)
			}
			var placements []Placement
			for _, id := range test.target {
				placements = append(placements, Placement{id, 1, true})
			}
			planVoters := func(status Status) (voters []ids.Node) {
				for _, id := range test.slow {
					c.nodes[id].SetStatus(status)
				}
				c.runFor(3 * time.Second)
				original := leader.membership
				defer func() { leader.membership = original }()
				leader.membership = &Membership{Members: members, Index: leader.GetLastIndex()}
				next := &Membership{Members: slices.Clone(members)}
				if !leader.planJointMembership(next, placements, func(id ids.Node) string { return test.racks[id-1 : id] }) {
					return test.initial
				}
				for _, member := range next.Members {
					if member.IsVoter {
						voters = append(voters, member.Node)
					}
				}
				return voters
			}
			require.Equal(t, test.expected, planVoters(Status{}))
			require.Equal(t, test.target, planVoters(Status{IsComplete: true}))
		})
	}
}

func TestWaitingGrowthDoesNotBlockANewIncarnation(t *testing.T) {
	c := newTestCluster(t, 5)
	c.nodes[5].SetStatus(Status{})
	c.runFor(3 * time.Second)
	leader := c.nodes[1]
	members := slices.Clone(leader.membership.Members)
	var placements []Placement
	for i, member := range members {
		members[i].IsVoter = member.Node <= 2
		placements = append(placements, Placement{member.Node, member.Incarnation, true})
	}
	members = append(members, Member{Node: 3, Incarnation: 9, IsVoter: true}) // the lost replica
	leader.leader.followers = append(leader.leader.followers, &follower{})
	leader.membership = &Membership{Members: members, Index: leader.GetLastIndex()}
	next := &Membership{Members: slices.Clone(members)}
	require.True(t, leader.planJointMembership(next, placements, func(id ids.Node) string { return "abcab"[id-1 : id] }))
	for _, member := range next.Members {
		require.Equal(t, member.Node <= 3 && member.Incarnation == 1, member.IsVoter, "%+v", member)
	}
}
