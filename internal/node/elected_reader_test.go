package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/access"
)

// delayedCatalog leaves the answer of ConfirmCatalog to the test.
type delayedCatalog struct {
	access.Metadata
	done func(isConfirmed, isBehind bool)
}

func (d *delayedCatalog) ConfirmCatalog(done func(isConfirmed, isBehind bool)) { d.done = done }

func TestFollowerElectedDuringAReadNeedsAMajority(t *testing.T) {
	t.Parallel()
	for _, isIsolated := range []bool{false, true} {
		s := newScenario(t)
		answers := map[*testMember]*GroupRead{}
		for _, m := range []*testMember{s.second, s.third} {
			m.node.access.Metadata = &delayedCatalog{Metadata: m.node.access.Metadata}
			m.loop.Post(func() { m.node.access.TickAbsence(time.Minute) })
			request := &ReadRequest{Consistency: LeaderOrFollower, Groups: []GroupRead{{Group: testGroup, Term: NoTerm}}}
			request.Done = func() { answers[m] = &request.Groups[0] }
			m.node.Read(request)
		}
		s.runFor(time.Millisecond)
		s.cutPower(s.leader)
		s.waitUntil("the group has a leader", func() bool { return s.findLeader() != nil })
		require.Empty(t, answers)

		elected := s.findLeader()
		s.isBlocked = func(_, _ *testMember) bool { return isIsolated }
		elected.loop.Post(func() { elected.node.access.Metadata.(*delayedCatalog).done(true, false) })
		s.waitUntil("the read returns", func() bool { return answers[elected] != nil })
		require.Equal(t, isIsolated, answers[elected].Err != nil, "error %v", answers[elected].Err)
		require.Equal(t, !isIsolated, answers[elected].Position.IsLeader)
	}
}
