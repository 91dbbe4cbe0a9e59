package node

import (
	"testing"
	"time"

	"pacelog/internal/expectedtest"
)

func TestUnrelatedCommandSupersedesNothingAcrossALeaderChange(t *testing.T) {
	s := newScenario(t)
	leader, origin, other := s.getMetadataRoles()
	s.isBlocked = func(a, _ *testMember) bool { return a == origin }
	var result error
	origin.node.Execute(newRetentionChange("1000"), time.Minute, func(err error) { result = err })
	s.runFor(2 * time.Second)
	other.createTopic(t, "unrelated", 1, 1)
	s.cutPower(leader)
	s.start(leader)
	s.isBlocked = nil
	s.runFor(10 * time.Second)
	expectedtest.RequireFailure(t, result, "a later one may have changed")
}
