package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// newAuthenticatedScenario has the user "operator" with operatorACL, and nodes that all admit logins.
func newAuthenticatedScenario(t *testing.T) *scenario {
	c := newTestCluster()
	c.hasAuthentication = true
	s := newScenarioOn(t, c)
	s.leader.createOperator(t)
	for _, m := range s.members {
		require.True(t, m.node.GetCatalogStatus().AreUsersCurrent)
	}
	return s
}

func newRevocations(t *testing.T) map[string]controller.Command {
	cutoff := map[string]string{controller.AdminCertificateCutoffSetting: "2020-01-01T00:00:00Z"}
	return map[string]controller.Command{
		"user":        {DeleteUser: &controller.DeleteUser{Name: "operator"}},
		"password":    newPasswordCommand(t, "second"),
		"ACL":         {RemoveACL: &operatorACL},
		"certificate": {AlterSettings: &controller.AlterSettings{Set: cutoff}},
	}
}

func (s *scenario) stopGracefully(m *testMember) {
	s.awaitCall(m.node.Stop)
	s.cutPower(m)
	s.runFor(3 * time.Second)
}

func requireUnconfirmedBy(t *testing.T, m *testMember, err error) {
	t.Helper()
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.ErrorContains(t, err, fmt.Sprintf("nodes [%d] have not confirmed", m.id))
}

func TestRevocationNamesANodeThatMayStillAdmitTheUser(t *testing.T) {
	t.Parallel()
	for name, revocation := range newRevocations(t) {
		t.Run(name, func(t *testing.T) {
			s := newAuthenticatedScenario(t)
			leader, isolated, other := s.getMetadataRoles()
			s.isBlocked = func(a, _ *testMember) bool { return a == isolated }
			leader.injectRefusals(isolated) // as a rejecting firewall causes
			s.runFor(3 * time.Second)
			requireUnconfirmedBy(t, isolated, leader.tryCommand(t, revocation))
			requireUnconfirmedBy(t, isolated, other.tryCommand(t, revocation))

			s.isBlocked = nil
			s.runFor(3 * time.Second)
			err := other.tryCommand(t, revocation)
			if revocation.DeleteUser != nil || revocation.RemoveACL != nil {
				var refusal *controller.Error
				require.ErrorAs(t, err, &refusal)
				require.Equal(t, controller.CodeNotFound, refusal.Code)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestGrantSucceedsBesideAnUnreachableNode(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, crashed, _ := s.getMetadataRoles()
	leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
	s.cutPower(crashed)
	s.runFor(3 * time.Second)
	leader.createOperator(t)
}

func TestRevocationSucceedsBesideAStoppedNode(t *testing.T) {
	t.Parallel()
	for _, isLeaderStopped := range []bool{false, true} {
		s := newAuthenticatedScenario(t)
		leader, stopped, other := s.getMetadataRoles()
		if isLeaderStopped {
			stopped = leader
		}
		s.stopGracefully(stopped)
		other.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})

		s.isBlocked = func(a, _ *testMember) bool { return a == stopped }
		s.start(stopped)
		require.False(t, s.scheduler.RunUntil(func() bool { return stopped.node.GetCatalogStatus().AreUsersCurrent }, time.Minute))
		s.isBlocked = nil
		s.waitUntil("logins are admitted", func() bool { return stopped.node.GetCatalogStatus().AreUsersCurrent })
		require.Nil(t, stopped.node.GetCatalog().GetUser("operator"))
	}
}

// A node that starts without a metadata leader admits the certificates of its stored catalog to a recovery.
func TestCertificateRevocationNamesAStoppedNode(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, stopped, _ := s.getMetadataRoles()
	s.stopGracefully(stopped)
	requireUnconfirmedBy(t, stopped, leader.tryCommand(t, newRevocations(t)["certificate"]))
	requireUnconfirmedBy(t, stopped, leader.tryCommand(t, credentialReset))
}

func TestStopOfAnEarlierProcessCompletesNoRevocation(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, restarted, _ := s.getMetadataRoles()
	s.stopGracefully(restarted)
	stop := leader.node.GetCatalog().GetProcess(restarted.id)
	require.True(t, stop.IsStopped)
	s.start(restarted)
	s.waitUntil("logins are admitted", func() bool { return restarted.node.GetCatalogStatus().AreUsersCurrent })
	s.isBlocked = func(a, _ *testMember) bool { return a == restarted }
	s.runFor(3 * time.Second)

	delayedStop := controller.Command{ReplaceProcess: &controller.ReplaceProcess{Process: stop, PreviousID: stop.ID}}
	require.ErrorContains(t, leader.tryCommand(t, delayedStop), "later process record")
	requireUnconfirmedBy(t, restarted, leader.tryCommand(t, controller.Command{RemoveACL: &operatorACL}))
}

// The survivor's catalog has the stop, but not the start that followed it.
func TestStopBeforeARecoveryCompletesNoRevocation(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, restarted, survivor := s.getMetadataRoles()
	s.stopGracefully(restarted)
	s.cutPower(survivor)
	s.start(restarted)
	s.waitUntil("logins are admitted", func() bool { return restarted.node.GetCatalogStatus().AreUsersCurrent })
	s.cutPower(leader)
	s.isBlocked = func(a, _ *testMember) bool { return a == restarted }
	s.start(survivor)
	s.runFor(5 * time.Second)
	s.recoverGroups(survivor, ids.MetadataGroup)
	s.waitUntil("logins are admitted", func() bool { return survivor.node.GetCatalogStatus().AreUsersCurrent })
	require.True(t, survivor.node.GetCatalog().GetProcess(restarted.id).IsStopped)
	unconfirmed := []ids.Node{min(leader.id, restarted.id), max(leader.id, restarted.id)}
	require.ErrorContains(t, survivor.tryCommand(t, controller.Command{RemoveACL: &operatorACL}), fmt.Sprint("nodes ", unconfirmed))
}

// A leader without authentication skips unreachable nodes, as one of release 0.4.0 does.
func TestRevocationUnderAnEarlierLeaderNamesAnUnreachableNode(t *testing.T) {
	t.Parallel()
	s := newScenarioOfLastRelease(t)
	s.leader.createOperator(t)
	_, sender, isolated := s.getMetadataRoles()
	s.hasAuthentication = true
	s.restartWithVersion(version.NewestCluster, sender)
	s.isBlocked = func(a, _ *testMember) bool { return a == isolated }
	s.runFor(3 * time.Second)
	revocation := newRevocations(t)["password"]
	requireUnconfirmedBy(t, isolated, sender.tryCommand(t, revocation))
	s.isBlocked = nil
	s.runFor(3 * time.Second)
	require.NoError(t, sender.tryCommand(t, revocation))
}
