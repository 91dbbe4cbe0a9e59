package node

import (
	"testing"
	"time"
)

func TestSnapshotWaitsForAWitnessThatIsStillConnecting(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.third)
	snapshot := s.second.fs.Clone()
	s.appendKeys("payment")
	s.runFor(3 * time.Second)
	s.cutPower(s.second)
	s.runFor(10 * time.Second)
	s.second.fs = snapshot
	s.isBlocked, s.isHandshakeSlow = func(a, _ *testMember) bool { return a == s.leader }, true
	s.start(s.second, s.third)
	s.requireNoLeaderFor(4 * time.Second)
	s.isBlocked = nil
	s.requireConvergence("payment")
}
