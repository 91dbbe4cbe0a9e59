package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/version"
)

func TestRestoreNeedsNewNodesButNoFinalization(t *testing.T) {
	catalog, view, step := foundCatalog(t, 3, version.Cluster2), newAllAliveView(), newBeginStep(5)
	view.NewRandom = func() uint64 { return 1 }
	view.MaxClusterVersions = map[ids.Node]version.Cluster{0: version.Cluster3, 1: version.Cluster3, 2: version.Cluster2}
	_, refusal := Plan(catalog, view, Command{Restore: &step})
	require.ErrorContains(t, refusal, "node 2 supports cluster version 2")
	view.MaxClusterVersions[2] = version.Cluster3
	_, refusal = Plan(catalog, view, Command{Restore: &step})
	require.Nil(t, refusal)
}

func TestRestoreCanLowerTheMinimumOfTheOffsetsTopic(t *testing.T) {
	step := newBeginStep(5)
	step.Begin.Topics[0].Name, step.Begin.Topics[0].Overrides = OffsetsTopic, map[string]string{minInSyncReplicasSetting: "2", CleanupPolicySetting: "compact"}
	step.Begin.ReplicaCount, step.Begin.SetConfig = 1, map[string]string{minInSyncReplicasSetting: "1"}
	_, refusal := applyRestoreStep(t, foundCatalog(t, 1, version.Cluster3), step)
	require.Nil(t, refusal)
}
