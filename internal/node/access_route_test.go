package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func TestChangeOfAccessAwaitsANodeWhoseLinkHasJustBroken(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay <= time.Second; delay += 50 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScenario(t)
			leader, follower, _ := s.getMetadataRoles()
			leader.createOperator(t)
			s.runFor(delay) // varies the phase of the periodic probes
			s.isBlocked = func(a, b *testMember) bool { return a == follower && b == leader }
			s.runFor(delay)
			leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
			require.Nil(t, follower.node.GetCatalog().GetUser("operator"))
		})
	}
}

// refusedNetwork reports that every peer refuses connections.
type refusedNetwork struct{ *testMember }

func (refusedNetwork) IsRefusingDials(ids.Node) bool { return true }

func (m *testMember) injectRefusals(peers ...*testMember) {
	m.node.peers.Network = refusedNetwork{m}
	for _, peer := range peers {
		m.loop.Post(func() { m.handler.HandleRefusal(peer.id) })
	}
}

// checkMissedRight fails if m lacks the right, and reports none of the conditions that make a denial retriable.
func (m *testMember) checkMissedRight(acl *controller.ACL) error {
	if m.node.GetCatalog().IsAllowed(acl.User, acl.Right, "") || !m.node.GetCatalogStatus().AreUsersCurrent || m.node.GetCatalogStatus().MayHaveMissedChanges || HasSilentNode(m.node) {
		return nil
	}
	return errors.New("the denial of a granted right is final")
}

func TestNodeWhosePeersRefuseConnectionsDeniesNoGrantedRight(t *testing.T) {
	t.Parallel()
	for name, isStopped := range map[string]bool{"stopped peers": true, "rejecting firewall": false} {
		t.Run(name, func(t *testing.T) {
			s, acl := newScenario(t), &controller.ACL{User: "operator", Right: controller.Admin}
			leader, outdated, other := s.getMetadataRoles()
			leader.createOperator(t)
			leader.executeCommand(t, controller.Command{RemoveACL: acl})
			s.runFor(time.Second)
			if isStopped {
				s.cutPower(outdated)
				leader.executeCommand(t, controller.Command{AddACL: acl})
				s.cutPower(leader, other)
				s.start(outdated)
				s.runFor(time.Second)
				outdated.injectRefusals(leader, other)
			} else {
				s.isBlocked = func(a, _ *testMember) bool { return a == outdated }
				s.runFor(10 * time.Millisecond) // delivers the frames in flight
				outdated.injectRefusals(leader, other)
				leader.executeCommand(t, controller.Command{AddACL: acl})
			}
			s.runFor(10 * time.Second)
			require.NoError(t, outdated.checkMissedRight(acl))
		})
	}
}
