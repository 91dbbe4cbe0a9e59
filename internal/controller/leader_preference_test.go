package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/version"
)

func TestAssignmentOverridesTheLeaderRack(t *testing.T) {
	t.Parallel()
	catalog := &Catalog{
		Nodes:  map[ids.Node]*Node{1: {Rack: "east"}, 2: {Rack: "west"}, 3: {}},
		Groups: map[ids.Group]*Group{2: {Topic: "events"}, 3: {Topic: "events", Partition: 1}, 4: {Topic: "other"}},
		Topics: map[string]*Topic{"other": {ReplicaCount: 3}, "events": {
			ReplicaCount: 3, Overrides: map[string]string{LeaderRackSetting: "east"}, Assignments: map[int32][]ids.Node{1: {2, 1, 3}},
		}},
	}
	for group, expected := range map[ids.Group][3]bool{2: {true, false, false}, 3: {false, true, false}, 4: {}, 5: {}} {
		isPreferred := catalog.GetLeaderPreference(group)
		require.Equal(t, expected, [3]bool{isPreferred(1), isPreferred(2), isPreferred(3)}, "group %d", group)
	}
}

func TestLeaderRackNeedsAValidNameAndClusterVersion5(t *testing.T) {
	t.Parallel()
	catalog := &Catalog{ClusterVersion: version.Cluster4, Topics: map[string]*Topic{"events": {Name: "events", ReplicaCount: 3}}}
	command := &AlterTopic{Name: "events", SetConfig: map[string]string{LeaderRackSetting: "east"}}
	_, err := planAlterTopic(catalog, View{}, command)
	require.ErrorContains(t, err, "finalize-upgrade")
	catalog.ClusterVersion, command.SetConfig[LeaderRackSetting] = version.Cluster5, "two words"
	_, err = planAlterTopic(catalog, View{}, command)
	require.ErrorContains(t, err, "at most 64 letters")
}
