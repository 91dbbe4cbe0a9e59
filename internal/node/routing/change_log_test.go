package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestChangeLogListsEachChangeOrReportsThatItCannot(t *testing.T) {
	var log changeLog
	for group := range ids.Group(changeLogLength + 1) {
		log.addGroup(group)
	}
	const end = changeLogLength + 1
	require.Equal(t, ViewChanges{AffectsAll: true, NextSequence: end}, log.listChanges(0))
	require.Len(t, log.listChanges(1).Groups, changeLogLength)
	require.Equal(t, ViewChanges{Groups: []ids.Group{end - 2, end - 1}, NextSequence: end}, log.listChanges(end-2))

	log.addAllGroups()
	require.Equal(t, ViewChanges{AffectsAll: true, NextSequence: end + 1}, log.listChanges(end))
	require.Equal(t, ViewChanges{NextSequence: end + 1}, log.listChanges(end+1))
}
