package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

func TestBalancingMovesNoReplicaToANodeThatLacksItsSoleReplica(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("logs", 24, 1)
	m.setSetting("moves.max.per.node", "1")
	receiver := m.addNode(0)
	require.True(t, m.reconcileOnce())
	m.finishMoves()
	for id, group := range m.catalog.Groups {
		if id != ids.MetadataGroup && group.Voters[0] == receiver {
			m.views[id] = GroupView{Leader: ids.NoNode, Voters: group.Voters}
		}
	}
	require.Empty(t, GetNextMoves(m.catalog, m.getView()))

	m.finishMoves()
	require.NotEmpty(t, GetNextMoves(m.catalog, m.getView()), "the volume has returned")
}

func TestRebuiltNodeGetsNoSoleReplicaForADay(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.apply([]batch.Record{newFormatRecord(version.Cluster6)})
	view, rebuilt := m.getView(), *m.catalog.Nodes[m.catalog.GetNodeIDs()[2]]
	view.TimeMillis = 1000
	rebuilt.Incarnation++
	records, err := planRegisterNode(m.catalog, view, rebuilt)
	require.Nil(t, err)
	m.apply(records)
	metadataCount := m.countPlacements(rebuilt.ID)

	m.createTopic("logs", 24, 1)
	m.finishMoves()
	require.Equal(t, metadataCount, m.countPlacements(rebuilt.ID))
	require.Empty(t, GetNextMoves(m.catalog, view))

	view.TimeMillis += newDiskDuration.Milliseconds()
	require.NotEmpty(t, GetNextMoves(m.catalog, view))
}

// rebuildNode registers a new incarnation of a node, at the time of the model's view.
func (m *model) rebuildNode(id ids.Node) {
	rebuilt := *m.catalog.Nodes[id]
	rebuilt.Incarnation++
	rebuilt.DiskReplacementMillis = m.getView().TimeMillis + 1
	m.apply([]batch.Record{newNodeRecord(rebuilt)})
}

func newSoleReplicaModel(t *testing.T) (m *model, group ids.Group, holder ids.Node, others []ids.Node) {
	m = newModel(t, 1, 1, 1, 1)
	m.createTopic("logs", 1, 1)
	m.finishMoves()
	group = m.catalog.Topics["logs"].Groups[0]
	holder = m.catalog.Groups[group].Voters[0]
	return m, group, holder, slices.DeleteFunc(slices.Clone(m.catalog.GetNodeIDs()), func(id ids.Node) bool { return id == holder })
}

func TestRecoveredSoleReplicaIsPlacedOnItsSource(t *testing.T) {
	for _, isAssigned := range []bool{false, true} {
		m, group, holder, others := newSoleReplicaModel(t)
		if isAssigned {
			records, err := planReassign(m.catalog, m.getView(), &Reassign{Name: "logs", Replicas: map[int32][]ids.Node{0: {holder}}})
			require.Nil(t, err)
			m.apply(records)
		}
		records, err := planRecordRecovery(m.catalog, &RecordRecovery{Group: group, Recovery: Recovery{Source: others[0], FirstTerm: 100}})
		require.Nil(t, err)
		m.apply(records)
		require.Equal(t, others[:1], m.catalog.Groups[group].Voters)

		m.finishMoves()
		m.rebuildNode(holder)
		require.NotContains(t, GetNextMoves(m.catalog, m.getView()), group)
	}
}

func TestPendingMoveOfASoleReplicaEndsIfItsReceiverIsDownOrRebuilt(t *testing.T) {
	for _, isRebuilt := range []bool{false, true} {
		m, group, holder, others := newSoleReplicaModel(t)
		m.apply([]batch.Record{newVotersRecord(group, others[:1])})
		view := m.getView()
		if isRebuilt {
			m.rebuildNode(others[0])
		} else {
			view.GetDowntime = func(id ids.Node) time.Duration { return time.Duration(toInt(id == others[0])) * time.Second }
		}
		m.apply(Reconcile(m.catalog, view))
		require.Equal(t, []ids.Node{holder}, m.catalog.Groups[group].Voters)
	}
}

func TestDecommissionMovesASoleReplicaToANewDiskOnlyIfNoOtherNodeCanTakeIt(t *testing.T) {
	for intactIndex := range 4 {
		m, group, holder, others := newSoleReplicaModel(t)
		for index, id := range others {
			if index != intactIndex {
				m.rebuildNode(id)
			}
		}
		records, err := planSetNodeState(m.catalog, m.getView(), &SetNodeState{Nodes: []ids.Node{holder}, State: NodeDecommissioning})
		require.Nil(t, err)
		m.apply(records)
		m.reconcileOnce()
		receiver := m.catalog.Groups[group].Voters[0]
		require.NotEqual(t, holder, receiver)
		if intactIndex < len(others) {
			require.Equal(t, others[intactIndex], receiver)
		}
		require.NotContains(t, GetNextMoves(m.catalog, m.getView()), group, "the receiver stays")
	}
}
