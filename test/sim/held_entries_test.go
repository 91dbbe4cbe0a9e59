package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A bypassing replica acknowledges its committed entries, but no entry that only it can commit before that is saved.
func TestPeriodicSaveAcknowledgesNoHeldEntry(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 250*time.Millisecond; delay += 25 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			runScenario(t, 3, 3, func(s *scenario) {
				r := s.startBypass(s.followers[0])
				s.scheduler.RunFor(delay)
				s.appendRandomValues(10)
				reconnect := s.isolateServers(s.followers[1])
				s.appendRandomValues(1)
				require.True(t, r.IsBypassingWAL())
				s.checkDurableCopies()
				reconnect()
			})
		})
	}
}
