package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/leadership"
)

// This is checkAvailability for the groups of transaction coordinators, to which no client appends.
func TestTransactionCommitsWhileItsCoordinatorStaysFaulty(t *testing.T) {
	t.Parallel()
	for _, fault := range listServerFaults() {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, 3, 3, func(s *scenario) {
				id := s.createCoordinators(time.Hour, s.isRemoteCoordinator)
				s.runTransaction(s.initClient(id, false), true, "before")
				_, coordinator := s.findCoordinator(id)
				s.faults.soleTarget = coordinator
				fault.run(s.cluster)
				timeout := availabilityTimeout
				if coordinator.extraDiskDelay > 0 {
					timeout += leadership.MinLeaderAge
				}
				for _, delay := range []time.Duration{0, 3 * time.Second} { // before and after the fault is detected
					s.scheduler.RunFor(delay)
					startTime := s.getTime()
					current := s.writeTransaction(s.initClient(id, false), "during")
					require.NoError(t, s.tryEnd(current, true))
					s.waitUntil("the marker", timeout, func() bool { return len(current.endedGroups) > 0 })
					require.Less(t, s.getTime()-startTime, timeout, "in virtual time")
				}
				s.endFaults()
			})
		})
	}
}
