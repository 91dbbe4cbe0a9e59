package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
)

var operatorRevocation = controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}}

func (m *testMember) admitsOperator() bool {
	return m.node.GetCatalogStatus().AreUsersCurrent && m.node.GetCatalog().GetUser("operator") != nil
}

func (s *scenario) addFourthMember() {
	added := &testMember{cluster: s.testCluster, id: 4, fs: memfs.New(1)}
	s.members = append(s.members, added)
	s.start(added)
	s.runFor(10 * time.Second)
}

func (s *scenario) decommissionMember(leader, removed *testMember) {
	leader.executeCommand(s.t, controller.Command{SetNodeState: &controller.SetNodeState{Nodes: []ids.Node{removed.id}, State: controller.NodeDecommissioning}})
	s.waitUntil("the node is decommissioned", func() bool { return leader.node.GetCatalog().Nodes[removed.id].State == controller.NodeDecommissioned })
}

// createSoleReplica creates the topic "single" on holder.
func (s *scenario) createSoleReplica(leader, holder *testMember) {
	leader.executeCommand(s.t, controller.Command{CreateTopic: &controller.CreateTopic{
		Name: "single", GroupCount: 1, ReplicaCount: 1, Assignments: [][]ids.Node{{holder.id}},
	}})
	s.runFor(3 * time.Second)
}

func TestDecommissionedNodeThatRunsCutOffAdmitsNoRevokedUser(t *testing.T) {
	t.Parallel()
	for _, isCutOffFirst := range []bool{true, false} {
		s := newAuthenticatedScenario(t)
		leader, isolated, _ := s.getMetadataRoles()
		s.addFourthMember()
		if !isCutOffFirst { // The node then has its whole lease.
			s.decommissionMember(leader, isolated)
		}
		s.isBlocked = func(a, _ *testMember) bool { return a == isolated }
		s.runFor(2 * time.Second)
		if isCutOffFirst {
			s.decommissionMember(leader, isolated)
		}
		leader.executeCommand(t, operatorRevocation)
		require.False(t, isolated.admitsOperator(), "when the revocation succeeds")
		require.False(t, s.scheduler.RunUntil(isolated.admitsOperator, time.Minute))
	}
}

func TestDecommissionedNodeGetsNoLoginLease(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, removed, _ := s.getMetadataRoles()
	s.addFourthMember()
	s.decommissionMember(leader, removed)
	s.runFor(10 * time.Second)
	require.False(t, removed.admitsOperator())
}

func TestOneHealthyGroupKeepsLoginsWithoutTheMetadataGroup(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, holder, other := s.getMetadataRoles()
	s.addFourthMember()
	s.createSoleReplica(leader, holder)
	forwarder := s.members[3]
	s.cutPower(leader, other)
	require.False(t, s.scheduler.RunUntil(func() bool { return !holder.admitsOperator() || !forwarder.admitsOperator() }, time.Minute))
	require.Equal(t, ids.NoNode, holder.node.GetGroupView(ids.MetadataGroup).Leader)
}

func TestLoginsSurviveTheLossOfTheMetadataLeaderAndReturnWithAMajority(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, survivor, other := s.getMetadataRoles()
	s.cutPower(leader)
	require.False(t, s.scheduler.RunUntil(func() bool { return !survivor.admitsOperator() || !other.admitsOperator() }, time.Minute))

	s.cutPower(other)
	s.waitUntil("the lease expires", func() bool { return !survivor.admitsOperator() })
	s.start(other)
	s.waitUntil("logins are admitted", survivor.admitsOperator)
}

// The node sees the same as the holder of a healthy group during an outage of all other nodes.
func TestDecommissionedNodeThatLeadsAnAbandonedGroupAdmitsNoRevokedUser(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, isolated, _ := s.getMetadataRoles()
	s.addFourthMember()
	s.createSoleReplica(leader, isolated)
	s.isBlocked = func(a, _ *testMember) bool { return a == isolated }
	s.runFor(3 * time.Second)
	id := leader.node.GetCatalog().Topics["single"].Groups[0]
	request := RecoveryRequest{Group: id, StartsEmpty: true, KnownTerm: leader.node.GetGroupView(id).Term}
	s.awaitCall(func(done func(error)) { leader.node.RecoverGroup(request, done) })
	s.decommissionMember(leader, isolated)
	leader.executeCommand(t, operatorRevocation)
	s.runFor(time.Minute)

	var err error
	if isolated.admitsOperator() {
		err = errors.New("the node still admits the user")
	}
	expectedtest.RequireFailure(t, err, "still admits")
}

func TestReplacedNodeThatRunsCutOffAdmitsNoRevokedUser(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, replaced, _ := s.getMetadataRoles()
	s.isBlocked = func(a, b *testMember) bool { return a == replaced || b == replaced }
	replacement := &testMember{cluster: s.testCluster, id: replaced.id, fs: memfs.New(1)}
	s.members[slices.Index(s.members, replaced)] = replacement
	s.start(replacement)
	s.waitUntil("the replacement admits logins", replacement.admitsOperator)
	require.True(t, replaced.admitsOperator(), "its lease is still valid")
	leader.executeCommand(t, operatorRevocation)
	require.False(t, replaced.admitsOperator())
}

func TestRevocationIsUnconfirmedWhileAReplacedNodeMayLeadAGroup(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, replaced, _ := s.getMetadataRoles()
	s.createSoleReplica(leader, replaced)
	s.isBlocked = func(a, b *testMember) bool { return a == replaced || b == replaced }
	replacement := &testMember{cluster: s.testCluster, id: replaced.id, fs: memfs.New(1)}
	s.members[slices.Index(s.members, replaced)] = replacement
	s.start(replacement)
	s.waitUntil("the replacement admits logins", replacement.admitsOperator)
	s.runFor(10 * time.Second)
	require.ErrorContains(t, s.awaitError(t, func(done func(error)) { leader.node.Execute(operatorRevocation, time.Minute, done) }), "may still lead a group")
	require.True(t, replaced.admitsOperator(), "the reason for the refusal")

	user, err := controller.NewUser("operator", "secret", make([]byte, controller.SaltBytes))
	require.NoError(t, err)
	leader.executeCommand(t, controller.Command{PutUsers: &controller.PutUsers{Users: []controller.User{user}, Mode: controller.PutCreate}})
	id := leader.node.GetCatalog().Topics["single"].Groups[0]
	request := RecoveryRequest{Group: id, StartsEmpty: true, KnownTerm: leader.node.GetGroupView(id).Term}
	s.awaitCall(func(done func(error)) { leader.node.RecoverGroup(request, done) })
	leader.executeCommand(t, operatorRevocation)
}

// The groups of a deleted topic keep their leaders, but grant no lease.
func TestDeletedTopicWithMostGroupsInterruptsNoLogin(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, holder, other := s.getMetadataRoles()
	assignments := slices.Repeat([][]ids.Node{{holder.id}}, 200)
	leader.executeCommand(t, controller.Command{CreateTopic: &controller.CreateTopic{
		Name: "large", GroupCount: len(assignments), ReplicaCount: 1, Assignments: assignments,
	}})
	s.createSoleReplica(leader, holder)
	leader.executeCommand(t, controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "large", IsUndoable: true}})
	s.runFor(3 * time.Second)
	s.cutPower(leader, other)
	require.False(t, s.scheduler.RunUntil(func() bool { return !holder.admitsOperator() }, time.Minute))
}

// The node sees the same if the others have revoked the user behind a partition, after its clean stop.
func TestNodeThatStartsWithoutTheMetadataGroupServesItsHealthyGroup(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, holder, _ := s.getMetadataRoles()
	s.createSoleReplica(leader, holder)
	s.cutPower(s.members...)
	s.start(holder)
	s.runFor(time.Minute)
	require.Equal(t, holder.id, holder.node.GetGroupView(holder.node.GetCatalog().Topics["single"].Groups[0]).Leader)
	var err error
	if !holder.admitsOperator() {
		err = errors.New("the node admits no login")
	}
	expectedtest.RequireFailure(t, err, "admits no login")
}

// replaceDuringMove cuts off and replaces the holder of the topic "single" once its move to the last of voters has started.
func (s *scenario) replaceDuringMove(leader, replaced *testMember, voters []ids.Node) {
	leader.executeCommand(s.t, controller.Command{Reassign: &controller.Reassign{Name: "single", Replicas: map[int32][]ids.Node{0: voters}}})
	id := leader.node.GetCatalog().Topics["single"].Groups[0]
	isMoving := func() bool { return slices.Contains(leader.node.GetCatalog().Groups[id].Voters, voters[len(voters)-1]) }
	s.waitUntil("the move has started", isMoving)
	s.isBlocked = func(a, b *testMember) bool { return a == replaced || b == replaced }
	replacement := &testMember{cluster: s.testCluster, id: replaced.id, fs: memfs.New(1)}
	s.members[slices.Index(s.members, replaced)] = replacement
	s.start(replacement)
	s.waitUntil("the replacement admits logins", replacement.admitsOperator)
	s.runFor(10 * time.Second)
}

// The catalog has only the target of a move. The membership is known to the nodes that have heard its leader.
func TestRevocationIsUnconfirmedWhileAReplacedNodeMayLeadAMovingGroup(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"added replicas", "moved replica", "restarted peers", "stopped target"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			s := newAuthenticatedScenario(t)
			leader, replaced, other := s.getMetadataRoles()
			s.addFourthMember()
			target := s.members[3]
			s.createSoleReplica(leader, replaced)
			voters := []ids.Node{target.id}
			if variant == "added replicas" {
				voters = []ids.Node{replaced.id, other.id, target.id}
			}
			s.replaceDuringMove(leader, replaced, voters)
			switch variant {
			case "restarted peers":
				s.cutPower(leader, other, target)
				for _, member := range []*testMember{leader, other, target} {
					s.start(member)
				}
			case "stopped target":
				s.stopGracefully(target)
			}
			s.runFor(10 * time.Second)
			catalog := leader.node.GetCatalog()
			require.Contains(t, catalog.Groups[catalog.Topics["single"].Groups[0]].Voters, target.id)
			require.ErrorContains(t, s.awaitError(t, func(done func(error)) { leader.node.Execute(operatorRevocation, time.Minute, done) }), "may still lead a group")
			require.True(t, replaced.admitsOperator(), "the reason for the refusal")
		})
	}
}

func TestStoppedSoleReplicaDelaysNoRevocationAfterAnotherNodeWasReplaced(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, replaced, _ := s.getMetadataRoles()
	s.addFourthMember()
	target := s.members[3]
	s.createSoleReplica(leader, target)
	s.stopGracefully(target)
	s.cutPower(replaced)
	replacement := &testMember{cluster: s.testCluster, id: replaced.id, fs: memfs.New(1)}
	s.members[slices.Index(s.members, replaced)] = replacement
	s.start(replacement)
	s.waitUntil("the replacement admits logins", replacement.admitsOperator)
	leader.executeCommand(t, operatorRevocation)
}

// The replacement sees the same as beside a finished move whose target has stopped.
func TestRevocationIsUnconfirmedWhenNoRunningNodeKnowsTheMembership(t *testing.T) {
	t.Parallel()
	s := newAuthenticatedScenario(t)
	leader, replaced, other := s.getMetadataRoles()
	s.addFourthMember()
	target := s.members[3]
	s.createSoleReplica(leader, replaced)
	s.replaceDuringMove(leader, replaced, []ids.Node{target.id})
	s.stopGracefully(target)
	s.cutPower(leader, other)
	s.start(leader)
	s.start(other)
	s.runFor(10 * time.Second)
	var err error
	leader.executeCommand(t, operatorRevocation)
	if replaced.admitsOperator() {
		err = errors.New("the node still admits the user")
	}
	expectedtest.RequireFailure(t, err, "still admits")
}
