package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestRefusedRevokeAllPausesOtherChangesOfUsers(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		target := s.leader.process.node
		register := controller.Command{PutUsers: &controller.PutUsers{Mode: controller.PutRegister, Users: []controller.User{{Name: "intruder"}}}}
		revokeAll := func(expected controller.Version) error {
			return s.executeOn(s.leader, controller.Command{RevokeAll: &struct{}{}, Caller: &controller.Caller{CertificateStart: time.Unix(1e9, 0)}, Version: &expected})
		}
		for _, isRepeated := range []bool{true, false} {
			outdated := target.GetCommandVersion()
			require.NoError(t, s.executeOn(s.leader, register))
			refusal, isRefusal := errors.AsType[*controller.Error](revokeAll(outdated))
			require.True(t, isRefusal && refusal.Code == controller.CodeVersionMismatch)

			current, result := target.GetCommandVersion(), errors.New("no result")
			target.Execute(register, commandTimeout, func(err error) { result = err })
			s.scheduler.RunFor(time.Second)
			require.Error(t, result)
			if isRepeated {
				require.NoError(t, revokeAll(current))
				s.scheduler.RunFor(time.Second)
			} else {
				s.scheduler.RunFor(3 * time.Second)
			}
			require.NoError(t, result)
		}
	})
}

// The catalog may have new users by the time of the answer, so only the leader can tell.
func TestRevokeAllReportsItsLastStep(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		isComplete := false
		require.NoError(t, s.executeOn(s.followers[0], controller.Command{
			RevokeAll: &struct{}{}, Caller: &controller.Caller{CertificateStart: time.Unix(1e9, 0)},
			HandleVersion: func(_ controller.Version, isLastStep bool) { isComplete = isLastStep },
		}))
		require.True(t, isComplete)
	})
}
