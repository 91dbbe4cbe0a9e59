package faults

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/test/lab/throttle"
)

var (
	randomDuration    = flag.Duration("duration", 40*time.Second, "length of TestRandomFaults")
	randomSeed        = flag.Uint64("seed", 1, "seed of its choice of faults")
	randomNodeCount   = flag.Int("nodes", 3, "its nodes")
	randomGroupCount  = flag.Int("groups", 12, "its log groups")
	randomNodeRate    = flag.Int("node-rate", 300, "its appends per second and node")
	randomRetainBytes = flag.Int("retain-bytes", 4<<20, "its retention per group, of which the newest third is not compacted")
)

var labProfile = throttle.Limits{DiskBytesPerSecond: 100 << 20, SyncLatency: time.Millisecond, NetworkBytesPerSecond: 1e9 / 8, Delay: 500 * time.Microsecond}

// randomFault starts a fault of one node. Every fault ends by repairAll.
type randomFault struct {
	name string
	// losesData marks a fault that removes a durable copy, and so starts only when all replicas are in step.
	losesData bool
	start     func(c *cluster, id ids.Node, random *rand.Rand)
}

func newDiskFault(name string, fault throttle.DiskFault) randomFault {
	return randomFault{name: name, start: func(c *cluster, id ids.Node, _ *rand.Rand) { c.setDiskFault(id, fault) }}
}

// flipRandomBits kills a node, changes one bit in each of a few files, and returns their paths.
func (c *cluster) flipRandomBits(id ids.Node, suffix string, fileCount int, random *rand.Rand) []string {
	c.Kill(id)
	paths := c.findFiles(id, suffix)
	random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	paths = paths[:min(len(paths), fileCount)]
	for _, path := range paths {
		share := random.Float64()
		c.flipBit(path, func(content []byte) int { return int(share * float64(len(content))) })
	}
	return paths
}

var randomFaults = []randomFault{
	{name: "kill", start: func(c *cluster, id ids.Node, _ *rand.Rand) { c.Kill(id) }},
	// At the per-server load the backlog makes the node bypass its WAL, often until the next fault.
	{name: "long outage", start: func(c *cluster, id ids.Node, _ *rand.Rand) { c.Kill(id); time.Sleep(12 * time.Second) }},
	{name: "terminate", start: func(c *cluster, id ids.Node, _ *rand.Rand) { c.Terminate(id) }},
	{name: "pause", start: func(c *cluster, id ids.Node, _ *rand.Rand) { c.Pause(id) }},
	{name: "power loss", start: func(c *cluster, id ids.Node, _ *rand.Rand) { c.cutPower(id) }},
	{name: "power loss of all nodes", start: func(c *cluster, _ ids.Node, _ *rand.Rand) { c.cutPower(c.nodes...) }},
	{name: "isolation", start: func(c *cluster, id ids.Node, _ *rand.Rand) { c.isolate(id) }},
	{name: "no incoming packets", start: func(c *cluster, id ids.Node, _ *rand.Rand) { c.blockIncoming(id) }},
	{name: "no outgoing packets", start: func(c *cluster, id ids.Node, _ *rand.Rand) { c.block(id, c.getOthers(id)...) }},
	{name: "one link down", start: func(c *cluster, id ids.Node, random *rand.Rand) {
		peer := c.getOthers(id)[random.IntN(len(c.nodes)-1)]
		c.block(id, peer)
		c.block(peer, id)
	}},
	{name: "slow disk", start: func(c *cluster, id ids.Node, _ *rand.Rand) {
		limits := labProfile
		limits.DiskBytesPerSecond, limits.SyncLatency = 5<<20, 30*time.Millisecond
		c.setLimits(limits, id)
	}},
	newDiskFault("hanging disk", throttle.DiskHangs),
	newDiskFault("I/O errors", throttle.DiskFails),
	newDiskFault("full disk", throttle.DiskFull),
	newDiskFault("lost segment sync", throttle.DiskLosesSync),
	newDiskFault("lost WAL write", throttle.DiskLosesSyncedWrite),
	{name: "wipe", losesData: true, start: func(c *cluster, id ids.Node, _ *rand.Rand) { c.Wipe(id) }},
	{name: "rollback", losesData: true, start: func(c *cluster, id ids.Node, _ *rand.Rand) {
		rollBack := c.saveData(id)
		c.Restart(id)
		c.waitUntilInStep(id)
		rollBack()
	}},
	{name: "bit flips in segments", losesData: true, start: func(c *cluster, id ids.Node, random *rand.Rand) {
		for _, path := range c.flipRandomBits(id, ".seg", 10, random) {
			group, _, _ := strings.Cut(filepath.Base(filepath.Dir(path)), "-")
			c.damagedGroups = append(c.damagedGroups, group)
		}
	}},
	{name: "bit flips in the WAL", losesData: true, start: func(c *cluster, id ids.Node, random *rand.Rand) { c.flipRandomBits(id, ".wal", 3, random) }},
}

func (c *cluster) repairAll() {
	c.healNetwork()
	c.setLimits(labProfile, c.nodes...)
	var stopped []ids.Node
	for _, id := range c.nodes {
		if c.setDiskFault(id, throttle.DiskHealthy); c.GetNode(id).IsRunning() {
			c.Resume(id)
		} else {
			stopped = append(stopped, id)
		}
	}
	c.Restart(stopped...)
}

// TestRandomFaults injects one or two faults at a time, often while replicas still catch up from the previous ones.
func TestRandomFaults(t *testing.T) {
	c := startCluster(t, options{
		isEmulated: true, isLong: true, nodeCount: *randomNodeCount, groupCount: *randomGroupCount, rate: *randomNodeRate * *randomNodeCount,
		topicConfig: map[string]string{
			"cleanup.policy": "compact,delete", "retention.bytes": strconv.Itoa(*randomRetainBytes), "compaction.retain.bytes": strconv.Itoa(*randomRetainBytes / 3),
		},
	})
	c.setLimits(labProfile, c.nodes...)
	random := rand.New(rand.NewPCG(*randomSeed, 0))
	sleepUpTo := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
	faultCounts := map[string]int{}
	for c.recorder.GetElapsed() < *randomDuration {
		targets := random.Perm(len(c.nodes))[:1+random.IntN(3)/2]
		for index, target := range targets {
			fault, id := randomFaults[random.IntN(len(randomFaults))], c.nodes[target]
			if fault.losesData && index > 0 || !c.GetNode(id).IsRunning() {
				break
			}
			if fault.losesData {
				c.waitUntilRepaired()
			}
			c.logf("%s, node %d; %d acknowledged", fault.name, id, c.recorder.GetAcknowledgedCount())
			faultCounts[fault.name]++
			fault.start(c, id, random)
			sleepUpTo(4 * time.Second)
			if fault.losesData {
				break
			}
		}
		c.repairAll()
		c.logf("repaired")
		c.waitForAppends(5)
		sleepUpTo(8 * time.Second)
	}
	for _, name := range slices.Sorted(maps.Keys(faultCounts)) {
		c.logf("%d times: %s", faultCounts[name], name)
	}
	require.NotEmpty(t, faultCounts)
	c.checkHistory()
}

// waitUntilRepaired compares the replicas of the damaged groups, which reads all their segments, until no
// damage is left, and waits until all replicas are in step.
func (c *cluster) waitUntilRepaired() {
	c.t.Helper()
	for _, group := range c.damagedGroups {
		c.WaitUntil("all replicas of "+group+" are complete", func(ctx context.Context) error {
			result, err := c.GetClient().VerifyGroup(ctx, group)
			if err != nil {
				return err
			}
			require.Empty(c.t, result.Difference, group)
			if len(result.Skipped) > 0 {
				return fmt.Errorf("%v", result.Skipped)
			}
			return nil
		})
	}
	c.damagedGroups = nil
	c.waitUntilInStep()
}
