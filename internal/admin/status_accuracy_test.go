package admin

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
)

func TestNoReplicaOfALeaderlessGroupIsInStep(t *testing.T) {
	s := newTestState(t, 3, 1)
	s.stopNode(1)
	s.stopNode(2)
	require.Empty(t, s.describeGroups([]ids.Group{2})[0].InStep)
}

func TestGroupOfASilentLeaderIsUnreported(t *testing.T) {
	s := newTestState(t, 3, 1)
	require.False(t, s.describeGroups([]ids.Group{2})[0].IsUnreported)
	delete(s.reports, s.views[2].Leader)
	require.True(t, s.describeGroups([]ids.Group{2})[0].IsUnreported)
}

func TestMoveHidesNoRackMajorityAndNoOtherReasonForUnreadiness(t *testing.T) {
	s := newTestState(t, 6, 1)
	voters := slices.Clone(s.views[2].Voters)
	receiver := s.reports[voters[2]]
	voters[2] = (voters[1]+2)%6 + 1 // the other node of that rack
	s.views[2].Voters, s.views[2].InStep = voters, voters
	receiver.IsReady, receiver.NotReadyReason = false, "the node is catching up: 1 of 2 replicas are in step"
	require.Empty(t, s.buildStatus().Problems)
	require.Contains(t, getKinds(s.buildStatus().Warnings), api.ProblemRackMajority)

	receiver.NotReadyReason = "the node is catching up: it has not loaded the current catalog"
	require.Contains(t, getKinds(s.buildStatus().Warnings), api.ProblemNodeNotReady, "no group has a voter there")
	metadata := s.views[ids.MetadataGroup]
	metadata.Voters, metadata.InStep = s.catalog.GetNodeIDs(), s.catalog.GetNodeIDs()
	require.Equal(t, []api.ProblemKind{api.ProblemNodeNotReady}, getKinds(s.buildStatus().Problems))
}
