package coordinator

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestRecentDeletionsAreBoundedAndKeepTheLatest(t *testing.T) {
	var p offsetsPartition
	for index := range maxRecentDeletionCount + 1 {
		p.noteDeletion(recentDeletion{readTime: time.Duration(index), isWholeGroup: true})
	}
	require.Len(t, p.deletions, maxRecentDeletionCount)
	require.EqualValues(t, 1, p.deletions[0].readTime)

	var large recentDeletion
	for id := range ids.Group(maxDeletedOffsetCount + 1) {
		large.logGroups = append(large.logGroups, id)
	}
	p.noteDeletion(large)
	require.Len(t, p.deletions, 1)
	require.True(t, p.deletions[0].coversLogGroup(maxDeletedOffsetCount))
	p.noteDeletion(recentDeletion{logGroups: []ids.Group{5, 4, 5}})
	require.Equal(t, []recentDeletion{{logGroups: []ids.Group{4, 5}}}, p.deletions)
}

func TestFormerMembersWithTooManyTopicsMayHaveUsedAnyName(t *testing.T) {
	var former formerMembers
	now := time.UnixMilli(1)
	for index := range maxFormerTopicCount {
		former.addMember(5, []string{"0", strconv.Itoa(index)}, now)
	}
	require.True(t, former.mayHaveUsedName("7"))
	require.False(t, former.mayHaveUsedName("unused"))
	former.addMember(5, []string{"last", "0"}, now)
	require.True(t, former.mayHaveUsedName("unused"))
	require.Empty(t, former.TopicHashes)
	former.addMember(6, []string{"0"}, now.Add(formerMemberPeriod))
	require.False(t, former.mayHaveUsedName("7"))
}
