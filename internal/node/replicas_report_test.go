package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestReportOfOneGroupVisitsNoOtherReplica(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	const missingGroup = 999
	var report *Report
	s.awaitCall(func(done func(error)) {
		s.leader.node.GetReplicasReport([]ids.Group{testGroup, missingGroup}, func(answer *Report) { report = answer; done(nil) })
	})
	require.Len(t, report.Replicas, 1)
	require.Equal(t, "leader", report.Replicas[0].Role)
	require.Zero(t, report.InStepCount, "only a survey of all replicas counts them")
}
