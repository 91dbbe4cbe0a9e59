package catchupmodel

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// startReplay starts one consumer.
func (c *cluster) startReplay(firstGroupIndex int) {
	for _, m := range c.machines {
		if m.node != nil {
			c.replayFromNode(m, firstGroupIndex)
		}
	}
}

// replayFromNode reads the groups that source leads from their start, repeatedly, with one fetch in flight.
func (c *cluster) replayFromNode(source *machine, fetchCount int) {
	offsets := map[ids.Group]int64{}
	var fetchNext func()
	fetchNext = func() {
		request := &node.ReadRequest{Consistency: node.Linearizable, MaxBytes: 16 * mebibyte}
		fetchCount++
		for index := range c.groups {
			if group := c.groups[(index+fetchCount)%len(c.groups)]; source.node.GetGroupView(group).Leader == source.id {
				request.Groups = append(request.Groups,
					node.GroupRead{Group: group, Offset: offsets[group], MaxBytes: mebibyte, Term: node.NoTerm})
			}
		}
		request.Done = func() {
			byteCount := 0
			for _, part := range request.Groups {
				for _, chunk := range part.Chunks {
					byteCount += len(chunk)
				}
				if offsets[part.Group] = part.NextOffset; part.Err != nil || part.NextOffset >= part.Position.LogEnd {
					offsets[part.Group] = part.Position.LogStart
				}
			}
			if c.clock.Now() > c.restartTime {
				c.replayedBytes += byteCount
			}
			const decodeTime = time.Millisecond
			roundTrip := 2*c.oneWayDelay + drawExponential(c.random, c.jitter) + drawExponential(c.random, c.jitter)
			c.runAt(source.egress.enqueueBytes(c.clock.Now(), byteCount, c.getLinkRate())+roundTrip+decodeTime, fetchNext)
		}
		source.node.Read(request)
	}
	fetchNext()
}

// Quiet groups keep seconds of records in memory, and one response with all of them would fill the link.
func TestReplayFromMemoryOnASlowLinkHoldsTheLatencyTarget(t *testing.T) {
	t.Parallel()
	measured := startCluster(t, newScenario(setQueueDisk(100*mebibyte, time.Millisecond), func(s *scenario) {
		s.groupCount, s.skew, s.liveBytesPerSecond, s.backlogBytes, s.absence = 40, 0, 0.5e6, 12e6, 8*time.Second
		s.linkBytesPerSecond, s.replayCount = 20*mebibyte, 2
	}), 1).measureCatchUp()
	t.Logf("p99 %v, and %v before the restart; replays %.1f MB/s", measured.worstP99, measured.controlP99, measured.replayBytesPerSecond/1e6)
	require.Less(t, max(measured.controlP99, measured.worstP99), 50*time.Millisecond, "in virtual time")
	require.Greater(t, measured.replayBytesPerSecond, 4e6)
}

const laggingLiveBytesPerSecond = 30e6

// measureLaggingConsumers returns the total rate of consumers that read old records. The network's jitter begins during their
// reads, so the nodes cannot have learned it before them. Consumers that share a topic's groups reach its end only if that
// rate exceeds the producers'.
func measureLaggingConsumers(t *testing.T, consumerCount int) (bytesPerSecond float64) {
	c := startCluster(t, newScenario(setQueueDisk(800*mebibyte, 500*time.Microsecond), func(s *scenario) {
		s.groupCount, s.liveBytesPerSecond, s.batchRecordCount, s.backlogBytes = 30, laggingLiveBytesPerSecond, 16, 100e6
		s.linkBytesPerSecond, s.schedulingDelay = 400e6, 4*time.Millisecond
	}), byte(*seed))
	const duration = 5 * time.Second
	c.preloadBacklog()
	c.restartTime = c.clock.Now() + duration // the replayed bytes count from then
	for index := range consumerCount {
		c.startReplay(index)
	}
	c.clock.After(time.Second, func() { c.jitter = 10 * time.Millisecond })
	c.runLiveLoad("the end of the measurement", func() bool { return c.clock.Now() > c.restartTime+duration })
	bytesPerSecond = float64(c.replayedBytes) / duration.Seconds()
	t.Logf("p99 %v; replays %.1f MB/s", getQuantile(c.latencies[1], 0.99), bytesPerSecond/1e6)
	return bytesPerSecond
}

func TestLaggingConsumerGroupOnANoisyNetworkOutpacesTheProducers(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("takes seconds of processor time")
	}
	require.Greater(t, measureLaggingConsumers(t, 4), laggingLiveBytesPerSecond)
}

func TestSoleLaggingConsumerOnANoisyNetworkOutpacesTheProducers(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("takes seconds of processor time")
	}
	var err error
	if bytesPerSecond := measureLaggingConsumers(t, 1); bytesPerSecond <= laggingLiveBytesPerSecond {
		err = fmt.Errorf("the lag grows: the consumer reads %.0f bytes/s, and the producers append %.0f", bytesPerSecond, laggingLiveBytesPerSecond)
	}
	expectedtest.RequireFailure(t, err, "the lag grows")
}
