package leaders

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/leadership"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/raft"
)

func TestOnlyTheFirstLeaderMayMoveBeforeMinLeaderAge(t *testing.T) {
	f := componenttest.NewFixture(t)
	var supervisor Supervisor
	supervisor.Init(f.Context, Dependencies{})
	g := f.AddLeader(0)
	require.True(t, supervisor.mayMove(g))
	g.StepDown(raft.Cause{})
	f.ElectReplica(g)
	f.RunFor(leadership.MinLeaderAge - time.Second)
	require.False(t, supervisor.mayMove(g))
	f.RunFor(time.Second)
	require.True(t, supervisor.mayMove(g))
}
