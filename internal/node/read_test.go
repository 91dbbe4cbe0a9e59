package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLocalReadReportsTheLeaderRoleWithoutConfirmingIt(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	for _, m := range s.members {
		request := &ReadRequest{Consistency: Local, Groups: []GroupRead{{Group: testGroup, Term: NoTerm}}}
		s.awaitCall(func(done func(error)) {
			request.Done = func() { done(request.Groups[0].Err) }
			m.node.Read(request)
		})
		require.Equal(t, m == s.leader, request.Groups[0].Position.HasLeaderRole)
		require.False(t, request.Groups[0].Position.IsLeader)
	}
}
