package retention

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
)

type confirmedLeader struct {
	Access
	leader *group.Group
}

func (c confirmedLeader) ConfirmLeader(_ ids.Group, done func(*group.Group, error)) {
	done(c.leader, nil)
}

func TestDeleteRecordsKeepsTheLogStartWithinTheLog(t *testing.T) {
	f := componenttest.NewFixture(t)
	g := f.AddLeader(5)
	var planner Planner
	planner.Init(f.Context, Dependencies{Access: confirmedLeader{leader: g}})
	for _, step := range []struct {
		offset, expectedLogStart int64
		expectedError            error
	}{{3, 3, nil}, {1, 3, nil}, {6, 3, nodeerr.ErrOffsetOutOfRange}, {-2, 3, nodeerr.ErrOffsetOutOfRange}, {-1, 5, nil}} {
		var results []error
		planner.DeleteRecords(g.ID, step.offset, 0, nil, func(err error) { results = append(results, err) })
		f.RunFor(time.Millisecond)
		f.SyncReplica(g)
		require.Equal(t, []error{step.expectedError}, results, "offset %d", step.offset)
		require.Equal(t, step.expectedLogStart, g.GetState().LogStart, "offset %d", step.offset)
	}
}

func TestDeleteRecordsWhoseAccessHasEndedDeletesNothing(t *testing.T) {
	f := componenttest.NewFixture(t)
	g := f.AddLeader(5)
	var planner Planner
	planner.Init(f.Context, Dependencies{Access: confirmedLeader{leader: g}})
	var result, refusal error
	planner.DeleteRecords(g.ID, -1, 0, func() error { return refusal }, func(err error) { result = err })
	refusal = errors.New("revoked")
	f.RunFor(time.Millisecond)
	f.SyncReplica(g)
	require.ErrorIs(t, result, nodeerr.ErrUnavailable)
	require.Zero(t, g.GetState().LogStart)
}
