package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

func TestRestoreImpliesNoLoss(t *testing.T) {
	source := newLeader(t)
	source.ProposeClusterVersion(version.Cluster5)
	source.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: 1}})
	source.commit()
	for _, earlierRecovery := range []Recovery{{}, {Generation: 1, Offset: 1}} {
		source.state.LastRecovery = earlierRecovery
		restored, err := DecodeSnapshot(source, source.GetSelf(), *source.GetMembership(), 1, source.EncodeSnapshot(), 0, version.Cluster5, nil)
		require.NoError(t, err)
		installBase, err := restored.DecodeState(restored.EncodeState())
		require.NoError(t, err)
		installBase()
		var w wire.Writer
		w.PutUint(uint64(version.Cluster5))
		restored.applyClusterVersion(&raft.Entry{Term: 2 << 16, Data: w.Buffer})
		require.EqualValues(t, 2, restored.state.LastRecovery.Generation)
		require.Equal(t, earlierRecovery.Offset > 0, restored.MayBeLost(0))
	}
}
