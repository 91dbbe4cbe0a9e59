package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
)

func TestChoosePlan(t *testing.T) {
	gap := segment.Range{Start: 1000, End: 2000}
	newCandidate := func(node ids.Node, change func(*candidate)) candidate {
		c := candidate{bytesPerSecond: 10 * mebibyte, offer: offer{
			Source: Source{Node: node, IsLeader: node == leaderID}, start: gap.Start,
			estimate: segment.Estimate{End: gap.End, StoredBytes: 100 * mebibyte},
		}}
		if change != nil {
			change(&c)
		}
		return c
	}
	compactTo := func(bytes int64) func(*candidate) {
		return func(c *candidate) { c.estimate.CompactedEnd, c.estimate.StoredBytes = 1900, bytes }
	}
	tests := []struct {
		name              string
		leader, follower  func(*candidate)
		current, expected ids.Node
		form              string
	}{
		{"follower before leader", nil, nil, ids.NoNode, followerID, formEntries},
		{"idle leader before busy follower", nil, func(c *candidate) { c.streamCount = 3 }, ids.NoNode, leaderID, formEntries},
		{"small snapshot", compactTo(20 * mebibyte), nil, ids.NoNode, leaderID, formSnapshot},
		{"snapshot that saves little", compactTo(95 * mebibyte), nil, ids.NoNode, followerID, formEntries},
		{"small snapshot on a slow source", func(c *candidate) { compactTo(20 * mebibyte)(c); c.bytesPerSecond = mebibyte }, nil, ids.NoNode, followerID, formEntries},
		{"holding less is not cheaper", func(c *candidate) { c.estimate = segment.Estimate{End: 1100, StoredBytes: 10 * mebibyte} }, nil, ids.NoNode, followerID, formEntries},
		{"follower lacks the start", nil, func(c *candidate) { c.estimate = segment.Estimate{End: gap.Start} }, ids.NoNode, leaderID, formEntries},
		{"small gain keeps the source", nil, nil, leaderID, leaderID, formEntries},
		{"large gain changes the source", nil, func(c *candidate) { c.bytesPerSecond = mebibyte }, followerID, leaderID, formEntries},
	}
	for _, test := range tests {
		chosen, ok := choosePlan(gap, []candidate{newCandidate(leaderID, test.leader), newCandidate(followerID, test.follower)}, test.current)
		require.True(t, ok, test.name)
		require.Equal(t, test.expected, chosen.source, test.name)
		require.Equal(t, test.form, chosen.form, test.name)
	}
	_, ok := choosePlan(segment.Range{Start: 500, End: 2000}, []candidate{newCandidate(leaderID, nil)}, ids.NoNode)
	require.False(t, ok)
}

func TestPriorityOrder(t *testing.T) {
	ordered := []priority{
		getPriority(true, 2, 1000*mebibyte, 0, 0),
		getPriority(false, 1, 500*mebibyte, 0, 0),
		getPriority(false, 2, 100_000*mebibyte, 0, redundancyAgingPeriod),
		getPriority(false, 2, mebibyte, 0, 0),
		getPriority(false, 2, 20*mebibyte, 0, 9*sizeAgingPeriod),
		getPriority(false, 2, 3*mebibyte, 0, 0),
	}
	for index := range len(ordered) - 1 {
		require.True(t, ordered[index].isBefore(ordered[index+1]), index)
		require.False(t, ordered[index+1].isBefore(ordered[index]), index)
	}
}

func TestImportantGapDoesNotWaitForLessImportantStreams(t *testing.T) {
	running := make([]priority, maxStreamCount)
	for index := range running {
		running[index] = getPriority(false, 2, mebibyte, 0, 0)
	}
	require.False(t, canStartStream(getPriority(false, 2, 1, 0, 0), running))
	require.True(t, canStartStream(getPriority(false, 2, 1, 0, 0), running[1:]))
	require.True(t, canStartStream(getPriority(true, 2, mebibyte, 0, 0), running))
}

func TestWindowStaysBetweenFloorAndCap(t *testing.T) {
	const targetDelay = 4 * time.Millisecond
	w := window{bytes: initialWindowBytes, maxBytes: 4 * mebibyte, usedBytes: 1}
	adjustRepeatedly := func(requestBytes int64, queueDelay time.Duration) int64 {
		for range 100 {
			w.hasRoom(requestBytes)
			w.adjustSize(queueDelay, targetDelay)
		}
		return w.getBytes()
	}
	require.EqualValues(t, initialWindowBytes, adjustRepeatedly(1, 0), "an unused window must not grow")
	require.EqualValues(t, 4*mebibyte, adjustRepeatedly(8*mebibyte, 0))
	require.EqualValues(t, minWindowBytes, adjustRepeatedly(8*mebibyte, time.Second))
}

func TestQueueDelayIgnoresOneBusyPeerAndFollowsPathChanges(t *testing.T) {
	estimator := delayEstimator{byPeer: map[ids.Node]*pathDelay{}}
	now := time.Second
	recordSamples := func(isUnloaded bool, milliseconds ...time.Duration) time.Duration {
		for range 200 {
			now += tickInterval
			for peer, roundTrip := range milliseconds {
				estimator.recordSample(now, ids.Node(peer), roundTrip*time.Millisecond, isUnloaded)
			}
		}
		return estimator.getQueueDelay(now).Round(time.Millisecond)
	}
	require.Zero(t, recordSamples(false, 1, 1, 8))
	require.Zero(t, recordSamples(false, 90, 1, 8))
	require.Equal(t, 5*time.Millisecond, recordSamples(false, 6, 6, 13))
	require.Zero(t, recordSamples(true, 6, 6, 13))
}

func TestReplayLimitFollowsBurstsOfQueueing(t *testing.T) {
	const targetDelay = 4 * time.Millisecond
	limit := newPacer(0).replay
	adjustRepeatedly := func(burstDelay time.Duration) float64 {
		for tick := range 400 {
			limit.idleTickCount = 0
			if tick%10 == 0 {
				limit.adjustBytes(burstDelay, targetDelay, false)
			} else {
				limit.adjustBytes(0, targetDelay, false)
			}
		}
		return limit.bytes
	}
	require.EqualValues(t, maxReplayBytes, adjustRepeatedly(time.Millisecond))
	require.EqualValues(t, minReplayBytes, adjustRepeatedly(30*time.Millisecond))
}

func TestReplayLimitReturnsToOneSpanBesideABackfill(t *testing.T) {
	limit := replayLimit{bytes: maxReplayBytes}
	for range 100 {
		limit.idleTickCount = 0
		limit.adjustBytes(0, 4*time.Millisecond, true)
	}
	require.InEpsilon(t, spanReplayBytes, limit.bytes, 2*replayGain)
}

func TestReplayLimitStaysAtWhatTheLinkHasCarried(t *testing.T) {
	for bytesPerSecond, expectedBytes := range map[float64]float64{1e6: minReplayBytes, 15e6: 60e3, 1e9: smallReplayBytes} {
		limit := replayLimit{bytes: minReplayBytes}
		limit.raiseToThroughput(bytesPerSecond, 4*time.Millisecond, true)
		require.InDelta(t, expectedBytes, limit.bytes, 1)
	}
	for bytesPerSecond, expectedBytes := range map[float64]float64{1e6: minReplayBytes, 100e6: 800e3, 1e9: maxReplayBytes} {
		limit := replayLimit{bytes: minReplayBytes}
		limit.raiseToThroughput(bytesPerSecond, 4*time.Millisecond, false)
		require.InDelta(t, expectedBytes, limit.bytes, 1)
	}
}
