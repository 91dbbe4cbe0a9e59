package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/leadership"
	"pacelog/internal/node/componenttest"
)

func TestSlowNodePrefersItsGroupsOnlyIfTheOthersCommitWithoutIt(t *testing.T) {
	const latencyTarget = 50 * time.Millisecond
	f := componenttest.NewFixture(t)
	var monitor Monitor
	monitor.Init(f.Context, Dependencies{Peers: f.Peers, Groups: f.Groups})
	f.AddFollower()
	monitor.health = leadership.Health{BytesPerSecond: 1 << 20, Delay: latencyTarget}
	require.False(t, monitor.shouldPreferLedGroups(latencyTarget))
	monitor.health.Delay = time.Second
	require.True(t, monitor.shouldPreferLedGroups(latencyTarget))
	f.Peers.FindPeer(3).Health.Delay = time.Second
	require.False(t, monitor.shouldPreferLedGroups(latencyTarget))
}
