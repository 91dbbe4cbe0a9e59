package raft

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// fullDiskHost has the election priority of a node whose disk is full.
type fullDiskHost struct{ Host }

func (fullDiskHost) GetElectionPriority() ElectionPriority { return FailedDiskPriority }

// drainedHost has the election priority of a drained node.
type drainedHost struct{ Host }

func (drainedHost) GetElectionPriority() ElectionPriority { return LowPriority }

func TestMembershipChangeKeepsAQuorumWithDiskSpace(t *testing.T) {
	for name, test := range map[string]struct {
		fullFollowers       []ids.Node
		isLeaderFull        bool
		expectedMemberCount int
	}{
		"full new majority":        {[]ids.Node{2, 3}, false, 5},
		"full leader and follower": {[]ids.Node{2}, true, 5},
		"full new minority":        {[]ids.Node{2, 4}, false, 3},
		"already out of space":     {[]ids.Node{2, 3, 4}, false, 3},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 5)
			leader := c.nodes[1]
			if test.isLeaderFull {
				leader.host = fullDiskHost{leader.host}
				leader.SetDiskless(true)
			}
			reduceVoters := func(areFollowersFull bool) []Member {
				for _, id := range test.fullFollowers {
					link := leader.GetLink(id)
					link.IsFailed, link.IsDiskFull = areFollowersFull, areFollowersFull
				}
				for range 5 {
					c.runFor(time.Second)
					leader.Reconfigure([]Placement{{1, 1, true}, {2, 1, true}, {3, 1, true}}, getEmptyRack, 0)
				}
				require.False(t, leader.membership.IsJoint())
				return leader.GetCommittedMembership().Members
			}
			require.Len(t, reduceVoters(true), test.expectedMemberCount)
			require.Len(t, reduceVoters(false), 3)
		})
	}
}

func TestDrainedLeaderKeepsAQuorumWithDiskSpace(t *testing.T) {
	c := newTestCluster(t, 4)
	c.runFor(time.Second)
	leader := c.nodes[1]
	// Node 4 replaces the leader among the voters 1, 2 and 3.
	present := &Membership{Members: slices.Clone(leader.membership.Members)}
	next := &Membership{Members: slices.Clone(present.Members)}
	for i, member := range present.Members {
		present.Members[i].IsVoter = member.Node != 4
		next.Members[i].IsVoter, next.Members[i].WasVoter = member.Node != 1, member.Node != 4
	}
	leader.membership = present
	for _, id := range []ids.Node{3, 4} {
		link := leader.GetLink(id)
		link.IsFailed, link.IsDiskFull = true, true
	}
	require.True(t, leader.losesQuorumWithSpace(next))

	leader.host = drainedHost{leader.host}
	require.True(t, leader.losesQuorumWithSpace(next))
}

// Sets of nodes are bit masks, in which bit 0 is the leader.
func TestFullDiskBlocksOnlyStepsThatWouldStopAppends(t *testing.T) {
	const nodeCount = 6
	const setCount = uint(1) << nodeCount
	c := newTestCluster(t, nodeCount)
	c.runFor(time.Second)
	leader := c.nodes[1]
	members := leader.membership.Members
	newMembership := func(incoming, outgoing uint) *Membership {
		membership := &Membership{Members: slices.Clone(members)}
		for i := range members {
			membership.Members[i].IsVoter, membership.Members[i].WasVoter = incoming>>i&1 == 1, outgoing>>i&1 == 1
		}
		return membership
	}
	for full := range setCount {
		for i := 1; i < nodeCount; i++ {
			link := leader.GetLink(members[i].Node)
			link.IsFailed, link.IsDiskFull = full>>i&1 == 1, full>>i&1 == 1
		}
		isLeaderFull := full&1 == 1
		for _, isDrained := range []bool{false, true} {
			if leader.host = leader; isLeaderFull {
				leader.host = fullDiskHost{leader}
			} else if isDrained {
				leader.host = drainedHost{leader}
			}
			for voters := uint(1); voters < setCount; voters += 2 {
				leader.membership = newMembership(voters, 0)
				needsLeader := !hasMajorityWithout(voters, full|1)
				leader.leader.isDiskless = isLeaderFull && !needsLeader
				for next := uint(1); next < setCount; next++ {
					stopsAppends := hasMajorityWithout(voters, full) && !hasMajorityWithout(next, full)
					isDetectable := next&full&^1 != 0
					if isBlocked := leader.losesQuorumWithSpace(newMembership(next, voters)); isBlocked != (stopsAppends && isDetectable) {
						t.Fatalf("isBlocked=%t for voters=%06b next=%06b full=%06b isDrained=%t", isBlocked, voters, next, full, isDrained)
					}
				}
			}
		}
	}
}

func hasMajorityWithout(voters, excluded uint) bool {
	return bits.OnesCount(voters&^excluded) > bits.OnesCount(voters)/2
}
