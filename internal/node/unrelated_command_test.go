package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

// changeRetentionAcrossALeaderChange returns the result of a command that waits through later, and then an election.
func (s *scenario) changeRetentionAcrossALeaderChange(later ...controller.Command) error {
	leader, origin, other := s.getMetadataRoles()
	other.executeCommand(s.t, newRetentionChange("-1"))
	s.runFor(time.Second)
	s.isBlocked = func(a, _ *testMember) bool { return a == origin }
	result := ErrOutcomeUnknown
	origin.node.Execute(origin.addVersion(newRetentionChange("1000")), time.Minute, func(err error) { result = err })
	s.runFor(2 * time.Second)
	for _, command := range later {
		other.executeCommand(s.t, command)
	}
	s.cutPower(leader)
	s.start(leader)
	s.isBlocked = nil
	s.runFor(10 * time.Second)
	return result
}

var unrelatedCreation = controller.Command{CreateTopic: &controller.CreateTopic{Name: "unrelated", GroupCount: 1, ReplicaCount: 1}}

func TestUnrelatedCommandSupersedesNothingAcrossALeaderChange(t *testing.T) {
	t.Parallel()
	require.NoError(t, newScenario(t).changeRetentionAcrossALeaderChange(unrelatedCreation))
}

func TestRevertedChangeSupersedesAcrossALeaderChange(t *testing.T) {
	t.Parallel()
	err := newScenario(t).changeRetentionAcrossALeaderChange(newRetentionChange("5000"), newRetentionChange("-1"))
	requireVersionMismatch(t, err)
}

func TestUnrelatedCommandWithoutEffectSupersedesNothingAcrossALeaderChange(t *testing.T) {
	t.Parallel()
	noChange := controller.Command{AlterTopic: &controller.AlterTopic{Name: "unrelated"}}
	require.NoError(t, newScenario(t).changeRetentionAcrossALeaderChange(unrelatedCreation, noChange))
}
