package sim

import (
	"slices"
	"testing"
	"time"

	"pacelog/internal/appendhealth"
	"pacelog/internal/transport"
)

func TestGroupThatCannotCommitStaysReportedAcrossElections(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.network.shouldDrop = func(_ route, lane transport.Lane) bool { return lane == transport.Live }
		s.sendRecord(s.leader, "a", "value")
		s.scheduler.RunFor(5 * time.Second)
		for range 30 {
			s.scheduler.RunFor(time.Second)
			if !slices.ContainsFunc(s.servers, func(candidate *server) bool {
				return slices.ContainsFunc(candidate.process.report.AppendFailures, func(f appendhealth.Failure) bool {
					return f.Cause == "not_committing" && f.IsOutage() && slices.Contains(f.Groups, dataGroup)
				})
			}) {
				t.Fatalf("no node reports the stalled commit at %v", s.getTime())
			}
		}
	})
}
