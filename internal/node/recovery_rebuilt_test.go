package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
)

func TestRecoveryFromARebuiltReplicaKeepsNamedProducers(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	buildRetry := func() *AppendRequest { return buildNamedRequest(1, "named") }
	require.NoError(t, c.sendRequest(c.leader, buildRetry()))
	c.moveToSegments(c.leader)
	c.moveToSegments(c.second)
	c.cutPower(c.third)
	c.third.fs = memfs.New(3)
	c.start(c.third)
	c.requireConvergence("named")
	c.third.loop.Post(func() { c.third.node.flusher.SyncEverything(c.third.node.groups.FindGroup(ids.MetadataGroup)) })
	c.runFor(5 * time.Second)
	c.recoverWithoutWAL()
	c.requireConvergence("named")
	require.NoError(t, c.checkRetryWritesNothing(buildRetry))
}
