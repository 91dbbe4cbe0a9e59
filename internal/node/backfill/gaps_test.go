package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/catchup"
	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
)

type fixedProgress struct {
	CatchUp
	progress catchup.Progress
}

func (p *fixedProgress) GetProgress(ids.Group) *catchup.Progress { return &p.progress }

func TestGapIsUnfillableOnlyOnALeaderWithoutAnOffer(t *testing.T) {
	f, engine := componenttest.NewFixture(t), &fixedProgress{progress: catchup.Progress{Decision: catchup.NoOfferDecision}}
	var coordinator Coordinator
	coordinator.Init(f.Context, Dependencies{CatchUp: engine, Stores: openStores{}})
	g := f.AddReplicaWithGap(3)
	require.False(t, coordinator.HasUnfillableGap(g))
	f.ElectReplica(g)
	require.True(t, coordinator.HasUnfillableGap(g))
	require.False(t, coordinator.HasUnfillableGap(f.AddLeader(3)))
	engine.progress.Decision = "entries from node 2"
	require.False(t, coordinator.HasUnfillableGap(g))
}

type openStores struct{ Stores }

func (openStores) HasOpenStore(*group.Group) bool { return true }
