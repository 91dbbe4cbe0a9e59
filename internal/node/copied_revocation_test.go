package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

// startWithRefusals starts member, whose peers refuse its connections, and reports whether "operator" can log in.
func (s *scenario) startWithRefusals(member *testMember, peers ...*testMember) bool {
	s.start(member)
	s.runFor(5 * time.Second)
	for _, peer := range peers {
		member.loop.Post(func() { member.handler.HandleRefusal(peer.id) })
	}
	s.runFor(time.Second)
	return member.node.GetCatalogStatus().AreUsersCurrent && member.node.GetCatalog().GetUser("operator") != nil
}

func TestRestartUndoesNoRevocationThatWasCopiedFromAPeer(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, cut, other := s.getMetadataRoles()
	leader.createOperator(t)
	s.runFor(time.Second)
	s.cutMetadataLink()
	leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
	s.runFor(time.Second)
	require.Nil(t, cut.node.GetCatalog().GetUser("operator"))
	s.cutPower(s.members...)
	require.False(t, s.startWithRefusals(cut, leader, other))

	s.start(other)
	s.waitUntil("logins are admitted", func() bool { return cut.node.GetCatalogStatus().AreUsersCurrent })
	require.Nil(t, cut.node.GetCatalog().GetUser("operator"))
}

// The node observes the same as in TestStartingNodeAdmitsNoLoginUntilALeaderConfirmsIt.
func TestNodeBehindARejectingFirewallAdmitsNoRevokedUser(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, restarted, other := s.getMetadataRoles()
	leader.createOperator(t)
	s.runFor(time.Second)
	s.cutPower(restarted)
	leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
	s.isBlocked = func(a, _ *testMember) bool { return a == restarted }
	require.False(t, s.startWithRefusals(restarted, leader, other))
}
