package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

type catchUpResult struct {
	// The worst p99 of any 5 s, with the node down and during its catch-up.
	baseP99, catchUpP99 time.Duration
	duration            time.Duration
	isInStep            bool
}

// startEvenLoad sends incompressible batches to the groups in turn. takeP99 covers the appends since its previous call.
func (s *scenario) startEvenLoad(groups []ids.Group, batchBytes int, bytesPerSecond int64) (takeP99 func() time.Duration) {
	interval := time.Second * time.Duration(len(groups)*batchBytes) / time.Duration(bytesPerSecond)
	var connections []*testConnection
	for _, id := range groups {
		leader := s.members[s.leader.node.GetGroupView(id).Leader-1]
		connections = append(connections, leader.connectTo(id, batchBytes).sendEvery(interval))
		s.scheduler.RunFor(interval / time.Duration(len(groups)))
	}
	return func() time.Duration {
		var total testConnection
		for _, c := range connections {
			total.latencies, c.latencies = append(total.latencies, c.latencies...), nil
		}
		for _, m := range s.members {
			m.received = nil
		}
		return total.takeP99()
	}
}

// measureCatchUp returns a node to a cluster whose incompressible appends take loadPercent of each disk's bandwidth,
// before they are written a second time.
func measureCatchUp(t *testing.T, diskRate, loadPercent int64) (result catchUpResult) {
	const groupCount, batchBytes, window, timeout = 20, 4000, 5 * time.Second, 2 * time.Minute
	s := newScenarioWithTimedDisks(t, diskRate)
	groups := s.createTopicWithConfig("loaded", groupCount, nil)
	s.cutPower(s.third)
	s.runFor(3 * time.Second)
	takeP99 := s.startEvenLoad(groups, batchBytes, diskRate*loadPercent/100)
	measureP99 := func() time.Duration {
		s.runFor(window)
		return takeP99()
	}
	result.baseP99 = max(measureP99(), measureP99())
	s.start(s.third)
	for ; !result.isInStep && result.duration < timeout; result.duration += window {
		result.catchUpP99 = max(result.catchUpP99, measureP99())
		result.isInStep = s.third.node.status.BuildReport(nil).IsReady
	}
	return result
}

func TestCatchUpOnSlowDisksKeepsTheLatencyTarget(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	const latencyTarget = 50 * time.Millisecond
	for _, setup := range []struct{ diskRate, loadPercent int64 }{{10 << 20, 20}, {10 << 20, 30}, {8 << 20, 15}} {
		t.Run(fmt.Sprintf("%d percent of %d MiB per second", setup.loadPercent, setup.diskRate>>20), func(t *testing.T) {
			result := measureCatchUp(t, setup.diskRate, setup.loadPercent)
			require.True(t, result.isInStep)
			require.Less(t, result.baseP99, latencyTarget)
			require.LessOrEqual(t, result.catchUpP99, latencyTarget)
		})
	}
}

func TestCatchUpEndsBesideALoadThatNeedsMostOfTheDisks(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	require.True(t, measureCatchUp(t, 4<<20, 45).isInStep)
}
