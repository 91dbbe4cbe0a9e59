package controller

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

func (m *model) recordChange(action func()) (change Change) {
	previous, recordCount := m.catalog, len(m.log)
	action()
	change.AddRecords(m.log[recordCount:], previous, m.catalog)
	return change
}

func TestChangeNamesOnlyTheAffectedParts(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	require.Equal(t, Change{Groups: []ids.Group{2}}, m.recordChange(func() { m.createTopic("events", 1, 3) }))
	require.Equal(t, Change{Groups: []ids.Group{3, 4}}, m.recordChange(func() { m.createTopic("other", 2, 3) }))
	require.Equal(t, NewCompleteChange(), m.recordChange(func() { m.addNode(0) }))
	require.Empty(t, m.catalog.ListNodeGroups(4))

	move := []batch.Record{newVotersRecord(2, []ids.Node{4, 2, 3})}
	require.Equal(t, Change{Groups: []ids.Group{2}}, m.recordChange(func() { m.apply(move) }))
	require.Equal(t, []ids.Group{2}, m.catalog.ListNodeGroups(4))
	require.Equal(t, []ids.Group{ids.MetadataGroup, 2, 3, 4}, m.catalog.ListNodeGroups(1))

	deletion := Command{DeleteTopic: &DeleteTopic{Name: "events"}}
	require.Equal(t, Change{AffectsDeletions: true, Groups: []ids.Group{2}}, m.recordChange(func() { m.runCommand(deletion) }))
	require.Equal(t, Change{AffectsDeletions: true, AffectsAllGroups: true}, m.recordChange(func() { m.setSetting(producerExpirySetting, "100h") }))
}

// runRandomTopicCommand may be refused.
func (m *model) runRandomTopicCommand() {
	name := fmt.Sprintf("topic-%d", m.random.IntN(30))
	switch m.random.IntN(8) {
	case 0, 1, 2:
		_ = m.tryCommand(Command{CreateTopic: &CreateTopic{Name: name, GroupCount: 1 + m.random.IntN(9), ReplicaCount: 1 + m.random.IntN(3)}})
	case 3:
		_ = m.tryCommand(Command{AlterTopic: &AlterTopic{Name: name, GroupCount: 1 + m.random.IntN(20), ReplicaCount: m.random.IntN(4)}})
	case 4:
		_ = m.tryCommand(Command{DeleteTopic: &DeleteTopic{Name: name}})
	case 5:
		if deleted := m.catalog.ListDeletedTopics(); len(deleted) > 0 {
			m.apply(planTopicRemoval(m.catalog, deleted[0]))
		}
	case 6:
		groupIDs := m.catalog.GetGroupIDs()
		group := m.catalog.Groups[groupIDs[m.random.IntN(len(groupIDs))]]
		if group.ID != ids.MetadataGroup {
			m.apply([]batch.Record{newVotersRecord(group.ID, group.Voters, Offload{Voter: group.Voters[0], Origin: ids.Node(1 + m.random.IntN(6))})})
		}
	default:
		m.finishMoves()
		m.apply(Reconcile(m.catalog, m.getView()))
	}
}

func TestChangeCoversEveryDifference(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	for range 500 {
		previous := m.catalog
		change := m.recordChange(func() {
			for range 1 + m.random.IntN(3) {
				m.runRandomTopicCommand()
			}
		})
		next := m.catalog
		require.False(t, change.AffectsAllGroups)
		for id := range next.NextGroup + 1 {
			hasNewDeletion := previous.IsDeleted(id) != next.IsDeleted(id) || previous.IsHiddenGroup(id) != next.IsHiddenGroup(id)
			require.True(t, change.AffectsDeletions || !hasNewDeletion, "group %d", id)
			group := next.Groups[id]
			if hasNewDeletion || group != previous.Groups[id] || group != nil && next.Topics[group.Topic] != previous.Topics[group.Topic] {
				require.True(t, slices.Contains(change.Groups, id), "group %d", id)
			}
		}
	}
}
