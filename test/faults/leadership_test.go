package faults

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/test/lab/throttle"
)

// observationPeriod is several times the longest timeout that can start an election.
const observationPeriod = 6 * time.Second

// requireStableLeader requires that leader keeps the load group, in one term, during action and while
// appends go on for observationPeriod.
func (c *cluster) requireStableLeader(leader ids.Node, action func()) {
	c.t.Helper()
	before := c.getReplica(leader, loadGroup)
	action()
	time.Sleep(observationPeriod)
	c.waitForAppends(20)
	after := c.getReplica(leader, loadGroup)
	require.Equal(c.t, "leader", after.Role, "%+v", after.LeaderChanges)
	require.Equal(c.t, before.Position.Term, after.Position.Term, "%+v", after.LeaderChanges)
}

func TestF04StalledDisk(t *testing.T) {
	c := startCluster(t, options{isEmulated: true})
	nodeA, nodeB, nodeC := c.getRoles(loadGroup)
	c.setDiskFault(nodeA, throttle.DiskHangs)
	c.waitForLeaderAmong(loadGroup, nodeB, nodeC)
	c.waitForProblem(nodeA, "stalled")
	c.waitForReport(nodeA, "leads nothing", func(report *node.Report) bool { return report.LeaderCount == 0 })
	c.waitForAppends(50)
	c.setDiskFault(nodeA, throttle.DiskHealthy)
	c.checkHistory()
}

func TestF04SlowDisk(t *testing.T) {
	c := startCluster(t, options{isEmulated: true, isLong: true})
	nodeA, nodeB, nodeC := c.getRoles(loadGroup)
	c.requireStableLeader(nodeA, func() {
		c.setDiskFault(nodeA, throttle.DiskHangs)
		time.Sleep(200 * time.Millisecond)
		c.setDiskFault(nodeA, throttle.DiskHealthy)
	})
	c.setLimits(throttle.Limits{SyncLatency: 100 * time.Millisecond}, nodeA)
	c.waitForLeaderAmong(loadGroup, nodeB, nodeC)
	c.waitForAppends(50)
	c.setLimits(throttle.Limits{}, nodeA)
	c.checkHistory()
}

func TestF05FaultyLeaderIsNotReelected(t *testing.T) {
	c := startCluster(t, options{isEmulated: true, isLong: true, recordBytes: 5000})
	nodeA, nodeB, nodeC := c.getRoles(loadGroup)
	electionCount := c.countElections(nodeA)
	c.setDiskFault(nodeA, throttle.DiskFailsLargeWrites)
	successor := c.waitForLeaderAmong(loadGroup, nodeB, nodeC)
	// The fault outlasts the minute for which a failed node is barred in any case.
	c.requireStableLeader(successor, func() { time.Sleep(time.Minute) })
	require.Equal(t, electionCount, c.countElections(nodeA))
	c.setDiskFault(nodeA, throttle.DiskHealthy)
	c.checkHistory()
}

func TestF06OverloadCausesNoElections(t *testing.T) {
	const diskRate, recordBytes = 4 << 20, 8 << 10
	c := startCluster(t, options{isEmulated: true, isLong: true, groupCount: 6, producerCount: 16, rate: 50, recordBytes: recordBytes, memoryLimit: smallMemory})
	electionCount := c.countElections(c.nodes...)
	c.setLimits(throttle.Limits{DiskBytesPerSecond: diskRate, SyncLatency: time.Millisecond}, c.nodes...)
	c.recorder.SetRate(3 * diskRate / recordBytes)
	countRefusals := func() (count int64) {
		for _, id := range c.nodes {
			report := c.getReport(id)
			require.Less(t, report.WALBytes, int64(smallMemoryBytes/3), "WAL of node %d", id)
			count += report.Counters.RefusalCount
		}
		return count
	}
	var refusalCount int64
	for range 4 {
		time.Sleep(observationPeriod)
		c.waitForAppends(10)
		refusalCount = countRefusals()
	}
	require.Positive(t, refusalCount)
	// A group's first election does not start its minute, so each may move once.
	replicas := c.getReport(1).Replicas
	require.LessOrEqual(t, c.countElections(c.nodes...)-electionCount, int64(len(replicas)), "%+v", replicas)
	for _, replica := range replicas {
		for _, change := range replica.LeaderChanges[1:] {
			require.NotContains(t, []string{raft.ReasonLeaderLost, raft.ReasonLostMajority}, change.Reason, "heartbeats stay on schedule")
		}
	}
	c.recorder.SetRate(50)
	c.WaitUntil("the slow disks take the reduced load without a refusal", func(context.Context) error {
		refusedBefore, totalBefore, countsBefore := countRefusals(), c.recorder.GetAcknowledgedCount(), c.recorder.GetAcknowledgedCounts()
		time.Sleep(observationPeriod)
		if countRefusals() > refusedBefore {
			return errors.New("appends were refused")
		}
		// More than the offered number means that a backlog is still draining.
		if ratio := float64(c.recorder.GetAcknowledgedCount()-totalBefore) / (50 * observationPeriod.Seconds()); ratio < 0.8 || ratio > 1.25 {
			return fmt.Errorf("%.2f times the offered appends were acknowledged", ratio)
		}
		for partition, count := range c.recorder.GetAcknowledgedCounts() {
			if share := float64(count-countsBefore[partition]) / (50 * observationPeriod.Seconds() / float64(len(countsBefore))); share < 0.5 {
				return fmt.Errorf("partition %d acknowledged %.2f of its offered appends", partition, share)
			}
		}
		return nil
	})
	c.requireBoundedMemory(smallMemoryBytes, c.nodes...)
	c.setLimits(throttle.Limits{}, c.nodes...)
	for _, id := range c.nodes {
		c.waitForReport(id, "is not overloaded", func(report *node.Report) bool { return !report.IsOverloaded })
	}
	c.checkHistory()
}

func TestF07PartialPartitionKeepsTheLeader(t *testing.T) {
	for name, isSymmetric := range map[string]bool{"link between A and C": true, "packets from C to A": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, options{isEmulated: true, isLong: true})
			nodeA, _, nodeC := c.getRoles(loadGroup)
			c.requireStableLeader(nodeA, func() {
				if c.block(nodeC, nodeA); isSymmetric {
					c.block(nodeA, nodeC)
				}
				time.Sleep(observationPeriod)
				c.waitForAppends(20)
				c.healNetwork()
			})
			c.checkHistory()
		})
	}
}

func TestF07DeafLeaderStepsDown(t *testing.T) {
	c := startCluster(t, options{isEmulated: true, isLong: true})
	nodeA, nodeB, nodeC := c.getRoles(loadGroup)
	c.blockIncoming(nodeA)
	successor := c.waitForLeaderAmong(loadGroup, nodeB, nodeC)
	c.waitForReport(nodeA, "leads nothing", func(report *node.Report) bool { return report.LeaderCount == 0 })
	c.waitForAppends(50)
	c.requireStableLeader(successor, c.healNetwork)
	c.checkHistory()
}

func TestF08RestartDoesNotReadRetainedData(t *testing.T) {
	const groupCount = 100
	c := startCluster(t, options{
		isEmulated: true, isLong: true, groupCount: groupCount, producerCount: 1, rate: 1000, recordBytes: largeRecordBytes, memoryLimit: smallMemory,
		fullRateCount: 26, // a slow host must not enlarge the first round
	})
	const restarted = ids.Node(3)
	var readBytes, storedBytes [2]int64
	for round, appendCount := range []int64{2500, 25000} {
		c.recorder.SetRate(1000)
		c.waitForReport(restarted, "has the data", func(*node.Report) bool { return c.recorder.GetAcknowledgedCount() > appendCount })
		c.recorder.SetRate(10)
		c.recorder.SetFullRateCount(0)
		c.waitUntilInStep()
		c.Kill(restarted)
		c.waitForReport(1, "knows all leaders", func(report *node.Report) bool {
			return report.LeaderCount+c.getReport(2).LeaderCount == groupCount+1
		})
		electionCount := c.countElections(1, 2)
		c.setLimits(throttle.Limits{DiskBytesPerSecond: 20 << 20, SyncLatency: time.Millisecond}, restarted)
		before := c.hardware.GetUsage(int(restarted)).ReadBytes
		c.Restart(restarted)
		c.waitForReport(restarted, "counts for quorum", func(report *node.Report) bool { return report.QuorumCount > groupCount })
		readBytes[round] = c.hardware.GetUsage(int(restarted)).ReadBytes - before
		c.waitUntilInStep(restarted)
		for _, replica := range c.getReport(restarted).Replicas {
			storedBytes[round] += replica.StoredBytes
		}
		require.Zero(t, c.countElections(restarted), "elections that the restarted node won")
		require.Equal(t, electionCount, c.countElections(1, 2))
		c.setLimits(throttle.Limits{}, restarted)
	}
	c.logf("starts read %d bytes, with %d stored", readBytes, storedBytes)
	require.Greater(t, storedBytes[1], 5*storedBytes[0])
	require.Less(t, readBytes[1]-readBytes[0], (storedBytes[1]-storedBytes[0])/10)
	c.recorder.SetRate(200)
	c.checkHistory()
}
