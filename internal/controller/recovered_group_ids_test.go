package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

func TestRecoveredCatalogAssignsNoIDOfAnEarlierGeneration(t *testing.T) {
	const generation = 493
	runCommand := func(m *model, generation uint64, command Command) {
		view := m.getView()
		view.Generation = generation
		records, err := Plan(m.catalog, view, command)
		require.Nil(t, err)
		m.apply(records)
	}
	createTopic := func(m *model, generation uint64, name string) ids.Group {
		runCommand(m, generation, Command{CreateTopic: &CreateTopic{Name: name, GroupCount: 1, ReplicaCount: 3}})
		return m.catalog.Topics[name].Groups[0]
	}
	for _, restoredNextGroup := range []ids.Group{0, 9, generation<<generationShift + 1<<30} {
		for _, deletesFirst := range []bool{false, true} {
			lost, recovered := newModel(t, 2, 2, 2), newModel(t, 2, 2, 2)
			for _, m := range []*model{lost, recovered} {
				m.catalog.Restore = RestoreState{NextGroup: restoredNextGroup, IsFinished: true}
				m.catalog.NextGroup = max(m.catalog.NextGroup, restoredNextGroup)
			}
			forgottenID := createTopic(lost, generation-1, "first")
			if deletesFirst {
				runCommand(recovered, generation, Command{DeleteForgotten: &DeleteForgotten{Groups: []ids.Group{recovered.catalog.NextGroup}}})
			}
			id := createTopic(recovered, generation, "second")
			require.GreaterOrEqual(t, id, forgottenID+1<<generationShift)
			require.Equal(t, id+1, createTopic(recovered, generation, "third"))
			require.False(t, recovered.catalog.IsCreatedBefore(id, generation))
			require.True(t, recovered.catalog.IsCreatedBefore(id, generation+1))

			require.False(t, recovered.catalog.IsDeleted(forgottenID))
			require.True(t, recovered.catalog.IsForgotten(forgottenID, generation))
			runCommand(recovered, generation, Command{DeleteForgotten: &DeleteForgotten{Groups: []ids.Group{forgottenID}}})
			require.True(t, recovered.catalog.IsDeleted(forgottenID))
		}
	}
}

func TestRecoveryRecordIsACompareAndSet(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	m.createTopic("events", 1, 3)
	id := m.catalog.Topics["events"].Groups[0]
	recordRecovery := func(knownTerm uint64) *Error {
		recovery := Recovery{Source: 2, FirstTerm: raft.GetRecoveredTerm(knownTerm)}
		records, err := Plan(m.catalog, m.getView(), Command{RecordRecovery: &RecordRecovery{Recovery: recovery, Group: id, KnownTerm: knownTerm}})
		m.apply(records)
		return err
	}
	require.Nil(t, recordRecovery(5))
	firstTerm := m.catalog.GetMinTerm(m.catalog.Groups[id])
	require.Equal(t, Recovery{Source: 2, FirstTerm: firstTerm}, m.catalog.Groups[id].Recovery)
	for _, outdatedTerm := range []uint64{5, firstTerm - 1} {
		require.ErrorContains(t, recordRecovery(outdatedTerm), "another recovery of group events:0 has started")
	}
	require.Nil(t, recordRecovery(firstTerm))

	records, err := Plan(m.catalog, m.getView(), Command{DeleteTopic: &DeleteTopic{Name: "events"}})
	require.Nil(t, err)
	require.Contains(t, records, newRecord(kindRecovery, formatGroupID(id), nil))
	m.apply(records)
	require.Equal(t, CodeNotFound, recordRecovery(1<<20).Code)
}
