package node

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func TestNodeBehindAGapInTheCatalogAdmitsNoRevokedUser(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, outdated, damaged := s.getMetadataRoles()
	leader.createOperator(t)
	s.runFor(time.Second)
	s.isBlocked = func(a, _ *testMember) bool { return a == outdated }
	s.runFor(5 * time.Second)
	leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
	s.runFor(time.Minute)
	for range 600 { // releases the WAL file with the revocation
		s.appendRandomValue(testGroup, "key", s.scheduler.Now().String())
	}
	directory := damaged.node.stores.GetStoreDirectory(damaged.node.groups.FindGroup(ids.MetadataGroup))
	s.cutPower(leader, damaged)
	names, err := damaged.fs.List(directory)
	require.NoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != ".seg" }) {
		require.NoError(t, damaged.fs.Remove(path.Join(directory, name)))
	}
	s.isBlocked = nil
	s.start(damaged)
	s.runFor(15 * time.Second)
	require.NotEmpty(t, outdated.node.groups.FindGroup(ids.MetadataGroup).GetGaps())
	require.NotNil(t, outdated.node.GetCatalog().GetUser("operator"))
	require.False(t, outdated.node.GetCatalogStatus().AreUsersCurrent)

	// Without a leader, it is like any node that is cut off, so an operator is not locked out for good.
	s.cutPower(damaged)
	s.waitUntil("logins are admitted", func() bool { return outdated.node.GetCatalogStatus().AreUsersCurrent })

	s.start(leader, damaged)
	s.runFor(10 * time.Second)
	require.True(t, outdated.node.GetCatalogStatus().AreUsersCurrent)
	require.Nil(t, outdated.node.GetCatalog().GetUser("operator"))
}
