package controller

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
)

func TestCreationVisitsNoGroupOfAnotherTopic(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("other", 100, 3)
	view, visitCount := m.getView(), 0
	view.GetGroup = func(ids.Group) GroupView {
		visitCount++
		return GroupView{Leader: ids.NoNode}
	}
	_, refusal := Plan(m.catalog, view, Command{CreateTopic: &CreateTopic{Name: "events", GroupCount: 3, ReplicaCount: 3}})
	require.Nil(t, refusal)
	require.Zero(t, visitCount)
}

func TestTotalsPlaceGroupsAsTheWholeLayoutDoes(t *testing.T) {
	m := newModel(t, 3, 2, 2)
	for range 500 {
		m.runRandomTopicCommand()
		var expected totals
		for _, topic := range m.catalog.Topics {
			expected.addTopic(topic, 1)
		}
		require.Equal(t, expected.groupCount, m.catalog.totals.groupCount)
		require.Equal(t, expected.replicaCount, m.catalog.totals.replicaCount)

		name := fmt.Sprintf("topic-%d", m.random.IntN(30))
		whole, partial := newLayout(m.catalog, m.getView()), newTopicLayout(m.catalog, m.getView(), name)
		for index, s := range whole.ring {
			require.Equal(t, s.getReplicaCount(), partial.ring[index].getReplicaCount(), "node %d", s.ID)
			leaderCount := 0
			for _, group := range whole.groups {
				leaderCount += toInt(group.ID != ids.MetadataGroup && group.InitialVoters[0].Node == s.ID)
			}
			require.Equal(t, leaderCount, m.catalog.totals.leaderCounts[s.ID], "node %d", s.ID)
		}
		topic := Topic{Name: name, ReplicaCount: 3}
		if existing := m.catalog.Topics[name]; existing != nil {
			topic = *existing
		}
		copied, groupCount := topic, len(topic.Groups)+1+m.random.IntN(9)
		expectedRecords, refusal := whole.addGroups(&topic, groupCount, nil)
		require.Nil(t, refusal)
		records, refusal := partial.addGroups(&copied, groupCount, nil)
		require.Nil(t, refusal)
		require.Equal(t, expectedRecords, records)
	}
}

func TestCreationCopiesNothingOfAnotherTopic(t *testing.T) {
	const otherGroupCount = 10_000
	m := newModel(t, 1, 1, 1)
	m.createTopic("other", otherGroupCount, 3)
	plan, refusal := Plan(m.catalog, m.getView(), Command{CreateTopic: &CreateTopic{Name: "events", GroupCount: 1, ReplicaCount: 3}})
	require.Nil(t, refusal)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := m.catalog.Apply(plan)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 8*otherGroupCount {
		err = fmt.Errorf("the creation allocates %d bytes beside %d other groups", allocatedBytes, otherGroupCount)
	}
	expectedtest.RequireFailure(t, err, "the creation allocates")
}
