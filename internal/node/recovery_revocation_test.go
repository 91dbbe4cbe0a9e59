package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

var operatorACL = controller.ACL{User: "operator", Right: controller.Admin}

var credentialReset = controller.Command{RevokeAll: &struct{}{}, Caller: &controller.Caller{CertificateStart: time.Date(2021, 1, 1, 0, 0, 0, 0, time.UTC)}}

func newPasswordCommand(t *testing.T, password string) controller.Command {
	user, err := controller.NewUser("operator", password, make([]byte, controller.SaltBytes))
	require.NoError(t, err)
	return controller.Command{PutUsers: &controller.PutUsers{Users: []controller.User{user}, Mode: controller.PutUpsert}}
}

// recoverCatalogWithout creates "operator" with the password "first" and operatorACL, and recovers the metadata group
// from a survivor that lacks the command lost. Only holder has it. All nodes but survivor stay down.
func (s *scenario) recoverCatalogWithout(lost controller.Command, isCommitted bool) (holder, survivor *testMember) {
	holder, survivor, other := s.getMetadataRoles()
	holder.executeCommand(s.t, newPasswordCommand(s.t, "first"))
	holder.executeCommand(s.t, controller.Command{AddACL: &operatorACL})
	s.runFor(time.Second)
	s.cutPower(survivor)
	if isCommitted {
		holder.executeCommand(s.t, lost)
		s.cutPower(other)
	} else {
		g := holder.node.groups.FindGroup(ids.MetadataGroup)
		lastIndex := g.GetLastIndex()
		holder.node.Execute(lost, time.Minute, func(error) {})
		require.True(s.t, s.scheduler.RunUntil(func() bool { return g.GetLastIndex() > lastIndex }, time.Second))
		s.cutPower(other)
		s.runFor(100 * time.Millisecond)
		require.Equal(s.t, lastIndex, g.GetCommitIndex())
	}
	s.cutPower(holder)
	s.start(survivor)
	s.runFor(5 * time.Second)
	s.recoverGroups(survivor, ids.MetadataGroup)
	s.waitUntil("logins are admitted", func() bool { return survivor.node.GetCatalogStatus().AreUsersCurrent })
	return holder, survivor
}

func (s *scenario) startDisplacedNode(m *testMember) {
	s.start(m)
	s.runFor(time.Minute)
	require.NotEmpty(s.t, m.node.ListDisplacedReplicas())
}

// The holder cannot tell whether the lost history later revoked a password, or ever committed it.
func TestReturningNodeInstallsNoPassword(t *testing.T) {
	t.Parallel()
	for name, isCommitted := range map[string]bool{"committed": true, "uncommitted": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			holder, survivor := s.recoverCatalogWithout(newPasswordCommand(t, "second"), isCommitted)
			s.startDisplacedNode(holder)
			require.False(t, survivor.node.GetCatalog().GetUser("operator").HasPassword("second"))
		})
	}
}

func TestReturningNodeUndoesNoLaterGrant(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lost    controller.Command
		granted controller.ACL
	}{
		"existing ACL": {controller.Command{RemoveACL: &operatorACL}, operatorACL},
		"new ACL":      {controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}}, controller.ACL{User: "operator", Right: controller.Produce}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			holder, survivor := s.recoverCatalogWithout(test.lost, true)
			survivor.executeCommand(t, controller.Command{AddACL: &test.granted})
			s.startDisplacedNode(holder)
			require.Contains(t, survivor.node.GetCatalog().GetACLs(), test.granted)
		})
	}
}

func TestResetRepeatsEveryLostRevocation(t *testing.T) {
	t.Parallel()
	cutoff := map[string]string{controller.AdminCertificateCutoffSetting: "2020-01-01T00:00:00Z"}
	for name, test := range map[string]struct {
		lost      controller.Command
		hasAccess func(*controller.Catalog) bool
	}{
		"user": {
			controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}},
			func(c *controller.Catalog) bool { return c.GetUser("operator") != nil },
		},
		"password": {
			newPasswordCommand(t, "second"),
			func(c *controller.Catalog) bool {
				return c.GetUser("operator") != nil && c.GetUser("operator").HasPassword("first")
			},
		},
		"ACL": {
			controller.Command{RemoveACL: &operatorACL},
			func(c *controller.Catalog) bool { return c.IsAllowed("operator", controller.Admin, "") },
		},
		"certificate": {
			controller.Command{AlterSettings: &controller.AlterSettings{Set: cutoff}},
			func(c *controller.Catalog) bool { return c.Settings.AdminCertificateCutoff.Year() < 2020 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			holder, survivor := s.recoverCatalogWithout(test.lost, true)
			require.True(t, test.hasAccess(survivor.node.GetCatalog()), "the policy keep accepts this")
			survivor.executeCommand(t, credentialReset)
			s.startDisplacedNode(holder)
			require.False(t, test.hasAccess(survivor.node.GetCatalog()))
		})
	}
}

// The recovery's caller does nothing after the recovery, and the survivor loses power once it has committed.
func TestRecoveryWithAResetAdmitsNoLoginBeforeIt(t *testing.T) {
	t.Parallel()
	for _, losesPower := range []bool{false, true} {
		s := newAuthenticatedScenario(t)
		leader, survivor, other := s.getMetadataRoles()
		s.stopGracefully(survivor)
		leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
		s.cutPower(leader, other)
		s.start(survivor)
		s.runFor(5 * time.Second)
		survivor.node.RecoverGroup(RecoveryRequest{Group: ids.MetadataGroup, ResetCutoff: "2021-01-01T00:00:00Z"}, func(error) {})
		if losesPower {
			require.True(t, s.scheduler.RunUntil(func() bool { return survivor.node.GetGroupView(ids.MetadataGroup).Leader == survivor.id }, time.Minute))
			require.NotNil(t, survivor.node.GetCatalog().GetUser("operator"))
			s.cutPower(survivor)
			s.start(survivor)
		}
		require.True(t, s.scheduler.RunUntil(func() bool { return survivor.node.GetCatalogStatus().AreUsersCurrent }, time.Minute))
		require.False(t, survivor.node.GetCatalog().HasCredentials(credentialReset.Caller), "losesPower=%v", losesPower)

		survivor.executeCommand(t, newPasswordCommand(t, "second"))
		s.cutPower(survivor)
		s.start(survivor)
		s.runFor(10 * time.Second)
		require.True(t, survivor.node.GetCatalogStatus().AreUsersCurrent)
		require.NotNil(t, survivor.node.GetCatalog().GetUser("operator"), "the reset runs once")
	}
}
