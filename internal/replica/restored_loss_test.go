package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// Such a group has the state of one in which release 0.3.0 gave up a gap without an entry.
func TestAppendsBeforeClusterVersion5MayBeLost(t *testing.T) {
	source := newLeader(t)
	source.ProposeClusterVersion(version.Cluster3)
	source.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: 1}})
	source.commit()
	restored, err := DecodeSnapshot(source, source.GetSelf(), *source.GetMembership(), 1, source.EncodeSnapshot(), 0, version.Cluster3, nil)
	require.NoError(t, err)
	for clusterVersion := version.Cluster3; clusterVersion <= version.Cluster5; clusterVersion++ {
		var w wire.Writer
		w.PutUint(uint64(clusterVersion))
		restored.applyClusterVersion(&raft.Entry{Term: 1 << 16, Data: w.Buffer})
		require.True(t, restored.MayBeLost(0), "at version %d", clusterVersion)
	}
	require.False(t, restored.MayBeLost(1), "the next append")
}
