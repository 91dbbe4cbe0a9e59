package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASourceWithASlowDiskIsLimitedByIt(t *testing.T) {
	t.Parallel()
	for _, isSourceSlow := range []bool{false, true} {
		c := newTestCluster(t, 2, Options{})
		source := c.nodes[leaderID]
		if isSourceSlow {
			source.jobTime = 50 * time.Millisecond
		} else {
			c.receiver.ingress.bytesPerSecond = 3e6
		}
		c.addGroup(testGroup, 8*mebibyte)
		c.clock.RunFor(time.Second)
		require.True(t, source.engine.IsSending())
		require.Equal(t, isSourceSlow, source.engine.IsLimitedByDisk())
		c.runUntilIdle()
		require.False(t, source.engine.IsLimitedByDisk())
	}
}
