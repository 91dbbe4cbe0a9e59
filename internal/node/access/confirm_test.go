package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rounds"
	"pacelog/internal/raft"
)

type verifiedDisk struct{ Rollback }

func (verifiedDisk) IsVerified(*group.Group) bool { return true }

func TestLinearizableReadWaitsForARoundOfTheSameLeader(t *testing.T) {
	f := componenttest.NewFixture(t)
	var tracker rounds.Tracker
	tracker.Init(f.Context, rounds.Dependencies{Peers: f.Peers})
	var verifier Verifier
	verifier.Init(f.Context, Dependencies{Rounds: &tracker, Groups: f.Groups, Rollback: verifiedDisk{}})
	g := f.AddLeader(1)
	var results []error
	recordResult := func(_ *group.Group, err error) { results = append(results, err) }

	verifier.ConfirmLeader(g.ID, recordResult)
	verifier.ResolveAllConfirmations()
	require.Empty(t, results)
	tracker.StartRound()
	verifier.ResolveAllConfirmations()
	verifier.ConfirmAccess(g.ID, Linearizable, int64(g.GetTerm())-1, recordResult)
	verifier.ConfirmAccess(g.ID, Linearizable, int64(g.GetTerm())+1, recordResult)

	verifier.ConfirmLeader(g.ID, recordResult)
	tracker.StartRound()
	g.StepDown(raft.Cause{})
	verifier.ResolveAllConfirmations()
	require.Equal(t, []error{nil, nodeerr.ErrStaleTerm, nodeerr.ErrFutureTerm, nodeerr.ErrNotLeader}, results)
}
