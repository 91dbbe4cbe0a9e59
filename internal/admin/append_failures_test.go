package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/appendhealth"
	"pacelog/internal/ids"
)

func TestStatusHasOneLinePerCauseOfFailedAppends(t *testing.T) {
	s := newTestState(t, 3, 2)
	s.reports[3].AppendFailures = []appendhealth.Failure{
		{Cause: "disk_full", Groups: []ids.Group{99}}, {Cause: "producer_error", IsPersistent: true, IsClientError: true},
	}
	status := s.buildStatus()
	require.True(t, status.IsHealthy)
	require.Equal(t, []api.ProblemKind{api.ProblemAppendsFailing, api.ProblemAppendsFailing}, getKinds(status.Warnings))

	for id, group := range map[ids.Node]ids.Group{1: 3, 2: 2} {
		s.reports[id].AppendFailures = []appendhealth.Failure{
			{Cause: "disk_full", Message: "no space", IsPersistent: true, Duration: time.Minute, Groups: []ids.Group{group}},
		}
	}
	status = s.buildStatus()
	require.False(t, status.IsHealthy)
	require.Equal(t, []api.Problem{{
		Kind: api.ProblemAppendsFailing, Cause: "disk_full", Nodes: []ids.Node{1, 2}, GroupCount: 2, Groups: []string{"t:0", "t:1"},
		Message: "appends are failing in 2 groups (t:0, t:1): disk_full for 1m0s; node 1 reports: no space",
	}}, status.Problems)
}
