package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstGetsFourFifthsOfTheDisk(t *testing.T) {
	t.Parallel()
	const diskRate, burstSeconds = 10 << 20, 6
	s := newScenarioWithTimedDisks(t, diskRate)
	load := s.startOpenLoop(&openLoop{
		groups: s.createTopicWithConfig("burst", 10, nil), bytesPerSecond: 1.5 * diskRate, batchBytes: 8000, randomBytes: 8000,
		maxPendingBytes: 1 << 20, timeout: time.Minute,
	})
	s.runFor(burstSeconds * time.Second)
	require.GreaterOrEqual(t, 100*load.acknowledgedBytes/(diskRate*burstSeconds), 80)
}
