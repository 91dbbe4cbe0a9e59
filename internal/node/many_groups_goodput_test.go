package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/loop"
)

// Memory holds only a few kB of each group, so the fixed cost of its sync exceeds that of its batches; see journal/many-busy-groups.md.
func TestOverloadOfManyGroupsKeepsHalfOfItsGoodputDuringTheirSyncs(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	const diskBytesPerSecond, period = 1 << 20, 5 * time.Second
	c := newTestCluster()
	c.memoryBytes = 12 << 20
	c.wrapLoop = func(m *testMember) loop.Loop { return m.newTimedDiskLoop(diskBytesPerSecond, 4*time.Millisecond) }
	s := newScenarioOn(t, c)
	groups := s.createTopicWithConfig("many", 500, nil)
	s.runFor(3 * time.Second)
	load := s.startOpenLoop(&openLoop{
		groups: groups, bytesPerSecond: 1.5 * diskBytesPerSecond, batchBytes: 500, randomBytes: 500, maxPendingBytes: 1 << 20, timeout: time.Minute,
	})
	s.runFor(period)
	firstBytes := load.acknowledgedBytes
	s.runFor(2 * period)
	laterBytes := (load.acknowledgedBytes - firstBytes) / 2
	require.Greater(t, laterBytes, firstBytes/10)
	var err error
	if laterBytes < firstBytes/2 {
		err = fmt.Errorf("the goodput fell from %d to %d bytes per %v", firstBytes, laterBytes, period)
	}
	expectedtest.RequireFailure(t, err, "the goodput fell")
}
