package group_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
)

func TestDirtyGroupsAreTakenOnceInOrder(t *testing.T) {
	f := componenttest.NewFixture(t)
	first, second := f.AddFollower(), f.AddFollower()
	shard := f.Groups.GetShard(first.ID)
	for g := shard.TakeDirtyGroup(); g != nil; g = shard.TakeDirtyGroup() {
		g.FlushConsensus()
	}
	second.MarkDirty()
	first.MarkDirty()
	second.MarkDirty()
	require.Same(t, second, shard.TakeDirtyGroup())
	require.Same(t, first, shard.TakeDirtyGroup())
	require.Nil(t, shard.TakeDirtyGroup())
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
	link.AddInflightBytes(1)
	require.EqualError(t, f.Groups.CheckLinkInvariants(link), "Link.InflightBytes is 1, but its parts add up to 0")
}
