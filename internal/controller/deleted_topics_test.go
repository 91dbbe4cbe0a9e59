package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

// deleteUndoably also confirms the deletion.
func (m *model) deleteUndoably(name string) {
	m.runCommand(Command{DeleteTopic: &DeleteTopic{Name: name, IsUndoable: true}})
	m.apply(PlanNameRelease(m.catalog, *m.catalog.FindDeletion(name), time.Now()))
}

func (m *model) reconcileAfter(deletedFor time.Duration) {
	view := m.getView()
	view.EarliestTimeMillis = m.catalog.ListDeletedTopics()[0].Deletion.DeletedMillis + deletedFor.Milliseconds()
	view.TimeMillis = view.EarliestTimeMillis + (1000 * time.Hour).Milliseconds() // one fast clock
	m.apply(Reconcile(m.catalog, view))
}

// omitPublication clears the only fields that an undeletion may change.
func omitPublication(topic Topic) *Topic {
	topic.PublicationGroup, topic.FirstPublicationGroup, topic.PreviousTerm = 0, 0, 0
	return &topic
}

func TestUndeletionNeedsAFreeNameAndTakesTheLastTopic(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("events", 2, 3)
	first := m.catalog.Topics["events"]
	m.deleteUndoably("events")
	require.Nil(t, m.catalog.GetTopicByID(first.ID))
	require.Empty(t, m.catalog.BuildExportWithoutUsers().Topics)
	m.createTopic("events", 1, 3)
	second := m.catalog.Topics["events"]
	require.Equal(t, first.ID, m.catalog.Topics[m.catalog.Groups[first.Groups[1]].Topic].ID, "its groups do not follow the successor's settings")

	undeletion := Command{UndeleteTopic: &DeletedTopic{Name: "events"}}
	_, refusal := Plan(m.catalog, m.getView(), undeletion)
	require.ErrorContains(t, refusal, "delete it first")
	m.runCommand(Command{DeleteTopic: &DeleteTopic{Name: "events", IsUndoable: true}})
	_, refusal = Plan(m.catalog, m.getView(), undeletion)
	require.ErrorContains(t, refusal, "may still acknowledge appends")
	m.apply(PlanNameRelease(m.catalog, *m.catalog.FindDeletion("events"), time.Now()))
	m.runCommand(undeletion)
	require.Equal(t, second, omitPublication(*m.catalog.Topics["events"]))

	m.deleteUndoably("events")
	m.runCommand(Command{UndeleteTopic: &DeletedTopic{Name: "events", ID: first.ID}})
	require.Equal(t, first, omitPublication(*m.catalog.GetTopicByID(first.ID)))
	require.Equal(t, "events:1", m.catalog.Groups[first.Groups[1]].GetName())
	m.runCommand(Command{PurgeTopic: &DeletedTopic{Name: "events"}})
	require.True(t, m.catalog.IsDeleted(second.Groups[0]))
	require.False(t, m.catalog.IsDeleted(first.Groups[0]), "a purge keeps the live topic")
}

func TestDeletedTopicIsPurgedOnTime(t *testing.T) {
	for expected, config := range map[time.Duration]map[string]string{
		24 * time.Hour: nil,
		time.Hour:      {CleanupPolicySetting: "compact", MaxCompactionLagSetting: "3600000"},
	} {
		m := newModel(t, 1, 1, 1)
		m.runCommand(Command{CreateTopic: &CreateTopic{Name: "events", GroupCount: 1, ReplicaCount: 3, Config: config}})
		group := m.catalog.Topics["events"].Groups[0]
		m.deleteUndoably("events")
		m.reconcileAfter(expected - time.Second)
		require.False(t, m.catalog.IsDeleted(group))
		m.reconcileAfter(expected)
		require.True(t, m.catalog.IsDeleted(group))
	}
}

func TestDeletedTopicsGiveWayToANewOneAtTheLimit(t *testing.T) {
	m := newModel(t, 1)
	for _, name := range []string{"older", "newer"} {
		m.createTopic(name, MaxMeanReplicasPerNode*2/5, 1)
		m.deleteUndoably(name)
	}
	m.createTopic("live", MaxMeanReplicasPerNode*2/5, 1)
	m.reconcileAfter(0)
	require.Len(t, m.catalog.ListDeletedTopics(), 1)
	require.Equal(t, "newer", m.catalog.ListDeletedTopics()[0].GetPublicName())
}

func TestConfirmationOfAnEarlierDeletionFreesNoName(t *testing.T) {
	m := newModel(t, 1)
	m.createTopic("events", 1, 1)
	deleteAt := func(offset int64) Deletion {
		view := m.getView()
		view.Offset = offset
		records, refusal := Plan(m.catalog, view, Command{DeleteTopic: &DeleteTopic{Name: "events", IsUndoable: true}})
		require.Nil(t, refusal)
		m.apply(records)
		return *m.catalog.FindDeletion("events")
	}
	earlier := deleteAt(10)
	m.apply(PlanNameRelease(m.catalog, earlier, time.Now()))
	m.runCommand(Command{UndeleteTopic: &DeletedTopic{Name: "events"}})
	deleteAt(20)
	require.Equal(t, []batch.Record(nil), PlanNameRelease(m.catalog, earlier, time.Now()))
}

func TestAbandoningARestoreKeepsTheDeletedTopic(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("events", 1, 3)
	source := *m.catalog.Topics["events"]
	m.deleteUndoably("events")
	m.runCommand(Command{Restore: &RestoreStep{BackupID: "backup", Topic: &RestoreTopic{Name: "events", Source: source}}})
	purge := Command{PurgeTopic: &DeletedTopic{Name: "events"}}
	m.runCommand(purge)
	require.Nil(t, m.catalog.Topics["events"+restoringNameSuffix])
	require.Len(t, m.catalog.ListDeletedTopics(), 1)
	m.runCommand(purge)
	require.Empty(t, m.catalog.ListDeletedTopics())
}

func TestRecoveryOfTheMetadataGroupRestartsTheTimeUntilAPurge(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("events", 1, 3)
	m.deleteUndoably("events")
	deletion := *m.catalog.ListDeletedTopics()[0].Deletion
	reconcileAt := func(timeMillis int64) {
		for range 2 {
			view := m.getView()
			view.Generation, view.TimeMillis, view.EarliestTimeMillis = 1, timeMillis, timeMillis
			m.apply(Reconcile(m.catalog, view))
		}
	}
	retentionMillis := deletion.PurgeMillis - deletion.DeletedMillis
	reconcileAt(deletion.PurgeMillis)
	reconcileAt(deletion.PurgeMillis + retentionMillis - 1)
	require.Len(t, m.catalog.ListDeletedTopics(), 1)
	reconcileAt(deletion.PurgeMillis + retentionMillis)
	require.Empty(t, m.catalog.ListDeletedTopics())
}

// deleteAtTime is deleteUndoably by the given clock.
func (m *model) deleteAtTime(name string, clock time.Duration, isClockUnconfirmed bool) {
	view := m.getView()
	view.TimeMillis, view.IsClockUnconfirmed = clock.Milliseconds(), isClockUnconfirmed
	records, refusal := Plan(m.catalog, view, Command{DeleteTopic: &DeleteTopic{Name: name, IsUndoable: true}})
	require.Nil(m.t, refusal)
	m.apply(records)
	m.apply(PlanNameRelease(m.catalog, *m.catalog.FindDeletion(name), time.Now()))
}

func TestUnconfirmedClockPurgesNoTopicEarly(t *testing.T) {
	const day = 24 * time.Hour
	m := newModel(t, 1, 1, 1)
	reconcileAt := func(clock time.Duration, isClockUnconfirmed bool) {
		view := m.getView()
		view.TimeMillis, view.EarliestTimeMillis, view.IsClockUnconfirmed = clock.Milliseconds(), clock.Milliseconds(), isClockUnconfirmed
		for range 2 {
			m.apply(Reconcile(m.catalog, view))
		}
	}
	m.createTopic("events", 1, 3)
	m.deleteAtTime("events", day, true)
	reconcileAt(20*day, true)
	require.Len(t, m.catalog.ListDeletedTopics(), 1, "a fast clock judges")
	reconcileAt(10*day, false)
	require.Len(t, m.catalog.ListDeletedTopics(), 1, "a slow clock has dated the deletion")
	reconcileAt(11*day, false)
	require.Empty(t, m.catalog.ListDeletedTopics())
}

func TestUndeletionTakesTheLastTopicAfterAFastClock(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("events", 1, 3)
	m.deleteAtTime("events", 2*time.Hour, false)
	m.createTopic("events", 1, 3)
	last := m.catalog.Topics["events"]
	m.deleteAtTime("events", time.Hour, false)
	m.runCommand(Command{UndeleteTopic: &DeletedTopic{Name: "events"}})
	require.Equal(t, last.ID, m.catalog.Topics["events"].ID)
}
