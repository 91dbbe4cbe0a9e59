package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// fullDiskHost has the election priority of a node whose disk is full.
type fullDiskHost struct{ Host }

func (fullDiskHost) GetElectionPriority() ElectionPriority { return LowPriority }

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
