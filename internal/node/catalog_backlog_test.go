package node

import (
	"bytes"
	"fmt"
	"path"
	"runtime"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/loop"
)

// slowCatalogLoop delays the workers of package metadata, so that each read of its log takes a second to apply.
type slowCatalogLoop struct{ loop.Loop }

func (l slowCatalogLoop) Go(work, done func()) {
	if _, file, _, _ := runtime.Caller(1); path.Base(path.Dir(file)) == "metadata" {
		l.After(time.Second, func() { l.Loop.Go(work, done) })
	} else {
		l.Loop.Go(work, done)
	}
}

func (s *scenario) countCatalogTransferRequests() (requestCount int) {
	for _, m := range s.members {
		for _, frame := range m.received {
			requestCount += bytes.Count(frame, []byte("node.read-catalog"))
		}
	}
	return requestCount
}

func TestCatalogBacklogIsNotTransferredWhileTheReplicaIsRead(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("long under the race detector")
	}
	s := newScenario(t)
	leader, outdated, _ := s.getMetadataRoles()
	leader.createOperator(t)
	s.runFor(time.Second)
	s.isBlocked = func(a, _ *testMember) bool { return a == outdated }
	s.runFor(5 * time.Second)
	users := slices.Repeat([]controller.User{*leader.node.GetCatalog().GetUser("operator")}, 2000)
	for page := range 32 { // about 8 reads of the log
		for index := range users {
			users[index].Name = fmt.Sprintf("truck-%d-%d", page, index)
		}
		leader.executeCommand(t, controller.Command{PutUsers: &controller.PutUsers{Users: users, Mode: controller.PutCreate}})
	}
	leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})

	outdated.node.metadata.Loop = slowCatalogLoop{outdated.node.metadata.Loop}
	s.isBlocked = nil
	s.waitUntil("the replica has a gap", func() bool { return len(outdated.node.groups.FindGroup(ids.MetadataGroup).GetGaps()) > 0 })
	s.runFor(2500 * time.Millisecond)
	require.False(t, outdated.node.GetCatalogStatus().AreUsersCurrent)
	s.waitUntil("logins are admitted", func() bool { return outdated.node.GetCatalogStatus().AreUsersCurrent })
	require.Nil(t, outdated.node.GetCatalog().GetUser("operator"))
	require.LessOrEqual(t, s.countCatalogTransferRequests(), 4)
}

func TestReplicaCatalogSharesUsersWithTheCopiedCatalog(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, cut, _ := s.cutMetadataLink()
	leader.createOperator(t)
	s.runFor(time.Second)
	require.True(t, cut.node.metadata.IsCatalogFromPeer())
	copied := cut.node.GetCatalog().GetCredentialVersion("operator")
	require.NotEmpty(t, copied)

	s.isBlocked = nil
	s.waitUntil("the replica has caught up", func() bool { return !cut.node.metadata.IsCatalogFromPeer() })
	require.Same(t, unsafe.StringData(copied), unsafe.StringData(cut.node.GetCatalog().GetCredentialVersion("operator")))
}
