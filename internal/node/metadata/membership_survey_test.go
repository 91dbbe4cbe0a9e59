package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

func TestSurveyedMembershipNeedsAMajorityOfItsOwnVoters(t *testing.T) {
	members := []raft.Member{{ID: 1, Node: 1, IsVoter: true}, {ID: 2, Node: 2, IsVoter: true}, {ID: 3, Node: 3, IsVoter: true}, {ID: 4, Node: 4}}
	earlier := encodeMembership(&raft.Membership{Index: 5, NextID: 5, Members: members})
	later := encodeMembership(&raft.Membership{Index: 9, NextID: 5, Members: members})
	reports := []membershipReport{{1, 3, earlier}, {4, 3, earlier}, {2, 7, later}}
	for _, encoded := range [][]byte{earlier, later} {
		_, hasQuorum := findQuorumView(reports, encoded)
		require.False(t, hasQuorum)
	}
	view, hasQuorum := findQuorumView(append(reports, membershipReport{3, 6, later}), later)
	require.True(t, hasQuorum)
	require.Equal(t, []ids.Node{1, 2, 3}, view.Voters)
	require.EqualValues(t, 7, view.Term)
}
