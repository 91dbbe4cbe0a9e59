package compactor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/replica"
)

func TestTargetStaysFixedWhileAGapLiesBelowIt(t *testing.T) {
	f := componenttest.NewFixture(t)
	var runner Runner
	runner.Init(f.Context, Dependencies{})
	for expectedPoint, g := range map[int64]*group.Group{4: f.AddLeader(5), 2: f.AddReplicaWithGap(5)} {
		f.ElectReplica(g)
		for _, point := range []int64{2, 4} {
			g.ProposeRetention(replica.Retention{CompactionPoint: point}, time.Hour, replica.CompleterFunc(func(replica.Outcome) {}))
			f.SyncReplica(g)
			runner.updateCompactionTarget(g)
		}
		require.Equal(t, expectedPoint, runner.getCompactionTarget(g).CompactionPoint)
	}
}
