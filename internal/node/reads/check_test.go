package reads

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/raft"
)

type backfillCounter struct {
	Backfill
	requestCount int
}

func (c *backfillCounter) RequireBackfill(*group.Group) { c.requestCount++ }

func (*backfillCounter) IsOutOfSpace(*group.Group) bool { return false }

func TestReadInsideAGapIsRefusedAndRequestsBackfill(t *testing.T) {
	f, backfill := componenttest.NewFixture(t), &backfillCounter{}
	var service Service
	service.Init(f.Context, Dependencies{Backfill: backfill})
	g := f.AddReplicaWithGap(3)
	f.ElectReplica(g)
	term := g.GetTerm()
	checkOffset := func(offset int64) error {
		return service.checkRead(g, &GroupRead{NextOffset: offset, Position: g.GetPosition(true)}, term, false)
	}
	require.NoError(t, checkOffset(3))
	require.ErrorIs(t, checkOffset(4), nodeerr.ErrOffsetOutOfRange)
	require.ErrorIs(t, checkOffset(2), nodeerr.ErrUnavailable)
	require.Equal(t, 1, backfill.requestCount)
	g.StepDown(raft.Cause{})
	require.ErrorIs(t, checkOffset(3), nodeerr.ErrNotLeader)
}
