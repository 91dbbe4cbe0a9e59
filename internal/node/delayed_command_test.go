package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

// delayingHandler holds back the first frame that contains text.
type delayingHandler struct {
	transport.Handler
	text         string
	deliverFrame func()
}

func (h *delayingHandler) HandleFrame(from ids.Node, lane transport.Lane, frame []byte) {
	if h.deliverFrame == nil && bytes.Contains(frame, []byte(h.text)) {
		h.deliverFrame = func() { h.Handler.HandleFrame(from, lane, frame) }
	} else {
		h.Handler.HandleFrame(from, lane, frame)
	}
}

func (m *testMember) tryCommand(t *testing.T, command controller.Command) error {
	return m.cluster.awaitError(t, func(done func(error)) { m.node.Execute(command, 15*time.Second, done) })
}

func newRetentionChange(retentionMillis string) controller.Command {
	return controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{"retention.ms": retentionMillis}}}
}

func (m *testMember) createOperator(t *testing.T) *controller.Caller {
	user, err := controller.NewUser("operator", "secret", make([]byte, controller.SaltBytes))
	require.NoError(t, err)
	m.executeCommand(t, controller.Command{PutUsers: &controller.PutUsers{Users: []controller.User{user}, Mode: controller.PutCreate}})
	m.executeCommand(t, controller.Command{AddACL: &controller.ACL{User: user.Name, Right: controller.Admin}})
	return controller.NewUserCaller(user.Name, m.node.GetCatalog().GetCredentialVersion(user.Name))
}

// addVersion gives command the version that a client would read from m now.
func (m *testMember) addVersion(command controller.Command) controller.Command {
	command.Version = new(m.node.GetCommandVersion())
	return command
}

func requireVersionMismatch(t *testing.T, err error) {
	t.Helper()
	var refusal *controller.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, controller.CodeVersionMismatch, refusal.Code)
}

var topicDeletion = controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "topic"}}

func TestDelayedCommandUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	acl := &controller.ACL{User: "*", Right: controller.Admin}
	creation := controller.Command{CreateTopic: &controller.CreateTopic{Name: "topic", GroupCount: 1, ReplicaCount: 3}}
	for name, test := range map[string]struct {
		text    string
		delayed controller.Command
		later   []controller.Command
	}{
		"deletion":                         {"delete_topic", topicDeletion, []controller.Command{topicDeletion, creation}},
		"setting":                          {"alter_topic", newRetentionChange("1000"), []controller.Command{newRetentionChange("5000")}},
		"later command that has no effect": {"alter_topic", newRetentionChange("1000"), []controller.Command{newRetentionChange("-1")}},
		"ACL":                              {"add_acl", controller.Command{AddACL: acl}, []controller.Command{{AddACL: acl}, {RemoveACL: acl}}},
		"another ACL":                      {"add_acl", controller.Command{AddACL: acl}, []controller.Command{{AddACL: &controller.ACL{User: "*", Right: controller.Consume}}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			leader, origin, other := s.getMetadataRoles()
			other.executeCommand(t, newRetentionChange("-1"))
			delay := &delayingHandler{Handler: leader.handler, text: test.text}
			leader.handler = delay
			origin.node.Execute(test.delayed, 100*time.Millisecond, func(error) {})
			s.waitUntil("the command is sent", func() bool { return delay.deliverFrame != nil })
			s.runFor(200 * time.Millisecond)
			for _, command := range test.later {
				other.executeCommand(t, command)
			}
			expected := leader.node.GetCatalog()
			leader.loop.Post(delay.deliverFrame)
			s.runFor(time.Second)
			require.Same(t, expected, leader.node.GetCatalog())
		})
	}
}

func TestCommandThatWaitedForTheLeaderKeepsARecreatedTopic(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, origin, _ := s.getMetadataRoles()
	s.isBlocked = func(a, _ *testMember) bool { return a == origin }
	s.runFor(2 * time.Second)
	var result error
	origin.node.Execute(origin.addVersion(topicDeletion), time.Minute, func(err error) { result = err })
	newID := leader.recreateTopic(t)
	s.runFor(time.Second)
	s.isBlocked = nil
	s.runFor(5 * time.Second)
	requireVersionMismatch(t, result)
	require.NotNil(t, leader.node.GetCatalog().GetTopicByID(newID))
}

func TestRequestFromBeforeAPauseKeepsARecreatedTopic(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, origin, _ := s.getMetadataRoles()
	delayed := origin.addVersion(topicDeletion)
	origin.loop.Pause()
	s.runFor(2 * time.Second)
	newID := leader.recreateTopic(t)
	origin.loop.Resume()
	s.runFor(200 * time.Millisecond) // the front end reads the request after the catalog has caught up
	requireVersionMismatch(t, origin.tryCommand(t, delayed))
	require.NotNil(t, leader.node.GetCatalog().GetTopicByID(newID))
	s.runFor(time.Second)
	origin.executeCommand(t, origin.addVersion(topicDeletion))
}

func TestAbandonedCommandDoesNotStart(t *testing.T) {
	t.Parallel()
	s, command := newScenario(t), topicDeletion
	command.IsAbandoned = func() bool { return true }
	require.ErrorIs(t, s.leader.tryCommand(t, command), ErrUnavailable)
	require.NotNil(t, s.leader.node.GetCatalog().Topics["topic"])
}

func TestConcurrentChangesOfOneTopicAllSucceed(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	names := []string{"retention.ms", "retention.bytes", "max.message.bytes"}
	var results []error
	for index, m := range s.members {
		change := &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{names[index]: "100000"}}
		m.node.Execute(controller.Command{AlterTopic: change}, time.Minute, func(err error) { results = append(results, err) })
	}
	s.runFor(3 * time.Second)
	require.Equal(t, []error{nil, nil, nil}, results)
	for _, name := range names {
		require.Equal(t, "100000", s.leader.node.GetCatalog().Topics["topic"].Overrides[name])
	}
}

func TestMetadataLeaderRefusesARevokedOperator(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, stale, other := s.getMetadataRoles()
	command := topicDeletion
	command.Caller = leader.createOperator(t)
	other.refuseCatalogTransfers()
	s.isBlocked = func(a, b *testMember) bool { return a == stale && b == leader }
	s.runFor(2 * time.Second)
	require.ErrorIs(t, leader.tryCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}}), ErrOutcomeUnknown)
	require.NotNil(t, stale.node.GetCatalog().GetUser("operator"))
	require.ErrorContains(t, stale.tryCommand(t, command), "revoked")
	require.NotNil(t, leader.node.GetCatalog().Topics["topic"])
}

func TestChangeOfAccessReturnsOnceEveryReachableNodeAppliesIt(t *testing.T) {
	t.Parallel()
	for _, isLinkCut := range []bool{false, true} {
		s := newScenario(t)
		leader, follower, _ := s.getMetadataRoles()
		s.isBlocked = func(a, b *testMember) bool { return isLinkCut && a == follower && b == leader }
		s.runFor(2 * time.Second)
		leader.createOperator(t)
		require.True(t, follower.node.GetCatalog().IsAllowed("operator", controller.Admin, ""), "isLinkCut=%v", isLinkCut)
		leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
		require.Nil(t, follower.node.GetCatalog().GetUser("operator"), "isLinkCut=%v", isLinkCut)
	}
}

func TestDeletionWhoseNameStaysReservedHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, _, _ := s.getMetadataRoles()
	var replies []func([]byte)
	for _, m := range s.members {
		m.node.HandleCalls("node.confirm-deletion", func(payload []byte, reply func([]byte)) {
			if isProbe := len(payload) == 0; isProbe {
				reply(nil)
			} else {
				replies = append(replies, reply)
			}
		})
	}
	var result error
	leader.node.Execute(topicDeletion, time.Minute, func(err error) { result = err })
	require.True(t, s.scheduler.RunUntil(func() bool { return len(replies) == len(s.members) }, time.Second))
	const votersDeleted = 1
	for _, reply := range replies {
		reply([]byte{votersDeleted})
	}
	s.scheduler.RunFor(2 * time.Millisecond)
	s.isBlocked = func(a, _ *testMember) bool { return a == leader }
	s.runFor(20 * time.Second)
	require.ErrorContains(t, result, "may still be reserved")
}

func TestCommandWithoutEffectSupersedesAcrossALeaderChange(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, origin, other := s.getMetadataRoles()
	other.executeCommand(t, newRetentionChange("-1"))
	s.runFor(time.Second)
	s.isBlocked = func(a, _ *testMember) bool { return a == origin }
	var result error
	origin.node.Execute(origin.addVersion(newRetentionChange("1000")), time.Minute, func(err error) { result = err })
	s.runFor(2 * time.Second)
	other.executeCommand(t, newRetentionChange("-1"))
	s.cutPower(leader)
	s.start(leader)
	s.isBlocked = nil
	s.runFor(10 * time.Second)
	requireVersionMismatch(t, result)
	require.EqualValues(t, -1, other.node.GetCatalog().Topics["topic"].Config.RetentionMillis)
}
