package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestForgottenGroupsAreAdoptedOrDeletedOneByOne(t *testing.T) {
	for _, createsTopicFirst := range []bool{false, true} {
		m := newModel(t, 2, 2, 2)
		m.createTopic("known", 1, 3)
		deleteForgotten := func(groups ...ids.Group) *Error {
			return m.tryCommand(Command{DeleteForgotten: &DeleteForgotten{Groups: groups}})
		}
		require.NotNil(t, deleteForgotten(3), "without a recovery, ID 3 is the next topic's")
		if m.generation = 1; createsTopicFirst {
			m.createTopic("later", 1, 3)
		}
		for _, refused := range [][]ids.Group{{}, {0}, {ids.MetadataGroup}, {2}, {3, 3}, {1 << generationShift}} {
			require.NotNil(t, deleteForgotten(refused...), "groups %v", refused)
		}

		require.Nil(t, deleteForgotten(4))
		m.runCommand(Command{AdoptTopic: &AdoptTopic{CreateTopic{Name: "adopted", ReplicaCount: -1}, []AdoptedGroup{
			{6, []ids.Node{1, 3, 99}}, {5, []ids.Node{1, 2, 3, 4, 5, 6}},
		}}})
		require.Equal(t, []ids.Group{6, 5}, m.catalog.Topics["adopted"].Groups)
		require.Equal(t, []InitialVoter{{Node: 1}, {Node: 3}}, m.catalog.Groups[6].InitialVoters)
		m.converge()
		require.Len(t, m.catalog.Groups[5].Voters, 3)
		require.Len(t, m.catalog.Groups[6].Voters, 3)
		require.NotNil(t, deleteForgotten(5))

		m.runCommand(Command{DeleteTopic: &DeleteTopic{Name: "adopted"}})
		m.createTopic("last", 1, 3)
		require.GreaterOrEqual(t, m.catalog.Topics["last"].Groups[0], ids.Group(1<<generationShift))
		for id := ids.Group(2); id < 9; id++ {
			require.Equal(t, id >= 4 && id <= 6, m.catalog.IsDeleted(id), "group %d", id)
		}
	}
}
