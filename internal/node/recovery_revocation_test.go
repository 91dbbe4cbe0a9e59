package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func (m *testMember) upsertPassword(t *testing.T, name, password string) {
	user, err := controller.NewUser(name, password, make([]byte, controller.SaltBytes))
	require.NoError(t, err)
	m.executeCommand(t, controller.Command{PutUsers: &controller.PutUsers{Users: []controller.User{user}, Mode: controller.PutUpsert}})
}

func TestReturningNodeRepeatsTheRevocationsThatARecoveryLost(t *testing.T) {
	for name, isQuarantined := range map[string]bool{"current": false, "quarantined": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			leader, survivor, other := s.getMetadataRoles()
			for _, user := range []string{"deleted", "rotated", "renewed", "unchanged"} {
				leader.upsertPassword(t, user, "first")
			}
			acl := &controller.ACL{User: "unchanged", Right: controller.Admin}
			leader.executeCommand(t, controller.Command{AddACL: acl})
			s.runFor(time.Second)
			s.cutPower(survivor)
			for _, user := range []string{"deleted", "renewed"} {
				leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: user}})
			}
			leader.upsertPassword(t, "rotated", "second")
			leader.executeCommand(t, controller.Command{RemoveACL: acl})
			s.cutPower(leader)
			if isQuarantined {
				s.quarantine(other)
				s.runFor(time.Second)
			}
			s.cutPower(other)
			s.start(survivor)
			s.runFor(5 * time.Second)
			s.recoverGroups(survivor, ids.MetadataGroup)
			s.waitUntil("logins are admitted", survivor.node.AreUsersCurrent)
			survivor.upsertPassword(t, "renewed", "third")

			s.start(other)
			s.runFor(20 * time.Second)
			catalog := survivor.node.GetCatalog()
			require.Equal(t, []string{"renewed", "rotated", "unchanged"}, catalog.GetUserNames())
			require.True(t, catalog.GetUser("rotated").HasPassword("second"))
			require.True(t, catalog.GetUser("renewed").HasPassword("third"))
			require.Empty(t, catalog.GetACLs())

			// Neither a restart nor a second displaced replica overrides later changes.
			survivor.upsertPassword(t, "deleted", "first")
			survivor.upsertPassword(t, "rotated", "first")
			survivor.executeCommand(t, controller.Command{AddACL: acl})
			s.cutPower(other)
			s.start(leader, other)
			s.runFor(20 * time.Second)
			catalog = survivor.node.GetCatalog()
			require.NotNil(t, catalog.GetUser("deleted"))
			require.True(t, catalog.GetUser("rotated").HasPassword("first"))
			require.Equal(t, []controller.ACL{*acl}, catalog.GetACLs())
		})
	}
}
