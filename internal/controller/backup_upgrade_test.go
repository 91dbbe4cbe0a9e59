package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/version"
)

func TestRestoreCanLowerTheMinimumOfTheOffsetsTopic(t *testing.T) {
	step := newBeginStep(5)
	step.Begin.Topics[0].Name, step.Begin.Topics[0].Overrides = OffsetsTopic, map[string]string{minInSyncReplicasSetting: "2", CleanupPolicySetting: "compact"}
	step.Begin.ReplicaCount, step.Begin.SetConfig = 1, map[string]string{minInSyncReplicasSetting: "1"}
	_, refusal := applyRestoreStep(t, foundCatalog(t, 1, version.Cluster3), step)
	require.Nil(t, refusal)
}
