package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/version"
)

func foundCatalog(t *testing.T, nodeCount int, clusterVersion version.Cluster) *Catalog {
	var seeds []Node
	for id := range ids.Node(nodeCount) {
		seeds = append(seeds, Node{ID: id, Rack: fmt.Sprint(id), Incarnation: 1})
	}
	catalog, err := NewCatalog().Apply(PlanBootstrap(seeds, ChooseInitialVoters(seeds), clusterVersion))
	require.NoError(t, err)
	return catalog
}

func applyRestoreStep(t *testing.T, catalog *Catalog, step RestoreStep) (*Catalog, *Error) {
	view := newAllAliveView()
	view.NewRandom = func() uint64 { return 1 }
	records, refusal := Plan(catalog, view, Command{Restore: &step})
	catalog, err := catalog.Apply(records)
	require.NoError(t, err)
	return catalog, refusal
}

func newBeginStep(groups ...ids.Group) RestoreStep {
	topic := Topic{Name: "t", ID: [16]byte{7}, ReplicaCount: 3, Groups: groups, Overrides: map[string]string{CompactionRetainBytesSetting: "5000000"}}
	return RestoreStep{BackupID: "A", Begin: &BeginRestore{Topics: []Topic{topic}, NextGroup: 1<<generationShift + 9}}
}

func TestRestoreKeepsIDsAndPolicy(t *testing.T) {
	step := newBeginStep(5, 1<<generationShift)
	catalog, refusal := applyRestoreStep(t, foundCatalog(t, 4, version.Cluster3), step)
	require.Nil(t, refusal)
	require.Equal(t, step.Begin.Topics[0].Groups, catalog.GetTopicByID([16]byte{7}).Groups)
	require.False(t, catalog.Topics["t"].Config.Compact)
	require.True(t, catalog.IsDeleted(4))
	require.Equal(t, ids.Group(2<<generationShift), catalog.getSkippedRange(1).End, "a recovery must not assign a restored generation's IDs")

	repeated, refusal := applyRestoreStep(t, catalog, step)
	require.Nil(t, refusal)
	require.Equal(t, catalog, repeated)
	catalog, refusal = applyRestoreStep(t, catalog, RestoreStep{BackupID: "A", Finish: &FinishRestore{}})
	require.Nil(t, refusal)
	_, refusal = applyRestoreStep(t, catalog, RestoreStep{BackupID: "A", ACLs: []ACL{{User: "*", Right: Admin}}})
	require.ErrorContains(t, refusal, "is not restoring")
	step.BackupID = "B"
	_, refusal = applyRestoreStep(t, catalog, step)
	require.ErrorContains(t, refusal, "started from backup A")
}

func TestRepeatedRestoreRefusesOtherOptions(t *testing.T) {
	beginRestore := func(catalog *Catalog, replicaCount int, config map[string]string) (*Catalog, *Error) {
		step := newBeginStep(5)
		offsets := Topic{Name: OffsetsTopic, ID: [16]byte{8}, ReplicaCount: 3, Groups: []ids.Group{6}}
		step.Begin.Topics = append([]Topic{offsets}, step.Begin.Topics...)
		step.Begin.ReplicaCount, step.Begin.SetConfig = replicaCount, config
		return applyRestoreStep(t, catalog, step)
	}
	config := map[string]string{"retention.ms": "1000"}
	running, refusal := beginRestore(foundCatalog(t, 3, version.Cluster3), 2, config)
	require.Nil(t, refusal)
	finished, refusal := applyRestoreStep(t, running, RestoreStep{BackupID: "A", Finish: &FinishRestore{}})
	require.Nil(t, refusal)
	for _, catalog := range []*Catalog{running, finished} {
		_, refusal = beginRestore(catalog, 2, config)
		require.Nil(t, refusal)
		_, refusal = beginRestore(catalog, 0, nil)
		require.Nil(t, refusal)
		_, refusal = beginRestore(catalog, 1, config)
		require.ErrorContains(t, refusal, "has replica count 3, not 1")
		_, refusal = beginRestore(catalog, 2, map[string]string{"retention.ms": "-1"})
		require.ErrorContains(t, refusal, `topic "t" does not have the setting retention.ms="-1"`)
		_, refusal = beginRestore(catalog, 0, map[string]string{"retention.bytes": "5"})
		require.ErrorContains(t, refusal, "retention.bytes")
	}
}

func TestRestoreRefusals(t *testing.T) {
	used := *foundCatalog(t, 3, version.Cluster3)
	used.NextGroup++
	for expected, test := range map[string]struct {
		catalog *Catalog
		groups  []ids.Group
	}{
		"has or had topics":       {&used, []ids.Group{5}},
		"3 replicas need 3 nodes": {foundCatalog(t, 1, version.Cluster3), []ids.Group{5}},
		"group ID 5 is repeated":  {foundCatalog(t, 3, version.Cluster3), []ids.Group{5, 5}},
		"group ID 1 is":           {foundCatalog(t, 3, version.Cluster3), []ids.Group{ids.MetadataGroup}},
		"group count 0":           {foundCatalog(t, 3, version.Cluster3), nil},
	} {
		_, refusal := applyRestoreStep(t, test.catalog, newBeginStep(test.groups...))
		require.ErrorContains(t, refusal, expected)
	}
}
