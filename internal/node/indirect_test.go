package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

func TestLeaderBehindABrokenLinkIsVisibleToClients(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, checkLeaderBehindABrokenLink)
}

func checkLeaderBehindABrokenLink(t *testing.T, s *scenario) {
	// The observer never hears the new leader's own announcements, and loses the metadata leader too.
	observer, successor := s.third, s.second
	s.isBlocked = func(a, b *testMember) bool { return a == observer && b == successor }
	for _, id := range []ids.Group{testGroup, ids.MetadataGroup} {
		if leader := s.members[s.leader.node.GetGroupView(id).Leader-1]; leader != successor {
			if leader == observer {
				s.awaitCall(func(done func(error)) { leader.node.TransferLeader(id, s.leader.id, true, done) })
				s.runFor(time.Second)
			}
			s.awaitCall(func(done func(error)) { s.leader.node.TransferLeader(id, successor.id, true, done) })
		}
	}
	s.runFor(5 * time.Second)
	view := ClientView{observer.node}
	require.False(t, observer.node.IsNodeAlive(successor.id))
	require.True(t, view.IsNodeAlive(successor.id))
	require.Equal(t, successor.id, view.GetGroupView(testGroup).Leader)
	require.Contains(t, strings.Join(observer.node.status.BuildReport(nil).Problems, "\n"), fmt.Sprintf("links to nodes [%d]", successor.id))

	successor.node.HandleCalls("echo", func(payload []byte, reply func([]byte)) { reply(payload) })
	for method, expected := range map[string]CallResult{"echo": {Payload: []byte("text")}, "unknown": {Err: ErrUnavailable}} {
		var result CallResult
		view.Call(successor.id, transport.Live, method, []byte("text"), time.Second, func(r CallResult) { result = r })
		s.runFor(100 * time.Millisecond)
		require.Equal(t, expected, result)
	}
	topic := observer.node.GetCatalog().Topics["topic"]
	var confirmation TopicConfirmation
	view.ConfirmTopics([]*controller.Topic{topic}, false, func(result TopicConfirmation) { confirmation = result })
	s.runFor(time.Second)
	require.True(t, confirmation.IsConfirmed(topic))

	s.cutPower(successor)
	s.runFor(1500 * time.Millisecond)
	require.False(t, view.IsNodeAlive(successor.id))
	require.NotEqual(t, successor.id, view.GetGroupView(testGroup).Leader)
}

func TestFailedNodeIsNotReportedAliveThroughAPeer(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.leader)
	// Only one of the survivors notices at once.
	s.second.loop.Post(func() { s.second.handler.HandleRefusal(s.leader.id) })
	s.waitUntil("the leader is down", func() bool { return !s.second.node.IsNodeAlive(s.leader.id) })
	for range 400 {
		s.runFor(5 * time.Millisecond)
		require.False(t, ClientView{s.second.node}.IsNodeAlive(s.leader.id))
	}
}
