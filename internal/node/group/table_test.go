package group_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
)

func TestDirtyGroupsAreTakenOnceInOrder(t *testing.T) {
	f := componenttest.NewFixture(t)
	first, second := f.AddFollower(), f.AddFollower()
	for g := f.Groups.TakeDirtyGroup(); g != nil; g = f.Groups.TakeDirtyGroup() {
		g.FlushConsensus()
	}
	second.RequestFlush()
	first.RequestFlush()
	second.RequestFlush()
	require.Same(t, second, f.Groups.TakeDirtyGroup())
	require.Same(t, first, f.Groups.TakeDirtyGroup())
	require.Nil(t, f.Groups.TakeDirtyGroup())
}

func TestOnlyALeaderReportsALogEndAcrossAGap(t *testing.T) {
	g := componenttest.NewFixture(t).AddReplicaWithGap(3)
	require.EqualValues(t, 3, g.GetPosition(true).LogEnd)
	require.Zero(t, g.GetPosition(false).LogEnd)
}

func TestLeakedInflightBytesViolateTheInvariants(t *testing.T) {
	f := componenttest.NewFixture(t)
	link := f.AddLeader(1).GetLink(2)
	require.NoError(t, f.Groups.CheckLinkInvariants(link))
	link.InflightBytes++
	require.EqualError(t, f.Groups.CheckLinkInvariants(link), "Link.InflightBytes is 1, but its parts add up to 0")
}
