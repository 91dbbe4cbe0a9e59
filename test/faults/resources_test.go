package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node"
	"pacelog/test/lab/throttle"
)

func TestF09NoQuorum(t *testing.T) {
	const producerCount = 4
	c := startCluster(t, options{producerCount: producerCount})
	nodeA, nodeB, nodeC := c.getRoles(loadGroup)
	c.Pause(nodeB, nodeC) // a silent failure lets A accept appends for longer than a closed socket does
	c.waitForReport(nodeA, "leads nothing", func(report *node.Report) bool { return report.LeaderCount == 0 })
	c.Kill(nodeB, nodeC)
	before, acknowledgedCount := c.getReplica(nodeA, loadGroup), c.getReport(nodeA).Counters.AppendCount
	require.LessOrEqual(t, before.LastIndex-before.CommitIndex, uint64(5*producerCount+1), "at most the batches in flight")
	time.Sleep(observationPeriod)
	after := c.getReplica(nodeA, loadGroup)
	require.Equal(t, before.LastIndex, after.LastIndex)
	require.Equal(t, before.CommitIndex, after.CommitIndex)
	require.Equal(t, acknowledgedCount, c.getReport(nodeA).Counters.AppendCount)
	c.Restart(nodeB)
	c.waitForAppends(20)
	c.Restart(nodeC)
	c.checkHistory()
}

func TestF10FollowerSlowerThanTheLoad(t *testing.T) {
	const rate = 600
	c := startCluster(t, options{isEmulated: true, isLong: true, groupCount: 1, producerCount: 4, rate: rate, recordBytes: largeRecordBytes, memoryLimit: smallMemory})
	nodeA, _, nodeC := c.getRoles(loadGroup)
	c.setLimits(throttle.Limits{DiskBytesPerSecond: rate * largeRecordBytes / 4}, nodeC)
	c.requireStableLeader(nodeA, func() {
		c.waitForAppends(3 * smallMemoryBytes / 2 / largeRecordBytes)
		c.waitForReplica(nodeC, loadGroup, "reports its lag", func(replica *node.ReplicaReport) bool { return !replica.IsInStep })
	})
	c.recorder.SetRate(50)
	c.setLimits(throttle.Limits{}, nodeC)
	c.waitUntilInStep(nodeC)
	c.requireBoundedMemory(smallMemoryBytes, c.nodes...)
	c.checkHistory()
}

func TestF11LeaderDiskFull(t *testing.T) {
	c := startCluster(t, options{isEmulated: true})
	nodeA, nodeB, nodeC := c.getRoles(loadGroup)
	c.setDiskFault(nodeA, throttle.DiskFull)
	c.waitForLeaderAmong(loadGroup, nodeB, nodeC)
	c.waitForProblem(nodeA, "full")
	c.waitForAppends(100)
	incarnation := c.getReport(nodeA).Incarnation
	c.Restart(nodeA)
	c.waitForProblem(nodeA, "full")
	c.waitForAppends(200)
	require.True(t, c.GetNode(nodeA).IsRunning())
	c.setDiskFault(nodeA, throttle.DiskHealthy)
	c.checkHistory()
	require.Equal(t, incarnation, c.getReport(nodeA).Incarnation)
}

func TestF11DiskFullDuringSnapshot(t *testing.T) {
	c, _, nodeC := startSnapshotTransfer(t)
	c.setDiskFault(nodeC, throttle.DiskFull)
	c.setLimits(throttle.Limits{}, nodeC)
	c.waitForProblem(nodeC, "full")
	c.Restart(nodeC)
	c.waitForProblem(nodeC, "full")
	c.waitForAppends(40)
	require.True(t, c.GetNode(nodeC).IsRunning())
	require.False(t, c.getReport(nodeC).IsReady)
	c.setDiskFault(nodeC, throttle.DiskHealthy)
	c.checkHistory()
}
