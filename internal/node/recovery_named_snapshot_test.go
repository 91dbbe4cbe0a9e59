package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/node/flush"
)

// Release 0.3.0 stores no named-producers, so an upgraded replica lacks the file until its first sync.
func TestRecoverySoonAfterAnUpgradeKeepsNamedProducers(t *testing.T) {
	t.Parallel()
	checkRetryAfterUptime := func(uptime time.Duration) error {
		c := newScenario(t).connectProducer()
		buildRetry := func() *AppendRequest { return buildNamedRequest(1, "named") }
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
		c.recoverWithoutWAL()
		c.requireConvergence("named")
		return c.checkRetryWritesNothing(buildRetry)
	}
	require.NoError(t, checkRetryAfterUptime(flush.MaxUnsyncedAge+5*time.Second))
	expectedtest.RequireFailure(t, checkRetryAfterUptime(2*time.Second), "written again")
}
