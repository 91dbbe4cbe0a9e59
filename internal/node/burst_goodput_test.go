package node

import (
	"fmt"
	"testing"
	"time"

	"pacelog/internal/expectedtest"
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
	var err error
	if percent := 100 * load.acknowledgedBytes / (diskRate * burstSeconds); percent < 80 {
		err = fmt.Errorf("the goodput is only %d%% of the disk", percent)
	}
	expectedtest.RequireFailure(t, err, "the goodput is only")
}
