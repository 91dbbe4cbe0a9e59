package faults

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/test/lab/throttle"
)

const (
	smallMemory      = "128MiB"
	smallMemoryBytes = 128 << 20
	inflightCapBytes = 1 << 20
	largeRecordBytes = 16 << 10
)

var inflightCap = map[string]string{"catchup.max.inflight.bytes": strconv.Itoa(inflightCapBytes)}

// waitForCompaction waits until a node has compacted the load group past offset.
func (c *cluster) waitForCompaction(id ids.Node, offset int64) *node.ReplicaReport {
	c.t.Helper()
	return c.waitForReplica(id, loadGroup, "has compacted", func(replica *node.ReplicaReport) bool { return replica.CompactedThrough > offset })
}

func (c *cluster) waitForGap(id ids.Node) *node.ReplicaReport {
	c.t.Helper()
	return c.waitForReplica(id, loadGroup, "backfills", func(replica *node.ReplicaReport) bool {
		return len(replica.Gaps) > 0 && replica.CatchUp != nil && replica.CatchUp.Source != ids.NoNode
	})
}

func TestF01CatchUpDoesNotStarveLiveTraffic(t *testing.T) {
	c := startCluster(t, options{
		isEmulated: true, isLong: true, groupCount: 1, rate: 600, recordBytes: largeRecordBytes, memoryLimit: smallMemory, settings: inflightCap,
		topicConfig: map[string]string{"cleanup.policy": "compact", "compaction.retain.bytes": "40000000"},
	})
	nodeA, nodeB, nodeC := c.getRoles(loadGroup)
	c.Kill(nodeC)
	missedFrom := c.getReplica(nodeA, loadGroup).CommitOffset
	c.waitForCompaction(nodeA, missedFrom)
	c.waitForCompaction(nodeB, missedFrom)
	c.recorder.SetRate(50)
	c.setLimits(throttle.Limits{DiskBytesPerSecond: 20 << 20, NetworkBytesPerSecond: 5 << 20}, c.nodes...)
	c.Restart(nodeC)

	c.waitForGap(nodeC)
	before := c.recorder.GetAcknowledgedCount()
	c.waitUntilInStep(nodeC)
	require.Greater(t, c.recorder.GetAcknowledgedCount(), before+20, "appends during the catch-up")
	status := c.getReport(nodeC).CatchUp
	c.logf("catch-up: %+v", status)
	require.LessOrEqual(t, status.PeakInflightBytes, int64(inflightCapBytes))
	require.Positive(t, status.SnapshotBytes)
	require.Greater(t, status.ReceivedBytes, status.SnapshotBytes, "the newest part comes as entries")
	c.requireBoundedMemory(smallMemoryBytes, c.nodes...)
	c.setLimits(throttle.Limits{}, c.nodes...)
	c.checkHistory()
}

func TestF02RackRestartWithManyLeaders(t *testing.T) {
	c := startCluster(t, options{
		isEmulated: true, isLong: true, nodeCount: 6, groupCount: 100, producerCount: 1, rate: 1000, recordBytes: 4000, settings: inflightCap,
	})
	rack := c.GetRackNodes("rack-1")
	c.Kill(rack...)
	c.waitForAppends(60)
	c.recorder.SetRate(300)
	c.setLimits(throttle.Limits{NetworkBytesPerSecond: 4 << 20}, rack...)
	var storedBytes int64
	c.Restart(rack...)
	c.waitUntilInStep()

	var receivedBytes, sentBytes int64
	senderCount := 0
	for _, id := range c.nodes {
		report := c.getReport(id)
		require.LessOrEqual(t, report.CatchUp.PeakInflightBytes, int64(inflightCapBytes), "node %d", id)
		receivedBytes, sentBytes = receivedBytes+report.CatchUp.ReceivedBytes, sentBytes+report.CatchUp.SentBytes
		if report.CatchUp.SentBytes > 0 {
			senderCount++
		}
		for _, replica := range report.Replicas {
			storedBytes += replica.RawBytes
		}
	}
	c.logf("%d senders sent %d bytes, of which %d were received", senderCount, sentBytes, receivedBytes)
	require.Greater(t, senderCount, 2)
	require.Greater(t, receivedBytes, int64(4*inflightCapBytes))
	require.Less(t, sentBytes, storedBytes/3, "no range is sent again and again")
	require.Less(t, sentBytes, receivedBytes*5/4, "few chunks time out")
	c.setLimits(throttle.Limits{}, rack...)
	c.checkHistory()
}

// startSnapshotTransfer returns while C slowly backfills a compacted range.
func startSnapshotTransfer(t *testing.T) (c *cluster, nodeA, nodeC ids.Node) {
	c = startCluster(t, options{isEmulated: true, isLong: true, groupCount: 1, rate: 600, recordBytes: largeRecordBytes, topicConfig: compactedTopic})
	nodeA, nodeB, nodeC := c.getRoles(loadGroup)
	c.Kill(nodeC)
	offset := c.getReplica(nodeA, loadGroup).CommitOffset + 4000
	c.waitForCompaction(nodeA, offset)
	c.waitForCompaction(nodeB, offset)
	c.recorder.SetRate(20)
	c.setLimits(throttle.Limits{NetworkBytesPerSecond: 1200 << 10}, nodeC)
	c.Restart(nodeC)
	c.waitForGap(nodeC)
	return c, nodeA, nodeC
}

func TestF03SnapshotSpansSeveralCompactions(t *testing.T) {
	c, nodeA, nodeC := startSnapshotTransfer(t)
	compactionPoints := map[int64]bool{}
	c.waitForReport(nodeC, "is in step", func(report *node.Report) bool {
		// By itself, the leader would wait until a large share of the snapshot is garbage.
		c.MustRun("", "topic", "compact", loadTopic, "--retain", compactedTopic["compaction.retain.bytes"], "--force")
		compactionPoints[c.getReplica(nodeA, loadGroup).CompactedThrough] = true
		return report.IsReady
	})
	require.Greater(t, len(compactionPoints), 2, "compactions during the transfer")
	status := c.getReport(nodeC).CatchUp
	require.Positive(t, status.SnapshotBytes)
	require.Less(t, status.ReceivedBytes, c.getReplica(nodeA, loadGroup).StoredBytes*3/2, "the snapshot is sent once")
	c.setLimits(throttle.Limits{}, nodeC)
	c.checkHistory()
}

func TestF03AbandonedTransferDoesNotBlockCompaction(t *testing.T) {
	c, _, nodeC := startSnapshotTransfer(t)
	c.Pause(nodeC)
	for _, id := range c.getOthers(nodeC) {
		c.waitForCompaction(id, c.getReplica(id, loadGroup).CommitOffset)
	}
	c.setLimits(throttle.Limits{}, nodeC)
	c.Restart(nodeC)
	c.checkHistory()
}
