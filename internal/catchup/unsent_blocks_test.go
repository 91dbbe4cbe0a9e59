package catchup

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

// newClusterWithUnsentBlocks times out one read of each group. The receiver then pauses, because its disk is full.
func newClusterWithUnsentBlocks(t *testing.T, groupCount ids.Group, sourceCapBytes int64) (*testCluster, *testNode) {
	cluster := newTestCluster(t, 2, Options{DisablePacing: true})
	source := cluster.nodes[leaderID]
	source.jobTime = 20 * time.Second // above the longest stream timeout
	source.engine.SetMaxInflightBytes(sourceCapBytes)
	for index := range groupCount {
		cluster.addLog(testGroup+index, buildLog(testGroup+index, 200, recordBytes, 10))
	}
	cluster.clock.RunFor(minStreamTimeout / 2)
	cluster.receiver.isDiskFull = true
	cluster.clock.RunFor(2 * source.jobTime)
	require.Empty(t, source.engine.sender.streams)
	require.NotEmpty(t, source.engine.sender.unsent)
	return cluster, source
}

func TestReadOfATimedOutStreamServesALaterStream(t *testing.T) {
	cluster, source := newClusterWithUnsentBlocks(t, 1, defaultMaxInflightBytes)
	source.jobTime, cluster.receiver.isDiskFull = time.Hour, false
	require.True(t, cluster.clock.RunUntil(func() bool { return !cluster.receiver.engine.IsReceiving() }, time.Second))
	cluster.requireComplete()
}

func TestOutdatedUnsentBlocksAreNotSent(t *testing.T) {
	changes := map[string]func(cluster *testCluster, source *testNode){
		"compacted": func(cluster *testCluster, source *testNode) {
			compactReplica(cluster.t, source.replicas[testGroup], 190)
		},
		"replaced store": func(_ *testCluster, source *testNode) {
			source.fs = memfs.New(1)
			source.openReplica(testGroup, 200).writeBatches(buildLog(testGroup+1, 200, recordBytes, 10))
		},
		"shorter gap": func(cluster *testCluster, source *testNode) {
			cluster.receiver.replicas[testGroup].log.End, source.replicas[testGroup].log.End = 101, 101
		},
	}
	for name, applyChange := range changes {
		t.Run(name, func(t *testing.T) {
			cluster, source := newClusterWithUnsentBlocks(t, 1, defaultMaxInflightBytes)
			applyChange(cluster, source)
			source.jobTime, cluster.receiver.isDiskFull = 0, false
			require.True(t, cluster.clock.RunUntil(func() bool { return !cluster.receiver.engine.IsReceiving() }, retryDelay))
			replica := cluster.receiver.replicas[testGroup]
			require.Equal(t, []segment.Range{replica.log}, replica.store.GetCoverage().Written)
			require.True(t, bytes.Equal(readLog(t, source.replicas[testGroup]), readLog(t, replica)), "the replicas differ")
		})
	}
}

func TestUnsentBlocksStayWithinTheCapAndExpire(t *testing.T) {
	cluster, source := newClusterWithUnsentBlocks(t, 10, mebibyte/2)
	var totalBytes int64
	for _, entry := range source.engine.sender.unsent {
		totalBytes += getEncodedBytes(entry.blocks)
	}
	require.LessOrEqual(t, totalBytes, int64(mebibyte/2))
	cluster.clock.RunFor(unsentBlocksLifetime)
	require.Empty(t, source.engine.sender.unsent)
}
