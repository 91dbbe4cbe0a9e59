package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestSourceIsLimitedByItsDiskOnlyIfTheReceiverIsFaster(t *testing.T) {
	t.Parallel()
	for _, isReceiverFast := range []bool{false, true} {
		c := newTestCluster(t, 2, Options{})
		source := c.nodes[leaderID]
		if source.jobTime = 50 * time.Millisecond; !isReceiverFast {
			c.receiver.ingress.bytesPerSecond = 3e6
		}
		for group := range ids.Group(4) {
			c.addGroup(group, 8*mebibyte)
		}
		c.clock.RunFor(time.Second)
		require.True(t, source.engine.IsSending())
		require.Equal(t, isReceiverFast, source.engine.CountWaitingReceivers() == 1)
		c.runUntilIdle()
		require.Zero(t, source.engine.CountWaitingReceivers())
	}
}
