package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStopAnswersAFollowerReadThatProbesItsLeader(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	isAnswered := false
	request := &ReadRequest{Consistency: LeaderOrFollower, Groups: []GroupRead{{Group: testGroup, Term: NoTerm}}}
	request.Done = func() { isAnswered = true }
	s.second.node.Read(request)
	s.awaitCall(func(done func(error)) {
		s.second.loop.Post(func() {
			require.False(t, isAnswered)
			s.second.node.stopComponents()
			require.True(t, isAnswered)
			done(nil)
		})
	})
	require.ErrorIs(t, request.Groups[0].Err, ErrUnavailable)
}
