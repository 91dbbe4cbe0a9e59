package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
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

func TestIdleSourceSharesOneOfSeveralLargeGaps(t *testing.T) {
	t.Parallel()
	const gapCount = 3
	c := newTestCluster(t, 3, Options{DisablePacing: true})
	c.receiver.engine.SetMaxInflightBytes(8 * mebibyte)
	for _, source := range c.nodes[1:] {
		diskQueue := link{bytesPerSecond: slowSourceRate}
		source.loop.GetDoneDelay = func() time.Duration { return diskQueue.enqueueBytes(c.clock.Now(), maxChunkBytes) }
	}
	for index := range ids.Group(gapCount) {
		c.addGroup(testGroup+index, splitGapBytes/2)
	}
	c.receiver.engine.receiver.recordSourceSpeed(leaderID, mebibyte/8, time.Second)
	require.Less(t, c.runUntilIdle(), gapCount*singleSourceDuration/2*8/10)
	c.requireComplete()
}
