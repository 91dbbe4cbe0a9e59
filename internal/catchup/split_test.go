package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	splitGapBytes        = 40 * mebibyte
	slowSourceRate       = 10e6
	singleSourceDuration = splitGapBytes * time.Second / slowSourceRate
)

// newSplitCluster returns a receiver that is much faster than the disks of its sources, with one large gap.
func newSplitCluster(t *testing.T, sourceCount int) *testCluster {
	c := newTestCluster(t, 1+sourceCount, Options{DisablePacing: true})
	for _, source := range c.nodes[1:] {
		source.jobTime = maxChunkBytes * time.Second / slowSourceRate
	}
	c.addGroup(testGroup, splitGapBytes)
	return c
}

func TestOneLargeGapUsesAllSources(t *testing.T) {
	t.Parallel()
	for sourceCount, maxDuration := range map[int]time.Duration{2: singleSourceDuration * 7 / 10, 4: singleSourceDuration * 6 / 10} {
		c := newSplitCluster(t, sourceCount)
		require.Less(t, c.runUntilIdle(), maxDuration)
		require.Less(t, c.getStatus().ReceivedBytes, int64(splitGapBytes*11/10))
		c.requireComplete()
	}
}

func TestSplitGapOutlastsEitherSource(t *testing.T) {
	t.Parallel()
	for failedIndex := 1; failedIndex <= 2; failedIndex++ {
		c := newSplitCluster(t, 2)
		receiver := c.receiver.engine.receiver
		require.True(t, c.clock.RunUntil(func() bool { return len(receiver.running) == 2 }, time.Second))
		c.clock.RunFor(300 * time.Millisecond)
		require.InDelta(t, splitGapBytes-c.getStatus().ReceivedBytes, c.receiver.engine.GetProgress(testGroup).RemainingBytes, 2*mebibyte)
		c.nodes[failedIndex].killProcess()
		require.Less(t, c.runUntilIdle(), singleSourceDuration*13/10)
		require.Empty(t, receiver.backfillsByGroup)
		c.requireComplete()
	}
}

func TestSourceThatWasSlowAtTheStartSharesALargeGap(t *testing.T) {
	t.Parallel()
	c := newSplitCluster(t, 2)
	c.receiver.engine.receiver.recordSourceSpeed(leaderID, mebibyte, time.Second)
	require.Less(t, c.runUntilIdle(), singleSourceDuration*8/10)
	c.requireComplete()
}
