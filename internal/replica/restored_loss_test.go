package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

func TestRestoreAtClusterVersion3ImpliesNoLoss(t *testing.T) {
	source := newLeader(t)
	source.ProposeClusterVersion(version.Cluster3)
	source.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: 1}})
	source.commit()
	restored, err := DecodeSnapshot(source, source.GetSelf(), *source.GetMembership(), 1, source.EncodeSnapshot(), 0, version.Cluster3, nil)
	require.NoError(t, err)
	for _, clusterVersion := range []version.Cluster{version.Cluster3, version.Cluster4} {
		var w wire.Writer
		w.PutUint(uint64(clusterVersion))
		restored.applyClusterVersion(&raft.Entry{Term: 1 << 16, Data: w.Buffer})
	}
	if restored.MayBeLost(0) {
		err = errors.New("the retry of offset 0 is refused once compaction has changed its batch")
	}
	expectedtest.RequireFailure(t, err, "is refused")
}
