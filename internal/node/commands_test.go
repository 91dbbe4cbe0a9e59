package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/metadata"
)

func TestMetadataIsDownOnlyWithoutAnotherLeader(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	leaderID := c.members[0].node.GetGroupView(ids.MetadataGroup).Leader
	follower := c.members[leaderID%3]
	c.scheduler.RunFor(2 * metadata.MetadataDownTimeout)
	require.False(t, follower.node.IsMetadataDown())

	c.isBlocked = func(a, _ *testMember) bool { return a == follower }
	follower.loop.Kill()
	require.NoError(t, follower.open())
	c.scheduler.RunFor(metadata.MetadataDownTimeout / 2)
	require.False(t, follower.node.IsMetadataDown())
	c.scheduler.RunFor(metadata.MetadataDownTimeout)
	require.True(t, follower.node.IsMetadataDown())
}
