package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

func TestChangeNamesOnlyTheAffectedParts(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	recordChange := func(action func()) (change Change) {
		recordCount := len(m.log)
		action()
		change.AddRecords(m.log[recordCount:])
		return change
	}
	groupChange := Change{AffectsDeletions: true, AffectsPlacements: true}
	require.Equal(t, groupChange, recordChange(func() { m.createTopic("events", 1, 3) }))
	require.Equal(t, Change{AffectsNodes: true}, recordChange(func() { m.addNode(0) }))
	require.Empty(t, m.catalog.ListNodeGroups(4))

	move := []batch.Record{newVotersRecord(2, []ids.Node{4, 2, 3})}
	require.Equal(t, Change{AffectsPlacements: true}, recordChange(func() { m.apply(move) }))
	require.Equal(t, []ids.Group{2}, m.catalog.ListNodeGroups(4))
	require.Equal(t, []ids.Group{ids.MetadataGroup, 2}, m.catalog.ListNodeGroups(1))

	deletion := Command{DeleteTopic: &DeleteTopic{Name: "events"}}
	require.Equal(t, groupChange, recordChange(func() { m.runCommand(deletion) }))
}
