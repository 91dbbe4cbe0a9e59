package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func TestNodeWithoutALinkToTheMetadataLeaderServesNoDeletedTopic(t *testing.T) {
	t.Parallel()
	for _, observerIndex := range []int{0, 1} {
		s := newScenario(t)
		metadataLeader := s.members[s.leader.node.GetGroupView(ids.MetadataGroup).Leader-1]
		observer := slices.DeleteFunc(slices.Clone(s.members), func(m *testMember) bool { return m == metadataLeader })[observerIndex]
		readLocally := func() error {
			request := &ReadRequest{Consistency: Local, Groups: []GroupRead{{Group: testGroup, Term: NoTerm}}}
			return s.awaitError(t, func(done func(error)) {
				request.Done = func() { done(request.Groups[0].Err) }
				observer.node.Read(request)
			})
		}
		s.isBlocked = func(a, b *testMember) bool { return a == observer && b == metadataLeader }
		s.runFor(5 * time.Second)
		require.NoError(t, readLocally())
		for _, command := range []controller.Command{
			{DeleteTopic: &controller.DeleteTopic{Name: "topic"}},
			{CreateTopic: &controller.CreateTopic{Name: "topic", GroupCount: 1, ReplicaCount: 1}},
		} {
			s.awaitCall(func(done func(error)) { metadataLeader.node.Execute(command, time.Minute, done) })
		}
		s.runFor(time.Second) // until the replica misses its leader
		for range 20 {
			require.Error(t, readLocally())
			s.runFor(500 * time.Millisecond)
		}
	}
}
