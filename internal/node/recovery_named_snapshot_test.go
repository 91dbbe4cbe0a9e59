package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/flush"
)

// Release 0.3.0 stores no named-producers, so an upgraded replica lacks the file until its first sync.
func TestRecoverySoonAfterAnUpgradeKeepsNamedProducers(t *testing.T) {
	t.Parallel()
	buildRetry := func() *AppendRequest { return buildNamedRequest(1, "named") }
	runAfterUpgrade := func(uptime time.Duration) *kafkaConnection {
		c := newScenario(t).connectProducer()
		require.NoError(t, c.sendRequest(c.leader, buildRetry()))
		source := c.third
		source.loop.Post(func() { source.node.flusher.SyncEverything(source.node.groups.FindGroup(ids.MetadataGroup)) })
		c.moveToSegments(source)
		directory := source.node.stores.GetStoreDirectory(source.getGroup())
		c.cutPower(source)
		require.NoError(t, source.fs.Remove(directory+"/named-producers"))
		require.NoError(t, source.fs.SyncDirectory(directory))
		c.start(source)
		c.runFor(uptime)
		return c
	}
	const syncedUptime = flush.MaxUnsyncedAge + 5*time.Second
	require.True(t, runAfterUpgrade(2*time.Second).hasUnnamedRecords())
	require.False(t, runAfterUpgrade(syncedUptime).hasUnnamedRecords())

	c := runAfterUpgrade(syncedUptime)
	c.recoverWithoutWAL()
	c.requireConvergence("named")
	require.NoError(t, c.checkRetryWritesNothing(buildRetry))
}
