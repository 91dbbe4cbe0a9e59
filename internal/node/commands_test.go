package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestMetadataIsDownOnlyWithoutAnotherLeader(t *testing.T) {
	c := startTestCluster(t)
	leaderID := c.members[0].node.GetGroupView(ids.MetadataGroup).Leader
	follower := c.members[leaderID%3]
	c.scheduler.RunFor(2 * metadataDownTimeout)
	require.False(t, follower.node.IsMetadataDown())

	c.isBlocked = func(a, _ *testMember) bool { return a == follower }
	follower.loop.Kill()
	require.NoError(t, follower.open())
	c.scheduler.RunFor(metadataDownTimeout / 2)
	require.False(t, follower.node.IsMetadataDown())
	c.scheduler.RunFor(metadataDownTimeout)
	require.True(t, follower.node.IsMetadataDown())
}
