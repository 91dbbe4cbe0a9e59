package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

// runAtTerm plans command while every group announces term.
func (m *model) runAtTerm(term uint64, command Command) {
	view := m.getView()
	getGroup := view.GetGroup
	view.GetGroup = func(id ids.Group) GroupView {
		group := getGroup(id)
		group.Term = term
		return group
	}
	records, refusal := Plan(m.catalog, view, command)
	require.Nil(m.t, refusal)
	m.apply(records)
}

func newTopicRestore(source Topic, isFinish bool) Command {
	return Command{Restore: &RestoreStep{BackupID: "backup", Topic: &RestoreTopic{Name: source.Name, Source: source, IsFinish: isFinish}}}
}

func TestFinishedRestoreRecordsTheTermsOfItsGroups(t *testing.T) {
	m, term := newModel(t, 1, 1, 1), raft.GetFirstTerm(3)+5
	source := Topic{Name: "events", ID: [16]byte{1}, ReplicaCount: 3, Groups: []ids.Group{2}}
	m.runCommand(newTopicRestore(source, false))
	m.runAtTerm(term, newTopicRestore(source, true))
	require.Equal(t, term, m.catalog.GetHighestTerm())
	require.NotContains(t, m.catalog.BuildExportWithoutUsers().Settings, restoredTermKey)
}

func TestPublicationAfterARecoveryConsumesNoForgottenGroupID(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("events", 1, 3)
	m.deleteUndoably("events")
	forgottenID, view := m.catalog.NextGroup, m.getView()
	view.Generation = 1
	records, refusal := Plan(m.catalog, view, Command{UndeleteTopic: &DeletedTopic{Name: "events"}})
	require.Nil(t, refusal)
	m.apply(records)
	require.Greater(t, m.catalog.NextGroup, m.catalog.Topics["events"].GetPublicationGroup())
	require.False(t, m.catalog.IsDeleted(forgottenID))
}

func TestRestoredTopicTranslatesTheOwnersOfRecreatedUsers(t *testing.T) {
	saved := createAndRevokeUser(t, foundCatalog(t, 1, version.NewestCluster), "truck")
	export := saved.BuildExportWithoutUsers()
	export.Users = []User{{Name: "truck"}, {Name: "van"}}
	source, ends := Topic{Name: "events", ID: [16]byte{1}, ReplicaCount: 3, Groups: []ids.Group{2}}, []int64{10}
	require.Nil(t, TranslateOwners(&export, &source, export.RevokedOwners, ends), "the same cluster")
	later := createAndRevokeUser(t, saved, "truck").BuildExportWithoutUsers()
	require.Nil(t, TranslateOwners(&export, &source, later.RevokedOwners, ends), "the user was revoked after the backup")

	m, savedOwner := newModel(t, 1, 1, 1), saved.GetNameOwner("truck")
	source.RestoredOwners = TranslateOwners(&export, &source, nil, ends)
	m.runCommand(newTopicRestore(source, false))
	m.runCommand(newTopicRestore(source, true))
	topic := m.catalog.Topics["events"]
	require.Equal(t, m.catalog.GetNameOwner("truck"), m.catalog.GetCurrentOwner(topic.Groups[0], savedOwner, 9))
	require.Equal(t, savedOwner, m.catalog.GetCurrentOwner(topic.Groups[0], savedOwner, 10))
	require.Equal(t, ComputeOwner("van"), m.catalog.GetCurrentOwner(topic.Groups[0], ComputeOwner("van"), 9))
	require.Equal(t, topic.RestoredOwners, TranslateOwners(&Export{Users: export.Users}, topic, nil, ends), "a second restore")
}

func TestWholeRestoreKeepsWhatATopicHasInherited(t *testing.T) {
	step := newBeginStep(3)
	saved := &step.Begin.Topics[0]
	saved.InheritedEnds, saved.RestoredOwners = []int64{10}, &RestoredOwners{map[uint64]uint64{1: 2}, []int64{10}}
	catalog, refusal := applyRestoreStep(t, foundCatalog(t, 3, version.NewestCluster), step)
	require.Nil(t, refusal)
	require.EqualValues(t, 10, catalog.GetInheritedEnd(saved.Groups[0]))
	require.EqualValues(t, 2, catalog.GetCurrentOwner(saved.Groups[0], 1, 9))
}

func TestRestartedPurgeTimeDoesNotHideARecoveryFromTheUndeletion(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("events", 1, 3)
	m.deleteUndoably("events")
	view := m.getView()
	view.Generation = 1
	m.apply(planPurgeDelays(m.catalog, view))
	records, refusal := Plan(m.catalog, view, Command{UndeleteTopic: &DeletedTopic{Name: "events"}})
	require.Nil(t, refusal)
	m.apply(records)
	require.True(t, m.catalog.Topics["events"].MayHaveForgottenSuccessor)
	require.Zero(t, m.catalog.Topics["events"].FirstPublicationGroup)
}
