package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusedChunksCauseNoStreamTimeout(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, Options{})
	frameCount := 0
	c.nodes[leaderID].isBulkFrameRefused = func() bool { frameCount++; return frameCount%2 == 1 }
	c.addGroup(testGroup, mebibyte)
	require.Less(t, c.runUntilIdle(), minStreamTimeout/2)
	require.Greater(t, frameCount, 2)
	c.requireComplete()
}

func TestChunkIsSentOnceTheLaneHasRoom(t *testing.T) {
	t.Parallel()
	const fullTime = 300 * time.Millisecond
	c := newTestCluster(t, 2, Options{})
	c.nodes[leaderID].isBulkFrameRefused = func() bool { return c.clock.Now() < fullTime }
	c.addGroup(testGroup, 10*recordBytes)
	require.Less(t, c.runUntilIdle(), fullTime+3*tickInterval)
	c.requireComplete()
}

func TestSourceReadsEachByteOnce(t *testing.T) {
	t.Parallel()
	const batchesPerWrite = 20 // several blocks share a span
	c := newTestCluster(t, 2, Options{})
	c.receiver.engine.SetMaxInflightBytes(minChunkBytes)
	log := buildLog(testGroup, 1000, recordBytes, 1000)
	c.logs[testGroup] = log
	source := c.nodes[leaderID]
	stored := source.openReplica(testGroup, int64(len(log)))
	for batches := range slices.Chunk(log, batchesPerWrite) {
		stored.writeBatches(batches)
	}
	c.receiver.openReplica(testGroup, int64(len(log)))
	c.receiver.engine.AddGroup(testGroup)
	c.runUntilIdle()
	require.Less(t, source.fs.GetUsage().ReadBytes, c.getStatus().ReceivedBytes*11/10)
	c.requireComplete()
}
