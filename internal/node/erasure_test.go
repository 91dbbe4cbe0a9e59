package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestErasureDeadlineHoldsDuringOverload(t *testing.T) {
	t.Parallel()
	for _, policy := range []string{"delete", "compact"} {
		t.Run(policy, func(t *testing.T) {
			t.Parallel()
			checkErasureBesideFlood(t, policy)
		})
	}
}

func checkErasureBesideFlood(t *testing.T, floodPolicy string) {
	const diskRate, keyCount, maxLag = 4 << 20, 1000, 24 * time.Second
	s := newScenarioWithTimedDisks(t, diskRate)
	s.setCompactionAllowance(512 << 10)
	flooded := s.createTopicWithConfig("flooded", 10, map[string]string{
		"cleanup.policy": floodPolicy, "compaction.retain.bytes": "262144",
	})
	id := s.createTopicWithConfig("erased", 1, map[string]string{
		"cleanup.policy": "compact", "max.compaction.lag.ms": fmt.Sprint(maxLag.Milliseconds()),
	})[0]
	for index := range keyCount {
		prefix := fmt.Sprint("kept", index)
		if index%100 == 0 {
			prefix = fmt.Sprint("secret", index)
		}
		s.appendRandomValue(id, fmt.Sprint(index), prefix)
	}
	for index := 0; index < keyCount; index += 100 {
		s.appendRandomValue(id, fmt.Sprint(index), "replacement")
	}

	s.startOpenLoop(&openLoop{
		groups: flooded, bytesPerSecond: 1.5 * diskRate, batchBytes: 8000, randomBytes: 8000,
		maxPendingBytes: 1 << 20, timeout: time.Minute,
	})
	s.runFor(maxLag)
	for index, m := range s.members {
		files := m.fs.Clone()
		for _, file := range files.ListFiles() {
			if strings.Contains(file.Path, "/wal/") { // The deadline does not cover it.
				require.NoError(t, files.Remove(file.Path))
			}
		}
		require.True(t, isTextStored(t, files, "kept999"), "member %d", index)
		require.False(t, isTextStored(t, files, "secret"), "member %d", index)
	}
}
