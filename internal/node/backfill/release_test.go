package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/replica"
)

func TestOnlyBusyReplicasJoinManyThatBypassTheWAL(t *testing.T) {
	g := componenttest.NewFixture(t).AddReplica(replica.NewFirstCheckpoint(componenttest.NewMembership(3)))
	plan := releasePlan{bypassingCount: maxQuietBypassCount - 1}
	require.True(t, plan.shouldBypass(g, true))
	require.False(t, plan.shouldBypass(g, true))
	g.ByteRate.PerSecond = minBypassRate
	require.True(t, plan.shouldBypass(g, true))
}
