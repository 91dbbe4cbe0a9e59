package node

import (
	"errors"
	"testing"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
)

func TestDecommissionedNodeThatRunsCutOffAdmitsNoRevokedUser(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, isolated, _ := s.getMetadataRoles()
	added := &testMember{cluster: s.testCluster, id: 4, fs: memfs.New(1)}
	s.members = append(s.members, added)
	s.start(added)
	s.runFor(10 * time.Second)
	s.isBlocked = func(a, _ *testMember) bool { return a == isolated }
	s.runFor(3 * time.Second)

	leader.executeCommand(t, controller.Command{SetNodeState: &controller.SetNodeState{Nodes: []ids.Node{isolated.id}, State: controller.NodeDecommissioning}})
	s.waitUntil("the node is decommissioned", func() bool { return leader.node.GetCatalog().Nodes[isolated.id].State == controller.NodeDecommissioned })
	leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
	s.runFor(time.Minute)

	var err error
	if isolated.node.GetCatalogStatus().AreUsersCurrent && isolated.node.GetCatalog().GetUser("operator") != nil {
		err = errors.New("the node still admits the user")
	}
	expectedtest.RequireFailure(t, err, "still admits")
}
