package faults

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/test/lab/throttle"
)

func (c *cluster) getIncarnations() (incarnations []ids.Incarnation) {
	c.t.Helper()
	for _, id := range c.nodes {
		incarnations = append(incarnations, c.getReport(id).Incarnation)
	}
	return incarnations
}

func TestF12PowerLossOfAllNodes(t *testing.T) {
	c := startCluster(t, options{isEmulated: true, rate: 600, recordBytes: 4000, memoryLimit: "64MiB", topicConfig: compactedTopic})
	incarnations := c.getIncarnations()
	for round := range 8 {
		if segments := c.findFiles(1, ".seg"); round%2 == 0 {
			c.WaitUntil("node 1 creates a segment", func(context.Context) error {
				if !slices.ContainsFunc(c.findFiles(1, ".seg"), func(path string) bool { return !slices.Contains(segments, path) }) {
					return fmt.Errorf("it has %v", segments)
				}
				return nil
			})
		}
		c.cutPower(c.nodes...)
		c.Restart(c.nodes...)
		c.waitForAppends(20 + rand.Int64N(200))
	}
	for _, id := range c.nodes {
		require.Positive(t, c.hardware.GetUsage(int(id)).LostBytes, "unsynced bytes that node %d lost", id)
	}
	c.checkHistory()
	require.Equal(t, incarnations, c.getIncarnations(), "a torn write is not taken for damage")
}

// Only A has the newest acknowledged records when it forms a majority with C.
func TestF12PowerLossOfTheOnlyCurrentReplica(t *testing.T) {
	c := startCluster(t, options{isEmulated: true})
	nodeA, nodeB, nodeC := c.getRoles(loadGroup)
	c.Pause(nodeC)
	c.waitForAppends(200)
	c.cutPower(nodeA)
	c.Pause(nodeB)
	c.Restart(nodeA)
	c.Resume(nodeC)
	c.waitForAppends(50)
	c.Resume(nodeB)
	c.checkHistory()
}

func TestF13DamagedSegment(t *testing.T) {
	for name, damage := range map[string]func(*cluster, string){
		"flipped bit": func(c *cluster, path string) { c.flipBit(path, findBlockByte) },
		"truncated":   func(c *cluster, path string) { require.NoError(c.t, os.Truncate(path, c.getFileSize(path)/3)) },
		"deleted":     func(c *cluster, path string) { require.NoError(c.t, os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, options{groupCount: 1, recordBytes: largeRecordBytes, memoryLimit: "64MiB"})
			nodeA, nodeB, nodeC := c.getRoles(loadGroup)
			c.waitForAppends(1000) // more than the WAL keeps
			c.recorder.SetRate(50)
			c.Terminate(nodeC)
			damage(c, slices.MaxFunc(c.findFiles(nodeC, ".seg"), func(a, b string) int { return int(c.getFileSize(a) - c.getFileSize(b)) }))
			c.Restart(nodeC)
			for _, id := range []ids.Node{nodeC, nodeB, nodeC, nodeA} {
				c.transferLeader(loadGroup, id)
				c.waitForAppends(10)
			}
			c.checkHistory()
			report := c.getReport(nodeC)
			require.Positive(t, report.CatchUp.ReceivedBytes)
			if name == "flipped bit" {
				require.Positive(t, report.Counters.DamagedRangeCount)
			}
		})
	}
}

func TestF14ReplicaWithoutItsWritesDoesNotVote(t *testing.T) {
	for _, name := range []string{"empty disk", "rolled-back disk", "damaged WAL"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, options{isEmulated: true})
			nodeA, nodeB, nodeC := c.getRoles(loadGroup)
			incarnation := c.getReport(nodeB).Incarnation
			rollBack := c.saveData(nodeB)
			c.Restart(nodeB)
			c.waitUntilInStep()
			c.waitForAppends(200) // C witnesses B's second boot
			c.isolate(nodeC)
			c.waitForAppends(100)
			c.Kill(nodeA, nodeB)
			switch name {
			case "empty disk":
				c.Wipe(nodeB)
			case "rolled-back disk":
				rollBack()
			case "damaged WAL":
				require.NoError(t, os.Truncate(c.findFiles(nodeB, ".wal")[0], 4096))
			}
			c.healNetwork()
			c.Restart(nodeB)
			for deadline := time.Now().Add(observationPeriod); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				require.Zero(t, c.getReport(nodeB).LeaderCount+c.getReport(nodeC).LeaderCount)
			}
			c.Restart(nodeA)
			c.waitUntilInStep()
			require.NotEqual(t, incarnation, c.getReport(nodeB).Incarnation)
			c.transferLeader(loadGroup, nodeB)
			c.checkHistory()
		})
	}
}

// An operator replaces one disk after another, each as soon as the previous node is ready.
func TestF14ReadyNodeSurvivesTheNextEmptyDisk(t *testing.T) {
	c := startCluster(t, options{groupCount: 30, producerCount: 1})
	for _, id := range slices.Repeat(c.nodes, 2) {
		c.Wipe(id)
		c.Restart(id)
		c.waitUntilInStep(id)
	}
	c.checkHistory()
}

func TestF15SyncFailsOnce(t *testing.T) {
	for name, fault := range map[string]throttle.DiskFault{"WAL": throttle.DiskLosesSyncedWrite, "segment": throttle.DiskLosesSync} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, options{isEmulated: true, groupCount: 1, recordBytes: largeRecordBytes, memoryLimit: "64MiB"})
			nodeA, nodeB, nodeC := c.getRoles(loadGroup)
			c.Kill(nodeC)
			c.failOneSync(nodeB, fault)
			if fault == throttle.DiskLosesSync {
				c.waitForAppends(1000) // B's WAL releases the records of the failed sync
			}
			c.waitForAppends(20)
			c.recorder.SetRate(50)
			c.cutPower(nodeA, nodeB)
			c.Restart(nodeB, nodeC)
			c.waitUntilInStep(nodeB, nodeC) // B is the only source of what C missed
			c.waitForAppends(20)
			c.Wipe(nodeA)
			c.Restart(nodeA)
			c.checkHistory()
		})
	}
}

var crashCount = flag.Int("crashes", 25, "crashes in TestF16CrashDuringCatchUp")

func TestF16CrashDuringCatchUp(t *testing.T) {
	c := startCluster(t, options{isEmulated: true, isLong: true, rate: 900, recordBytes: 4000, memoryLimit: "64MiB", topicConfig: compactedTopic})
	_, _, nodeC := c.getRoles(loadGroup)
	incarnations := c.getIncarnations()
	c.setLimits(throttle.Limits{NetworkBytesPerSecond: 8 << 20}, nodeC)
	interruptedCount := 0
	for round := range *crashCount {
		if c.getReport(nodeC).CatchUp.GroupCount > 0 {
			interruptedCount++
		}
		if round%2 == 0 {
			c.cutPower(nodeC)
		}
		c.Kill(nodeC)
		c.waitForAppends(rand.Int64N(400))
		c.Restart(nodeC)
		if round%3 > 0 {
			c.waitForReport(nodeC, "has begun to backfill", func(report *node.Report) bool { return report.CatchUp.ReceivedBytes > 0 || report.IsReady })
		}
		time.Sleep(rand.N(400 * time.Millisecond))
	}
	c.logf("%d crashes interrupted a backfill", interruptedCount)
	require.Positive(t, interruptedCount)
	leftovers := slices.DeleteFunc(c.findFiles(nodeC, ".tmp"), func(path string) bool { return strings.HasSuffix(path, "manifest.tmp") })
	c.setLimits(throttle.Limits{}, nodeC)
	c.transferLeader(loadGroup, nodeC)
	c.checkHistory()
	require.Equal(t, incarnations, c.getIncarnations())
	c.WaitUntil("temporary files are removed", func(context.Context) error {
		if remaining := c.findFiles(nodeC, ".tmp"); slices.ContainsFunc(remaining, func(path string) bool { return slices.Contains(leftovers, path) }) {
			return fmt.Errorf("node %d has %v", nodeC, remaining)
		}
		return nil
	})
}
