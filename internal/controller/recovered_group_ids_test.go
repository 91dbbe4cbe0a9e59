package controller

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

func TestTwoRecoveriesOfOneGenerationAssignDifferentGroupIDs(t *testing.T) {
	const generation = 493
	runInTerm := func(m *model, termIndex uint64, command Command) {
		view := m.getView()
		view.Generation, view.Term = generation, raft.GetFirstTerm(generation)+termIndex
		records, err := Plan(m.catalog, view, command)
		require.Nil(t, err)
		m.apply(records)
	}
	createTopic := func(m *model, termIndex uint64, name string) ids.Group {
		runInTerm(m, termIndex, Command{CreateTopic: &CreateTopic{Name: name, GroupCount: 1, ReplicaCount: 3}})
		return m.catalog.Topics[name].Groups[0]
	}
	for _, restoredNextGroup := range []ids.Group{0, 9, generation<<generationShift + 1<<30} {
		for _, deletesFirst := range []bool{false, true} {
			earlier, later := newModel(t, 2, 2, 2), newModel(t, 2, 2, 2)
			for _, m := range []*model{earlier, later} {
				m.catalog.Restore = RestoreState{NextGroup: restoredNextGroup, IsFinished: true}
				m.catalog.NextGroup = max(m.catalog.NextGroup, restoredNextGroup)
			}
			abandonedID := createTopic(earlier, 100, "first")
			if deletesFirst {
				runInTerm(later, 101, Command{DeleteForgotten: &DeleteForgotten{Groups: []ids.Group{later.catalog.NextGroup}}})
			}
			id := createTopic(later, 101, "second")
			require.GreaterOrEqual(t, id, abandonedID+32_768)
			require.Equal(t, id+1, createTopic(later, 200, "third"), "an election skips no IDs")
			require.False(t, later.catalog.IsCreatedBefore(id, generation))
			require.True(t, later.catalog.IsCreatedBefore(id, generation+1))

			require.False(t, later.catalog.IsDeleted(abandonedID))
			require.True(t, later.catalog.IsForgotten(abandonedID, generation))
			runInTerm(later, 200, Command{DeleteForgotten: &DeleteForgotten{Groups: []ids.Group{abandonedID}}})
			require.True(t, later.catalog.IsDeleted(abandonedID))
		}
	}
}

// Two recoveries reach one term if both follow a third one within 18 hours.
func TestTwoRecoveriesOfOneTermAssignDifferentGroupIDs(t *testing.T) {
	earlier, later := newModel(t, 2, 2, 2), newModel(t, 2, 2, 2)
	earlier.generation, later.generation = 2, 2
	earlier.createTopic("first", 1, 3)
	later.createTopic("second", 1, 3)
	var err error
	if earlier.catalog.Topics["first"].Groups[0] == later.catalog.Topics["second"].Groups[0] {
		err = errors.New("both topics have the same group ID")
	}
	expectedtest.RequireFailure(t, err, "same group ID")
}
