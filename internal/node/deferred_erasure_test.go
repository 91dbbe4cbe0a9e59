package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetainedFilesMeetTheErasureDeadlineDuringOverload(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for _, groupCount := range []int{2, 10} {
		t.Run(fmt.Sprint(groupCount, " flooded groups"), func(t *testing.T) { checkErasureOfRetainedFiles(t, groupCount) })
	}
}

func checkErasureOfRetainedFiles(t *testing.T, groupCount int) {
	const diskRate, maxLag = 4 << 20, 24 * time.Second
	s := newScenarioWithTimedDisks(t, diskRate)
	flooded := s.createTopicWithConfig("flooded", groupCount, nil)
	id := s.createTopicWithConfig("erased", 1, map[string]string{
		"cleanup.policy": "compact", "max.compaction.lag.ms": fmt.Sprint(maxLag.Milliseconds()),
	})[0]
	s.startOpenLoop(&openLoop{
		groups: flooded, bytesPerSecond: 1.5 * diskRate, batchBytes: 8000, randomBytes: 8000,
		maxPendingBytes: 1 << 20, timeout: time.Minute,
	})
	s.runFor(5 * time.Second)
	require.True(t, s.leader.node.deferral.GetStatus().IsDeferring)
	s.appendRandomValue(id, "key", "secret")
	s.appendRandomValue(id, "key", "replacement")
	s.runFor(maxLag)
	for _, m := range s.members {
		require.False(t, isTextStored(t, m.fs.Clone(), "secret"), "node %d", m.id)
	}
}
