package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Under the race detector, this fails if code on a shard's thread changes state that is not that shard's.
func TestShardsAreIsolatedOnThreads(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			p := drawProfile(random)
			p.forcesShards, p.usesThreads, p.skipsInvariantChecks, p.skipsCompression = true, true, true, true
			p.maxGroupsPerTopic, p.producerCount, p.duration = 12, 24, 4*time.Second
			p.appendInterval, p.batchDelay = 40*time.Millisecond, 2*time.Millisecond
			p.evictsProducers, p.alternatesDeferral, p.alternatesWALBypass = seed == 1, seed == 2, seed == 3
			c := newCluster(random, p, nil)
			require.Nil(t, c.catchViolation(c.runRandomScenario))
		})
	}
}
