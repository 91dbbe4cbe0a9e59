package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/loop"
)

// awaitReadinessUnderLoad returns a node, whose disk has diskPercent of the others' bandwidth, to incompressible appends
// that are offered at loadPercent of that bandwidth.
func awaitReadinessUnderLoad(t *testing.T, diskPercent, loadPercent int64) error {
	const diskRate, timeout = 6 << 20, 50 * time.Second
	c := newTestCluster()
	c.memoryBytes = 64 << 20
	var returning *testMember
	c.wrapLoop = func(m *testMember) loop.Loop {
		if m == returning {
			return m.newTimedDiskLoop(diskRate*diskPercent/100, 300*time.Microsecond)
		}
		return m.newTimedDiskLoop(diskRate, 300*time.Microsecond)
	}
	s := newScenarioOn(t, c)
	groups := s.createTopicWithConfig("loaded", 20, nil)
	returning = s.third
	s.cutPower(returning)
	s.runFor(3 * time.Second)
	s.startOpenLoop(&openLoop{
		groups: groups, bytesPerSecond: float64(diskRate * loadPercent / 100), batchBytes: 8000, randomBytes: 8000,
		maxPendingBytes: 4 << 20, timeout: 10 * time.Second,
	})
	s.runFor(3 * time.Second)
	s.start(returning)
	for range timeout / time.Second {
		s.runFor(time.Second)
		for _, m := range s.members {
			m.received = nil
		}
		if returning.node.status.BuildReport(nil).IsReady {
			return nil
		}
	}
	return errors.New("the returning node is not ready")
}

func TestCatchUpEndsUnderOverload(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	require.NoError(t, awaitReadinessUnderLoad(t, 100, 150))
}

func TestCatchUpEndsOnASlowerDiskThatTakesTheLoad(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	require.NoError(t, awaitReadinessUnderLoad(t, 80, 60))
}

func TestCatchUpEndsOnASlowerDiskUnderOverload(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	expectedtest.RequireFailure(t, awaitReadinessUnderLoad(t, 80, 150), "is not ready")
}
