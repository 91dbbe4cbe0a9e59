package controller

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func newReassignment(replicas ...[]ids.Node) Command {
	change := &Reassign{Name: "fleet", Replicas: map[int32][]ids.Node{}}
	for partition, nodes := range replicas {
		change.Replicas[int32(partition)] = nodes
	}
	return Command{Reassign: change}
}

// listRackNodes returns the node at index of each rack, in ascending order.
func (m *model) listRackNodes(index int) (nodes []ids.Node) {
	counts := map[string]int{}
	for _, id := range m.catalog.GetNodeIDs() {
		if counts[m.catalog.Nodes[id].Rack] == index {
			nodes = append(nodes, id)
		}
		counts[m.catalog.Nodes[id].Rack]++
	}
	return nodes
}

func TestAssignedGroupsStayUntilANodeLeaves(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	m.createTopic("fleet", 12, 3)
	assigned := m.listRackNodes(0)
	var replicas [][]ids.Node
	for range 12 {
		replicas = append(replicas, assigned)
	}
	m.runCommand(newReassignment(replicas...))
	m.converge()
	require.Equal(t, 12, m.countDataPlacements(assigned[0]), "balancing moves no assigned replica")

	m.runCommand(Command{SetNodeState: &SetNodeState{Nodes: assigned[:1], State: NodeDecommissioning}})
	m.converge()
	require.Equal(t, NodeDecommissioned, m.catalog.Nodes[assigned[0]].State)
}

func TestClearedAssignmentsAreBalancedAgain(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	assigned := m.listRackNodes(1)
	m.runCommand(Command{CreateTopic: &CreateTopic{Name: "fleet", GroupCount: 4, ReplicaCount: 3, Assignments: [][]ids.Node{assigned, assigned, assigned, assigned}}})
	m.converge()
	require.Equal(t, 4, m.countDataPlacements(assigned[0]))
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "fleet", ClearsAssignments: true}})
	m.converge()
	require.Equal(t, 2, m.countDataPlacements(assigned[0]))
}

func TestUnsafeAssignmentIsRefusedWithItsCause(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	m.createTopic("fleet", 2, 3)
	first, second := m.listRackNodes(0), m.listRackNodes(1)
	for cause, nodes := range map[string][]ids.Node{
		"would hold more than 1 of the 3": {first[0], second[0], first[1]},
		"named twice":                     {first[0], first[0], first[1]},
		"node 99 is not a member":         {first[0], first[1], 99},
		"expected 1, 3 or 5":              first[:2],
		"reassign all of them in one":     first[:1],
		"fleet:0 is not being reassigned": nil,
	} {
		m.converge()
		_, refusal := Plan(m.catalog, m.getView(), newReassignment(nodes))
		require.ErrorContains(t, refusal, cause)
	}
	m.runCommand(newReassignment(first[:1], second[:1]))
	require.Equal(t, 1, m.catalog.Topics["fleet"].ReplicaCount)
}

func TestCancelledReassignmentKeepsThePresentVoters(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	present := m.listRackNodes(0)
	m.runCommand(Command{CreateTopic: &CreateTopic{Name: "fleet", GroupCount: 1, ReplicaCount: 3, Assignments: [][]ids.Node{present}}})
	m.converge()
	m.runCommand(newReassignment(m.listRackNodes(1)))
	m.apply(Reconcile(m.catalog, m.getView()))
	id := m.catalog.Topics["fleet"].Groups[0]
	require.ElementsMatch(t, m.listRackNodes(1), m.catalog.Groups[id].Voters)
	m.runCommand(newReassignment(nil))
	m.converge()
	require.ElementsMatch(t, present, m.catalog.Groups[id].Voters)
}

func (m *model) countDataPlacements(id ids.Node) int {
	return m.countPlacements(id) - toInt(slices.Contains(m.catalog.Groups[ids.MetadataGroup].Voters, id))
}
